package forward

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// maxInputCount bounds the datagrams in one batch from each peer's addresses, and from all others together.
	maxInputCount = 1024
	// maxBatchOutputCount is about 50 ms of work.
	maxBatchOutputCount = 20_000
	// maxRetainedBytes is the largest buffer that an inputBatch keeps for reuse.
	maxRetainedBytes = 128 << 10
	// The send time of a batch's packets is its start. From minReportedBatchDuration on, the estimators get that error.
	minReportedBatchDuration = 15 * time.Millisecond
)

// PauseHandler takes the complete, sorted set of a transport's paused tracks whenever it changes.
// It must not block or modify trackIDs.
type PauseHandler func(transportID uint64, trackIDs []string)

// Room is the handle of one room. It is safe for concurrent use, and no method waits for a worker.
type Room struct {
	engine             *Engine
	pauseHandler       atomic.Pointer[PauseHandler]
	limitHandler       atomic.Pointer[LimitHandler]
	demandHandler      atomic.Pointer[DemandHandler]
	speakerHandler     atomic.Pointer[SpeakerHandler]
	longPacketHandler  atomic.Pointer[LongPacketHandler]
	loudnessHandler    atomic.Pointer[LoudnessHandler]
	qualityHandler     atomic.Pointer[QualityHandler]
	measurementHandler atomic.Pointer[MeasurementHandler]
	activityHandler    atomic.Pointer[ActivityHandler]
	transportCount     atomic.Int64
	permit             permit
	standbyMirror      standbyMirror
	dispatch           dispatchState
	usage              usageCounters

	mutex      sync.Mutex
	transports []table.Transport
	next       inputBatch
	// isScheduled lasts from the submission of the room's job to its end. isRepeated makes another one follow.
	isScheduled, isRepeated, isClosed bool

	// The remaining fields belong to the worker that runs the room.
	current       inputBatch
	router        *router
	feedbackTimer *time.Timer
}

// inputBatch is what a router handles at once, in the order of the fields.
type inputBatch struct {
	table     *table.Table
	tasks     []func()
	datagrams []datagram
	// data holds the bytes of datagrams.
	data []byte
	// sizeBytes is the memory of datagrams and data.
	sizeBytes          int
	unknownSourceCount int
}

// OpenRoom returns an empty room.
func (e *Engine) OpenRoom() *Room {
	room := &Room{engine: e}
	room.router = newRouter(room)
	room.router.shedding.roomID = e.overload.lastRoomID.Add(1)
	return room
}

// Fingerprint returns the SDP fingerprint of the engine's certificate.
func (r *Room) Fingerprint() string { return r.engine.certificate.Fingerprint() }

// Candidates returns the addresses to which the room's clients send.
func (r *Room) Candidates() []netip.AddrPort { return r.engine.Addresses() }

// SetPauseHandler must precede the first table with downlinks.
func (r *Room) SetPauseHandler(handle PauseHandler) { r.pauseHandler.Store(&handle) }

// Update replaces the room's table. Any packet that arrives after it returns is handled under next or
// a later table. The caller must not modify next afterward. Update does nothing after Close.
func (r *Room) Update(next table.Table) { r.submitTable(next, false) }

// Close closes all of the room's transports.
func (r *Room) Close() {
	r.submitTable(table.Table{}, true)
	r.SetMirror(nil)
	r.standbyMirror.releaseGrants(time.Now(), true)
}

func (r *Room) submitTable(next table.Table, isLast bool) {
	defer r.engine.dispatcher.reportTableChange()
	defer r.schedule()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosed {
		r.engine.index.replaceUfrags(r, r.transports, next.Transports)
		r.transportCount.Store(int64(len(next.Transports)))
		r.transports, r.next.table, r.isClosed = next.Transports, &next, isLast
	}
}

// submitTask makes the router run task promptly, and before it handles any datagram that arrives later.
func (r *Room) submitTask(task func()) {
	r.queueTask(task)
	r.schedule()
}

// queueTask leaves task to the next batch, whenever that runs.
func (r *Room) queueTask(task func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.next.tasks = append(r.next.tasks, task)
}

// queueDatagram adds a copy of d to the next batch, unless its sender has filled its share or the node its budget.
func (r *Room) queueDatagram(d datagram) (isQueued bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := &r.next.unknownSourceCount
	if d.peer != nil && !d.isTrial {
		count = &d.peer.inputCount
	}
	if *count == maxInputCount || !r.engine.inputBudget.tryReserve(&r.next, &d) {
		return false
	}
	*count++
	start := len(r.next.data)
	r.next.data = append(r.next.data, d.data...)
	d.data = r.next.data[start:]
	r.next.datagrams = append(r.next.datagrams, d)
	return true
}

// schedule makes a worker run the room as soon as possible.
func (r *Room) schedule() {
	if r.markScheduled() {
		r.engine.pool.submitJobs(1, r)
	}
}

// scheduleWithNextRead makes the room share a wakeup with the others.
func (r *Room) scheduleWithNextRead() {
	if r.dispatch.addOutput(1) {
		r.engine.dispatcher.addRooms(r)
	}
}

// markScheduled reports whether the caller must submit the room to the pool.
func (r *Room) markScheduled() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isScheduled, r.isRepeated = true, r.isScheduled
	return !r.isRepeated
}

func (r *Room) run(w *worker) {
	batch := r.takeBatch()
	r.processInParts(w, *batch)
	r.countInput(batch)
	r.engine.inputBudget.releaseBatch(batch)
	batch.reset()
	if r.router.needsTimer() {
		r.startFeedbackTimer()
	}

	r.mutex.Lock()
	isRepeated := r.isRepeated
	r.isScheduled = isRepeated
	r.mutex.Unlock()
	if isRepeated {
		r.engine.pool.submitJobs(1, r)
	}
}

// processInParts divides a backlog, so that the maintenance can shed its remainder. Each batch of a room that has fallen
// behind would otherwise take longer than the previous one.
func (r *Room) processInParts(w *worker, rest inputBatch) {
	maxDatagramCount := max(maxBatchOutputCount/max(int(r.transportCount.Load()), 1), 1)
	for {
		part, count := rest, min(len(rest.datagrams), maxDatagramCount)
		part.datagrams, rest = rest.datagrams[:count], inputBatch{datagrams: rest.datagrams[count:]}
		r.router.processBatch(w, time.Now(), &part)
		if r.recordDelay(&part); len(rest.datagrams) == 0 {
			return
		}
	}
}

func (r *Room) takeBatch() *inputBatch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current, r.next, r.isRepeated = r.next, r.current, false
	for i := range r.current.datagrams {
		if p := r.current.datagrams[i].peer; p != nil {
			p.inputCount = 0
		}
	}
	return &r.current
}

func (r *Room) recordDelay(batch *inputBatch) {
	now := time.Now()
	duration := now.Sub(r.router.now)
	if r.usage.addBusyTime(duration); duration >= minReportedBatchDuration {
		for _, p := range r.router.peers {
			p.session.Estimator.RecordSendDelay(duration)
		}
	}
	if len(batch.datagrams) > 0 {
		r.router.recordBatchDelay(now, batch.datagrams[0].getAge(now))
	}
}

func (r *Room) startFeedbackTimer() {
	if r.feedbackTimer == nil {
		r.feedbackTimer = time.AfterFunc(rtpstream.FeedbackInterval, r.scheduleWithNextRead)
	} else {
		r.feedbackTimer.Reset(rtpstream.FeedbackInterval)
	}
}

func (b *inputBatch) reset() {
	if max(cap(b.data), len(b.datagrams)*datagramOverheadBytes) > maxRetainedBytes {
		*b = inputBatch{}
	}
	*b = inputBatch{datagrams: slices.Delete(b.datagrams, 0, len(b.datagrams)), data: b.data[:0]}
}
