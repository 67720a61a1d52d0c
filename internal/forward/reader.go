package forward

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// maxVideoBacklog is the longest stall whose video is still forwarded. The publishers have left for the standby by then, so
// the backlog ends with late frames. A browser takes their delay for the path's, and later holds punctual frames for as
// long; see journal/bugs/backlog-freezes-a-return.md.
const maxVideoBacklog = 750 * time.Millisecond

// socketReader is the job that empties one UDP socket.
type socketReader struct {
	engine *Engine
	socket *udp.Socket
	// isRunning is set by whoever starts the job.
	isRunning atomic.Bool
	// emptyAt precedes the arrival of every datagram in the socket.
	emptyAt time.Time
	// backlogCount datagrams have been read since backlogStart without emptying the socket.
	backlogStart time.Time
	backlogCount int
	// addedRooms is the buffer of dispatchDatagrams.
	addedRooms []*Room
}

// run passes a socket that is not empty after maxReadDuration to an idle worker, or else back to the dispatcher.
// It never waits in the pool's queue: a full buffer in the kernel would drop audio too.
func (r *socketReader) run(*worker) {
	start := time.Now()
	for now := start; now.Sub(start) < maxReadDuration; now = time.Now() {
		datagrams, hasMore, err := r.socket.ReadBatch()
		if err != nil {
			r.engine.config.Logger.Warn("media socket read failed", "address", r.socket.LocalAddress(), "error", err)
		}
		r.dispatchDatagrams(now, datagrams)
		r.recordRead(now, len(datagrams), hasMore)
		if !hasMore {
			r.isRunning.Store(false)
			return
		}
	}
	if !r.engine.pool.tryStartJob(r) {
		r.isRunning.Store(false)
		r.engine.dispatcher.hasBacklog.Store(true)
	}
}

// recordRead advances emptyAt, also under a flood that never leaves the socket empty.
func (r *socketReader) recordRead(start time.Time, datagramCount int, hasMore bool) {
	if r.backlogCount == 0 || !hasMore {
		r.backlogStart = start
	}
	if r.backlogCount += datagramCount; !hasMore || r.backlogCount >= udp.MaxQueuedDatagrams {
		r.emptyAt, r.backlogCount = r.backlogStart, 0
	}
}

// recordEmptyPoll may be called only by the dispatcher.
func (r *socketReader) recordEmptyPoll(start time.Time) {
	if !r.isRunning.Load() {
		r.recordRead(start, 0, false)
	}
}

func (r *socketReader) dispatchDatagrams(now time.Time, datagrams []udp.Datagram) {
	dispatcher := &r.engine.dispatcher
	if len(datagrams) > 0 {
		r.engine.recordRead(now)
	}
	for _, received := range datagrams {
		incoming := newDatagram(now, clientAddress{Route: received.Source}, received.Data)
		incoming.socketEmptyAt, incoming.isBacklog = r.emptyAt, now.Sub(r.emptyAt) > cmp.Or(r.engine.config.videoBacklogLimit, maxVideoBacklog)
		switch incoming.protocol {
		case transport.SRTP:
			dispatcher.hasMedia.Store(true)
		case transport.DTLS:
			dispatcher.hasSetup.Store(true)
		}
		r.engine.receiveDatagram(incoming, func(room *Room) {
			outputCount := int64(1)
			if incoming.protocol == transport.SRTP {
				outputCount += room.transportCount.Load()
			}
			if room.dispatch.addOutput(outputCount) {
				r.addedRooms = append(r.addedRooms, room)
			}
		})
	}
	dispatcher.addRooms(r.addedRooms...)
	r.addedRooms = slices.Delete(r.addedRooms, 0, len(r.addedRooms))
}
