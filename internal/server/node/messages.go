package node

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// maxConcurrentHistoryReads keeps a node's reads of message history from delaying its commits and lease renewals.
const maxConcurrentHistoryReads = 2

// startHistoryRead runs read on its own goroutine.
func (d *roomDriver) startHistoryRead(read replica.HistoryRead) {
	d.node.tasks.Go(func() {
		page, err := read.Scan.Run(d.node.readSegments)
		if store.IsPermanent(err) {
			d.node.logger.Error("message history is unreadable", "room", d.id.Room, "error", err)
		}
		d.node.checkStoreError(err)
		d.deliver(replica.HistoryResult{Read: read, Page: page, Err: err})
	})
}

func (n *node) readSegments(selection store.SegmentRange) ([]store.Segment, error) {
	if err := n.historyReads.Acquire(n.ctx, 1); err != nil {
		return nil, err
	}
	defer n.historyReads.Release(1)
	return n.store.ReadSegments(n.ctx, selection)
}

// dropUnpermittedLossy subjects lossy messages to the forwarding permit, as media is. They need no commit, so an owner
// that is cut off could otherwise relay them after their sender's ban is confirmed.
func (d *roomDriver) dropUnpermittedLossy(sends []replica.Send) []replica.Send {
	isLossy := func(send replica.Send) bool { return len(send.Message.Lossy) > 0 }
	if !slices.ContainsFunc(sends, isLossy) || d.media.IsForwardingPermitted() {
		return sends
	}
	return slices.DeleteFunc(sends, isLossy)
}
