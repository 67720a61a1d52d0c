package forward

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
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
	// for each subscriber, which share a GSO message. journal/decisions/forwarding-cost.md compares other values.
	minBatchInterval = 2 * readInterval
	// maxReadDuration limits one read of a socket, so that a flood cannot delay the rooms. After this much reading,
	// the dispatcher also leaves the other sockets to workers.
	maxReadDuration = readInterval / 2
)

// dispatcher reads the UDP sockets and decides when their rooms run.
type dispatcher struct {
	engine  *Engine
	sleeper sleeper
	// waiting are the rooms with datagrams for which no batch is scheduled.
	waiting             []*Room
	worker              *worker
	ownJobs, pooledJobs []job
	// mediaAt is the time of the last SRTP datagram, and setupAt that of the last DTLS datagram or new table.
	mediaAt, setupAt time.Time
	tableChanged     chan struct{}
	// hasBacklog is set by a reader that stopped before its socket was empty.
	hasBacklog atomic.Bool

	// The remaining fields collect what the readers add to waiting, mediaAt and setupAt.
	addedMutex         sync.Mutex
	added              []*Room
	hasMedia, hasSetup atomic.Bool
}

// dispatchState is the part of a Room that belongs to the dispatcher.
type dispatchState struct {
	// outputCount estimates the packets of the next batch. It is not 0 exactly if the room is waiting.
	outputCount atomic.Int64
	nextBatchAt time.Time
}

// addOutput reports whether the caller must pass the room to dispatcher.addRooms.
func (s *dispatchState) addOutput(count int64) (isFirst bool) {
	return s.outputCount.Add(count) == count
}

// run returns when the engine closes.
func (d *dispatcher) run() {
	var readers []*socketReader
	for _, socket := range d.engine.port.sockets {
		readers = append(readers, &socketReader{engine: d.engine, socket: socket})
	}
	probe := d.engine.config.Watchdog.AddProbe("media dispatcher")
	defer probe.Close()
	d.worker.probe = probe
	for poller := udp.NewPoller(d.engine.port.sockets); d.engine.ctx.Err() == nil; {
		probe.Begin()
		now, isBusy := time.Now(), false
		d.engine.pollOverload(now, d.getReadInterval(now))
		for index, isReadable := range poller.PollSockets {
			reader := readers[index]
			if !isReadable {
				reader.recordEmptyPoll(now)
				continue
			}
			if reader.isRunning.Swap(true) || isBusy && d.engine.pool.tryStartJob(reader) {
				continue
			}
			reader.run(d.worker)
			isBusy = time.Since(now) >= maxReadDuration
		}
		d.engine.config.ReportProgress()
		d.collectReads(now)
		d.runDueRooms(now, isBusy)
		d.engine.usage.addBusyTime(time.Since(now))
		probe.End()
		if !d.hasBacklog.Swap(false) {
			d.waitForNextRead(now)
		}
	}
}

func (d *dispatcher) collectReads(now time.Time) {
	if d.hasMedia.Swap(false) {
		d.mediaAt = now
	}
	if d.hasSetup.Swap(false) {
		d.setupAt = now
	}
	d.addedMutex.Lock()
	defer d.addedMutex.Unlock()
	d.waiting = append(d.waiting, d.added...)
	d.added = slices.Delete(d.added, 0, len(d.added))
}

func (d *dispatcher) getReadInterval(now time.Time) time.Duration {
	if now.Sub(d.mediaAt) < mediaIdleTimeout || now.Sub(d.setupAt) < setupIdleTimeout {
		return readInterval
	}
	return idleReadInterval
}

func (d *dispatcher) waitForNextRead(readAt time.Time) {
	if d.getReadInterval(readAt) == readInterval {
		d.sleeper.sleepUntil(readAt.Add(readInterval))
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

// addRooms may be called from any goroutine.
func (d *dispatcher) addRooms(rooms ...*Room) {
	d.addedMutex.Lock()
	defer d.addedMutex.Unlock()
	d.added = append(d.added, rooms...)
}

// runDueRooms runs as many rooms as fit before the next read, which saves waking a worker, and gives
// the others to as few workers as they can keep busy.
func (d *dispatcher) runDueRooms(now time.Time, isBusy bool) {
	ownCount, pooledCount := 0, 0
	d.waiting = slices.DeleteFunc(d.waiting, func(room *Room) bool {
		if now.Before(room.dispatch.nextBatchAt) {
			return false
		}
		switch outputCount := int(room.dispatch.outputCount.Swap(0)); {
		case !room.markScheduled():
		case !isBusy && ownCount+outputCount <= packetsPerWorker:
			d.ownJobs, ownCount = append(d.ownJobs, room), ownCount+outputCount
		default:
			d.pooledJobs, pooledCount = append(d.pooledJobs, room), pooledCount+outputCount
		}
		room.dispatch.nextBatchAt = now.Add(minBatchInterval)
		return true
	})
	d.engine.pool.submitJobs(1+pooledCount/packetsPerWorker, d.pooledJobs...)
	for _, own := range d.ownJobs {
		own.run(d.worker)
	}
	d.ownJobs, d.pooledJobs = slices.Delete(d.ownJobs, 0, len(d.ownJobs)), slices.Delete(d.pooledJobs, 0, len(d.pooledJobs))
}
