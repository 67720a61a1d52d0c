package forward

import (
	"errors"
	"net"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/udp"
)

const (
	// readInterval is the least time between two reads of the port, so that rooms share wakeups.
	readInterval = 2 * time.Millisecond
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
	waiting []*Room
	due     []job
}

// dispatchState is the part of a Room that belongs to the dispatcher.
type dispatchState struct {
	// datagramCount is not 0 exactly if the room is in dispatcher.waiting.
	datagramCount int
	nextBatchAt   time.Time
}

// run returns when the engine's poller is interrupted.
func (d *dispatcher) run() {
	for d.engine.ctx.Err() == nil {
		now, hasMore := time.Now(), false
		for _, socket := range d.engine.port.sockets {
			hasMore = d.readSocket(socket) || hasMore
		}
		isIdle := len(d.waiting) == 0
		d.scheduleRooms(now)
		switch {
		case hasMore:
		case !isIdle:
			time.Sleep(readInterval - time.Since(now))
		default:
			if err := d.engine.poller.Wait(); err != nil && !errors.Is(err, net.ErrClosed) {
				d.engine.config.Logger.Warn("media socket wait failed", "error", err)
				time.Sleep(readInterval)
			}
		}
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
