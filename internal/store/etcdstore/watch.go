package etcdstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// progressInterval is how often a watch compares its revision with the store's.
	progressInterval = 150 * time.Millisecond
	// watchLagLimit is how long, beyond two round trips, a member may take to bring a watch up to a
	// committed revision. etcd serves a watch that starts in the past after up to 100 ms.
	watchLagLimit = 400 * time.Millisecond
)

var errNearerMember = errors.New("another member is nearer")

// Watch implements store.Store. A record that a majority of the members cannot supply intact is logged and skipped.
func (s *Store) Watch(ctx context.Context, handle func(store.Update)) error {
	w := watcher{store: s, handle: handle}
	memberIndex, _ := s.pool.hedger.getPreferredMember()
	for {
		err := w.followMember(ctx, memberIndex)
		if errors.Is(err, store.ErrStoreLost) {
			return err
		}
		if errors.Is(err, errNearerMember) {
			memberIndex, w.movedAt = s.distances.Load().findNearer(memberIndex), time.Now()
			continue
		}
		memberIndex = (memberIndex + 1) % len(s.pool.connections)
		if !sleep.For(ctx, retryInterval) {
			return ctx.Err()
		}
		s.logger.Debug("restarting the store watch", "error", err)
	}
}

// watcher is the state of one Watch.
type watcher struct {
	store  *Store
	handle func(store.Update)
	// revision is the revision up to which changes have been received, or 0 if a Reset is due.
	revision atomic.Int64
	// movedAt is the time of the last errNearerMember.
	movedAt time.Time
}

// followMember delivers changes from one member until its stream fails or lags.
func (w *watcher) followMember(ctx context.Context, memberIndex int) error {
	if err := w.synchronize(ctx); err != nil {
		return err
	}
	if err := w.verifyMember(ctx, memberIndex); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	stream, err := w.openStream(ctx, memberIndex)
	if err != nil {
		return err
	}
	monitor.Go(func() { cancel(w.monitorProgress(ctx, stream, memberIndex)) })
	for {
		response, err := stream.Recv()
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if err := w.handleResponse(ctx, response); err != nil {
			return err
		}
	}
}

// synchronize delivers a Reset if one is due. Either way it makes a linearizable read, which detects
// a lost store.
func (w *watcher) synchronize(ctx context.Context) error {
	if w.revision.Load() != 0 {
		// A watch that is ahead of the store has followed a faulty member.
		if revision, err := w.store.readRevision(ctx); err != nil || revision >= w.revision.Load() {
			return err
		}
	}
	entries, revision, err := w.store.readPrefix(ctx, recordPrefix, bulkTimeout)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	update := store.Update{Reset: true, Revision: revision}
	for _, entry := range entries {
		if err := w.addRecord(ctx, &update, entry); err != nil {
			return err
		}
	}
	w.revision.Store(revision)
	w.handle(update)
	return nil
}

// verifyMember fails unless the member belongs to this store and has a quorum.
func (w *watcher) verifyMember(ctx context.Context, memberIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, w.getLagLimit())
	defer cancel()
	_, err := w.store.sendGuarded(ctx, memberIndex, w.revision.Load(), newRevisionRead())
	return err
}

func (w *watcher) getLagLimit() time.Duration {
	_, latency := w.store.pool.hedger.getPreferredMember()
	return watchLagLimit + 2*latency
}

func (w *watcher) openStream(ctx context.Context, memberIndex int) (etcdserverpb.Watch_WatchClient, error) {
	stream, err := etcdserverpb.NewWatchClient(w.store.pool.connections[memberIndex]).Watch(ctx)
	if err != nil {
		return nil, err
	}
	return stream, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{
			Key:           []byte(recordPrefix),
			RangeEnd:      []byte(clientv3.GetPrefixRangeEnd(recordPrefix)),
			StartRevision: w.revision.Load() + 1,
		},
	}})
}

func (w *watcher) handleResponse(ctx context.Context, response *etcdserverpb.WatchResponse) error {
	switch {
	case response.Canceled:
		w.revision.Store(0)
		return fmt.Errorf("watch canceled with reason %q at compacted revision %d", response.CancelReason, response.CompactRevision)
	case response.Created:
		// Its header has the member's revision, which the watch has not reached yet.
	case len(response.Events) == 0:
		if revision := response.Header.Revision; revision > w.revision.Load() {
			w.revision.Store(revision)
			w.handle(store.Update{Revision: revision})
		}
	default:
		var update store.Update
		for _, event := range response.Events {
			if err := w.addEvent(ctx, &update, event); err != nil {
				return err
			}
		}
		w.store.recordRevision(update.Revision)
		w.revision.Store(update.Revision)
		w.handle(update)
	}
	return nil
}

func (w *watcher) addEvent(ctx context.Context, update *store.Update, event *mvccpb.Event) error {
	update.Revision = event.Kv.ModRevision
	key := string(event.Kv.Key)
	if event.Type == mvccpb.Event_PUT {
		return w.addRecord(ctx, update, event.Kv)
	}
	if room, ok := strings.CutPrefix(key, ownerPrefix); ok {
		update.Ownerships = append(update.Ownerships, store.Ownership{Room: room, Revision: update.Revision})
	} else if incarnation, ok := strings.CutPrefix(key, nodePrefix); ok {
		update.AddRemovedNode(incarnation)
	}
	return nil
}

// addRecord adds an entry that held at update.Revision. If it is damaged, it is read from another member.
func (w *watcher) addRecord(ctx context.Context, update *store.Update, entry *mvccpb.KeyValue) error {
	revision := update.Revision
	change, err := decodeChange(entry, revision)
	if err != nil {
		change, err = executeAndDecode(ctx, w.store, requestTimeout, func(result outcome) (store.Update, error) {
			if entries := result.getEntries(0); len(entries) > 0 {
				return decodeChange(entries[0], revision)
			}
			// The damage is in the key.
			return store.Update{}, nil
		}, clientv3.OpGet(string(entry.Key), clientv3.WithRev(revision)))
	}
	if errors.Is(err, store.ErrUnreadableRecord) {
		w.store.logger.Error("store record skipped", "error", err)
		return nil
	}
	update.Ownerships = append(update.Ownerships, change.Ownerships...)
	for _, record := range change.Nodes {
		update.AddNode(record)
	}
	return err
}

// decodeChange returns an update with the one record in entry. It is empty for an unknown kind of key.
func decodeChange(entry *mvccpb.KeyValue, revision int64) (store.Update, error) {
	switch key := string(entry.Key); {
	case strings.HasPrefix(key, ownerPrefix):
		ownership, err := decodeOwnership(entry, revision)
		return store.Update{Ownerships: []store.Ownership{ownership}}, err
	case strings.HasPrefix(key, nodePrefix):
		record, err := decodeNodeRecord(entry)
		return store.Update{Nodes: []store.NodeRecord{record}}, err
	}
	return store.Update{}, nil
}

// monitorProgress returns an error when the stream fails to reach a committed revision in time. A
// frozen or partitioned member is otherwise indistinguishable from records that do not change.
func (w *watcher) monitorProgress(ctx context.Context, stream etcdserverpb.Watch_WatchClient, memberIndex int) error {
	progressRequest := &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{
		ProgressRequest: &etcdserverpb.WatchProgressRequest{},
	}}
	var targetRevision int64
	var deadline time.Time
	for sleep.For(ctx, progressInterval) {
		if time.Since(w.movedAt) >= watchMoveInterval && w.store.distances.Load().findNearer(memberIndex) != memberIndex {
			return errNearerMember
		}
		committed, err := w.store.refreshKnownRevision(ctx)
		if err != nil {
			return err
		}
		revision := w.revision.Load()
		if revision >= targetRevision {
			targetRevision, deadline = committed.revision, time.Now().Add(w.getLagLimit())
		} else if time.Now().After(deadline) {
			return fmt.Errorf("watch is at revision %d and has not reached revision %d", revision, targetRevision)
		}
		if revision < targetRevision {
			if err := stream.Send(progressRequest); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// refreshKnownRevision is getKnownRevision, after a read if no recent response has updated it. On a
// node the lease renewals do, so the read is rare.
func (s *Store) refreshKnownRevision(ctx context.Context) (knownRevision, error) {
	if time.Since(s.pool.hedger.getLastAnswerTime()) >= progressInterval {
		// If no member answers, there is none to move the watch to.
		_, _ = s.readRevision(ctx)
	}
	return s.getKnownRevision()
}
