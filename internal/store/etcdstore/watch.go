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

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// progressInterval is how often a watch compares its revision with the store's.
	progressInterval = 150 * time.Millisecond
	// watchLagLimit is how long, beyond two round trips, a member may take to bring a watch up to a
	// committed revision. etcd serves a watch that starts in the past after up to 100 ms.
	watchLagLimit = 400 * time.Millisecond
)

// Watch implements store.Store. A record that cannot be decoded is logged and skipped.
func (s *Store) Watch(ctx context.Context, handle func(store.Update)) error {
	w := watcher{store: s, handle: handle}
	for {
		err := w.followMember(ctx)
		if errors.Is(err, store.ErrStoreLost) {
			return err
		}
		if !sleep(ctx, retryInterval) {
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
}

// followMember delivers changes from one member until its stream fails or lags.
func (w *watcher) followMember(ctx context.Context) error {
	if err := w.synchronize(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	stream, err := w.openStream(ctx)
	if err != nil {
		return err
	}
	monitor.Go(func() { cancel(w.monitorProgress(ctx, stream)) })
	for {
		response, err := stream.Recv()
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if err := w.handleResponse(response); err != nil {
			return err
		}
	}
}

// synchronize delivers a Reset if one is due. Either way it makes a linearizable read, which verifies
// the store id and makes a member that has a quorum the preferred one.
func (w *watcher) synchronize(ctx context.Context) error {
	if w.revision.Load() != 0 {
		_, err := w.store.readRevision(ctx)
		return err
	}
	entries, revision, err := w.store.readPrefix(ctx, recordPrefix, bulkTimeout)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	update := store.Update{Reset: true, Revision: revision}
	for _, entry := range entries {
		w.addRecord(&update, entry)
	}
	w.revision.Store(revision)
	w.handle(update)
	return nil
}

func (w *watcher) openStream(ctx context.Context) (etcdserverpb.Watch_WatchClient, error) {
	memberIndex, _ := w.store.pool.hedger.getPreferredMember()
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

func (w *watcher) handleResponse(response *etcdserverpb.WatchResponse) error {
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
			w.addEvent(&update, event)
		}
		w.store.recordRevision(update.Revision)
		w.revision.Store(update.Revision)
		w.handle(update)
	}
	return nil
}

func (w *watcher) addEvent(update *store.Update, event *mvccpb.Event) {
	update.Revision = event.Kv.ModRevision
	key := string(event.Kv.Key)
	if event.Type == mvccpb.Event_PUT {
		w.addRecord(update, event.Kv)
	} else if room, ok := strings.CutPrefix(key, ownerPrefix); ok {
		update.Ownerships = append(update.Ownerships, store.Ownership{Room: room, Revision: update.Revision})
	} else if incarnation, ok := strings.CutPrefix(key, nodePrefix); ok {
		update.AddRemovedNode(incarnation)
	}
}

// addRecord adds an entry that held at update.Revision.
func (w *watcher) addRecord(update *store.Update, entry *mvccpb.KeyValue) {
	var err error
	switch key := string(entry.Key); {
	case strings.HasPrefix(key, ownerPrefix):
		var ownership store.Ownership
		if ownership, err = decodeOwnership(entry, update.Revision); err == nil {
			update.Ownerships = append(update.Ownerships, ownership)
		}
	case strings.HasPrefix(key, nodePrefix):
		var record store.NodeRecord
		if record, err = decodeNodeRecord(entry); err == nil {
			update.AddNode(record)
		}
	}
	if err != nil {
		w.store.logger.Error("store record skipped", "error", err)
	}
}

// monitorProgress returns an error when the stream fails to reach a committed revision in time. A
// frozen or partitioned member is otherwise indistinguishable from records that do not change.
func (w *watcher) monitorProgress(ctx context.Context, stream etcdserverpb.Watch_WatchClient) error {
	progressRequest := &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{
		ProgressRequest: &etcdserverpb.WatchProgressRequest{},
	}}
	var targetRevision int64
	var deadline time.Time
	for sleep(ctx, progressInterval) {
		committedRevision, err := w.store.refreshKnownRevision(ctx)
		if err != nil {
			return err
		}
		revision := w.revision.Load()
		if revision >= targetRevision {
			_, latency := w.store.pool.hedger.getPreferredMember()
			targetRevision, deadline = committedRevision, time.Now().Add(watchLagLimit+2*latency)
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
func (s *Store) refreshKnownRevision(ctx context.Context) (int64, error) {
	if time.Since(s.pool.hedger.getLastAnswerTime()) >= progressInterval {
		// If no member answers, there is none to move the watch to.
		_, _ = s.readRevision(ctx)
	}
	return s.getKnownRevision()
}
