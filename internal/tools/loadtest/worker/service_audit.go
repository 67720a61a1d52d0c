package worker

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
)

// The workers share maxConcurrentAudits, which keeps the observers' joins from overloading the cluster.
const (
	maxConcurrentAudits          = 16
	minConcurrentAuditsPerWorker = 2
)

// timeoutPerAudit extends the common deadline of the observers' joins and leaves.
const timeoutPerAudit = time.Second

func (s *service) AuditRooms(concurrency int, _ *none) error {
	s.observers = s.newObservers()
	sessionContext, cancel := context.WithTimeout(context.Background(), s.settleTimeout+timeoutPerAudit*time.Duration(len(s.observers)/concurrency))
	defer cancel()
	var sources []store.Store
	for endpoints := range slices.Chunk(s.target.StoreEndpoints, cmp.Or(s.target.MembersPerStore, math.MaxInt32)) {
		etcd, err := s.target.openStore(sessionContext, endpoints)
		if err != nil {
			return err
		}
		defer etcd.Close()
		sources = append(sources, etcd)
	}

	audits, ctx := errgroup.WithContext(context.Background())
	audits.SetLimit(concurrency)
	for _, observer := range s.observers {
		audits.Go(func() error { return s.auditRoom(ctx, sessionContext, sources, observer) })
	}
	return audits.Wait()
}

// auditRoom does nothing once ctx has ended. sessionContext limits the observer's join and leave, whose
// failures the history records. The observer leaves, because a run can have far more rooms than the
// cluster can hold sessions.
func (s *service) auditRoom(ctx, sessionContext context.Context, sources []store.Store, observer *participant.Participant) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	_ = observer.Join(sessionContext)
	observer.RecordRoster()
	audit, err := auditCells(ctx, sources, observer.Plan.Room)
	if err != nil {
		return fmt.Errorf("audit room %s: %w", observer.Plan.Room, err)
	}
	s.recorder.RecordAudit(observer.Plan.Room, audit)
	_ = observer.Leave(sessionContext)
	return nil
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

// auditCells takes no sources if the run has no access to the store. It fails if several of them have the room.
func auditCells(ctx context.Context, sources []store.Store, roomName string) (history.Audit, error) {
	found := history.Audit{Skipped: len(sources) == 0}
	for index, source := range sources {
		switch audit, err := readAudit(ctx, source, roomName); {
		case err != nil:
			return audit, err
		case audit.Instance != 0 && found.Instance != 0:
			return audit, fmt.Errorf("room is in the cell with index %d, and in an earlier one", index)
		case audit.Instance != 0:
			found = audit
		}
	}
	return found, nil
}

func readAudit(ctx context.Context, source store.Store, roomName string) (history.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, wait.SettleTimeout)
	defer cancel()
	log, err := source.ReadLog(ctx, roomName)
	for err != nil && sleep.For(ctx, wait.PollInterval) {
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
		Participants: restored.State.Participants(), Room: restored.State.Room, Events: restored.Events,
	}, nil
}
