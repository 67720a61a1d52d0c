package runner

import (
	"context"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// maxConcurrentAudits keeps the observers' joins from overloading the cluster.
const maxConcurrentAudits = 16

// auditRooms records each room as a fresh observer sees it and as the store holds it.
func (r *run) auditRooms(ctx context.Context) error {
	observers := r.addObservers()
	r.progress.printf("Auditing %d rooms", len(observers))
	joinContext, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	etcd, err := etcdstore.Open(joinContext, etcdstore.Config{Endpoints: r.cluster.StoreEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return fmt.Errorf("open store for the audit: %w", err)
	}
	defer etcd.Close()

	audits, ctx := errgroup.WithContext(ctx)
	audits.SetLimit(maxConcurrentAudits)
	for _, observer := range observers {
		audits.Go(func() error {
			_ = observer.Join(joinContext) // the history records a failure, which is a violation
			observer.RecordRoster()
			audit, err := readAudit(ctx, etcd, observer.Plan.Room)
			if err != nil {
				return fmt.Errorf("audit room %s: %w", observer.Plan.Room, err)
			}
			r.recorder.RecordAudit(observer.Plan.Room, audit)
			return nil
		})
	}
	return audits.Wait()
}

// addObservers adds one participant to each room that somebody tried to join.
func (r *run) addObservers() (observers []*participant.Participant) {
	isObserved := map[string]bool{}
	for _, p := range r.participants {
		if !isObserved[p.Plan.Room] && p.GetStatus().Stage != participant.StageNew {
			isObserved[p.Plan.Room] = true
			observers = append(observers, participant.New(scenario.NewObserver(p.Plan.Room), r.environment))
		}
	}
	r.participants = append(r.participants, observers...)
	return observers
}

func readAudit(ctx context.Context, source store.Store, roomName string) (history.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	log, err := source.ReadLog(ctx, roomName)
	for err != nil && sleepFor(ctx, pollInterval) {
		log, err = source.ReadLog(ctx, roomName)
	}
	if err != nil || len(log.Batches) == 0 {
		return history.Audit{}, err
	}
	restored, err := room.Restore(log)
	if err != nil {
		return history.Audit{}, err
	}
	return history.Audit{
		Instance: restored.State.Instance, Sequence: restored.State.Sequence,
		Participants: restored.State.Participants(), Events: restored.Events,
	}, nil
}
