package worker

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// The workers share maxConcurrentAudits, which keeps the observers' joins from overloading the cluster.
const (
	maxConcurrentAudits          = 16
	minConcurrentAuditsPerWorker = 2
)

// timeoutPerAudit extends the common deadline of the observers' joins.
const timeoutPerAudit = time.Second

func (s *service) AuditRooms(concurrency int, _ *none) error {
	s.observers = s.newObservers()
	joinContext, cancel := context.WithTimeout(context.Background(), wait.SettleTimeout+timeoutPerAudit*time.Duration(len(s.observers)/concurrency))
	defer cancel()
	etcd, err := etcdstore.Open(joinContext, etcdstore.Config{Endpoints: s.target.StoreEndpoints, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return fmt.Errorf("open store for the audit: %w", err)
	}
	defer etcd.Close()

	audits, ctx := errgroup.WithContext(context.Background())
	audits.SetLimit(concurrency)
	for _, observer := range s.observers {
		audits.Go(func() error {
			_ = observer.Join(joinContext) // the history records a failure, which is a violation
			observer.RecordRoster()
			audit, err := readAudit(ctx, etcd, observer.Plan.Room)
			if err != nil {
				return fmt.Errorf("audit room %s: %w", observer.Plan.Room, err)
			}
			s.recorder.RecordAudit(observer.Plan.Room, audit)
			return nil
		})
	}
	return audits.Wait()
}

// newObservers returns one participant for each room that somebody tried to join.
func (s *service) newObservers() (observers []*participant.Participant) {
	isObserved := map[string]bool{}
	for _, p := range s.participants {
		if !isObserved[p.Plan.Room] && p.GetStatus().Stage != participant.StageNew {
			isObserved[p.Plan.Room] = true
			observers = append(observers, participant.New(scenario.NewObserver(p.Plan.Room), s.environment))
		}
	}
	return observers
}

func readAudit(ctx context.Context, source store.Store, roomName string) (history.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, wait.SettleTimeout)
	defer cancel()
	log, err := source.ReadLog(ctx, roomName)
	for err != nil && wait.For(ctx, wait.PollInterval) {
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
