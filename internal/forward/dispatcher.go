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
	readInterval = 2 * time.Millisecond
	// idleReadInterval applies after idleTimeout without media, a handshake or a new table.
	idleReadInterval = 25 * time.Millisecond
	idleTimeout      = 2 * time.Second
	// minBatchInterval is the least time between two batches of a room, which in practice is rounded up to
	// 3 reads. A busy room thus has several packets for each subscriber, which share a GSO message, and a
	// quiet room is not delayed. journal/forwarding-cost.md compares other values.
	minBatchInterval = 5 * time.Millisecond
	// maxReadDuration keeps a flood on one socket from delaying the rooms.
	maxReadDuration = readInterval
)

// dispatcher reads the UDP sockets and decides when their rooms run.
type dispatcher struct {
	engine *Engine
	// waiting are the rooms with datagrams for which no batch is scheduled.
	waiting      []*Room
	due          []job
	activeAt     time.Time
	tableChanged chan struct{}
}

// dispatchState is the part of a Room that belongs to the dispatcher.
type dispatchState struct {
	// datagramCount is not 0 exactly if the room is in dispatcher.waiting.
	datagramCount int
	nextBatchAt   time.Time
}

// run returns when the engine closes.
func (d *dispatcher) run() {
	for d.engine.ctx.Err() == nil {
		now, hasMore := time.Now(), false
		for _, socket := range d.engine.port.sockets {
			hasMore = d.readSocket(socket) || hasMore
		}
		d.scheduleRooms(now)
		if !hasMore {
			d.waitForNextRead(now)
		}
	}
}

func (d *dispatcher) waitForNextRead(readAt time.Time) {
	if readAt.Sub(d.activeAt) < idleTimeout {
		time.Sleep(readInterval - time.Since(readAt))
		return
	}
	select {
	case <-time.After(idleReadInterval):
	case <-d.tableChanged:
		d.activeAt = time.Now()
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
			if protocol := transport.Classify(received.Data); protocol == transport.SRTP || protocol == transport.DTLS {
				d.activeAt = now
			}
			d.engine.routeDatagram(datagram{source: clientAddress{AddrPort: received.Source}, data: received.Data, arrivedAt: now}, d.addWaiting)
		}
		if !hasMore {
			return false
		}
	}
	return true
}

func (d *dispatcher) addWaiting(room *Room) {
	if room.dispatch.datagramCount++; room.dispatch.datagramCount == 1 {
		d.waiting = append(d.waiting, room)
	}
}

// scheduleRooms starts no more workers than the rooms that are due can keep busy.
func (d *dispatcher) scheduleRooms(now time.Time) {
	outputCount := 0
	d.waiting = slices.DeleteFunc(d.waiting, func(room *Room) bool {
		if now.Before(room.dispatch.nextBatchAt) {
			return false
		}
		if room.markScheduled() {
			d.due = append(d.due, room)
			outputCount += room.dispatch.datagramCount * int(room.transportCount.Load())
		}
		room.dispatch = dispatchState{nextBatchAt: now.Add(minBatchInterval)}
		return true
	})
	d.engine.pool.submitJobs(1+outputCount/packetsPerWorker, d.due...)
	d.due = slices.Delete(d.due, 0, len(d.due))
}
