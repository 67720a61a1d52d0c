package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/transport"
	"github.com/wovenleaf/rsfu/internal/udp"
)

const (
	// readInterval is the time between two reads of the port. Reading on a timer lets all rooms share a
	// wakeup, which costs more than the few packets that it would otherwise serve.
	readInterval = 2500 * time.Microsecond
	// idleReadInterval applies once both timeouts have passed.
	idleReadInterval = 25 * time.Millisecond
	mediaIdleTimeout = 2 * time.Second
	setupIdleTimeout = 200 * time.Millisecond
	// minBatchInterval is the least time between two batches of a room. A busy room thus has several packets
	// for each subscriber, which share a GSO message. journal/forwarding-cost.md compares other values.
	minBatchInterval = 2 * readInterval
	// maxReadDuration keeps a flood on one socket from delaying the rooms.
	maxReadDuration = readInterval / 2
)

// dispatcher reads the UDP sockets and decides when their rooms run.
type dispatcher struct {
	engine *Engine
	// waiting are the rooms with datagrams for which no batch is scheduled.
	waiting             []*Room
	worker              *worker
	ownJobs, pooledJobs []job
	// mediaAt is the time of the last SRTP datagram, and setupAt that of the last DTLS datagram or new table.
	mediaAt, setupAt time.Time
	tableChanged     chan struct{}
}

// dispatchState is the part of a Room that belongs to the dispatcher.
type dispatchState struct {
	// outputCount estimates the packets of the next batch. It is not 0 exactly if the room is waiting.
	outputCount int
	nextBatchAt time.Time
}

// run returns when the engine closes.
func (d *dispatcher) run() {
	for d.engine.ctx.Err() == nil {
		now, hasMore := time.Now(), false
		for _, socket := range d.engine.port.sockets {
			hasMore = d.readSocket(socket) || hasMore
		}
		d.runDueRooms(now, hasMore)
		if !hasMore {
			d.waitForNextRead(now)
		}
	}
}

func (d *dispatcher) waitForNextRead(readAt time.Time) {
	if readAt.Sub(d.mediaAt) < mediaIdleTimeout || readAt.Sub(d.setupAt) < setupIdleTimeout {
		for time.Since(readAt) < readInterval {
			sleepBriefly(readInterval - time.Since(readAt))
		}
		return
	}
	select {
	case <-time.After(idleReadInterval):
	case <-d.tableChanged:
		d.setupAt = time.Now()
	}
}

// reportTableChange may be called from any goroutine.
func (d *dispatcher) reportTableChange() {
	select {
	case d.tableChanged <- struct{}{}:
	default:
	}
}

func (d *dispatcher) readSocket(socket *udp.Socket) (hasMore bool) {
	start := time.Now()
	for now := start; now.Sub(start) < maxReadDuration; now = time.Now() {
		datagrams, hasMore, err := socket.ReadBatch()
		if err != nil {
			d.engine.config.Logger.Warn("media socket read failed", "address", socket.LocalAddress(), "error", err)
		}
		for _, received := range datagrams {
			d.dispatchDatagram(now, received)
		}
		if !hasMore {
			return false
		}
	}
	return true
}

func (d *dispatcher) dispatchDatagram(now time.Time, received udp.Datagram) {
	incoming := newDatagram(now, clientAddress{Route: received.Source}, received.Data)
	switch incoming.protocol {
	case transport.SRTP:
		d.mediaAt = now
	case transport.DTLS:
		d.setupAt = now
	}
	d.engine.routeDatagram(incoming, func(room *Room) {
		if room.dispatch.outputCount == 0 {
			d.waiting = append(d.waiting, room)
		}
		if room.dispatch.outputCount++; incoming.protocol == transport.SRTP {
			room.dispatch.outputCount += int(room.transportCount.Load())
		}
	})
}

// runDueRooms runs as many rooms as fit before the next read, which saves waking a worker, and gives
// the others to as few workers as they can keep busy.
func (d *dispatcher) runDueRooms(now time.Time, hasBacklog bool) {
	ownCount, pooledCount := 0, 0
	d.waiting = slices.DeleteFunc(d.waiting, func(room *Room) bool {
		if now.Before(room.dispatch.nextBatchAt) {
			return false
		}
		switch outputCount := room.dispatch.outputCount; {
		case !room.markScheduled():
		case !hasBacklog && ownCount+outputCount <= packetsPerWorker:
			d.ownJobs, ownCount = append(d.ownJobs, room), ownCount+outputCount
		default:
			d.pooledJobs, pooledCount = append(d.pooledJobs, room), pooledCount+outputCount
		}
		room.dispatch = dispatchState{nextBatchAt: now.Add(minBatchInterval)}
		return true
	})
	d.engine.pool.submitJobs(1+pooledCount/packetsPerWorker, d.pooledJobs...)
	for _, own := range d.ownJobs {
		own.run(d.worker)
	}
	d.ownJobs, d.pooledJobs = slices.Delete(d.ownJobs, 0, len(d.ownJobs)), slices.Delete(d.pooledJobs, 0, len(d.pooledJobs))
}
