package forward

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtpstream"
	"github.com/wovenleaf/rsfu/internal/transport"
	"github.com/wovenleaf/rsfu/internal/udp"
)

const (
	// maintenanceInterval is the resolution of the report and consent timers.
	maintenanceInterval = 100 * time.Millisecond
	// minBatchInterval lets datagrams accumulate on a busy worker, so that they share wakeups and GSO
	// messages. It adds half of itself to the median delay; see journal/restore-time.md.
	minBatchInterval = 2 * time.Millisecond
	// maxSendThreadCount is how many threads send for a worker that has a backlog. The kernel's send
	// path is most of a packet's cost, so this absorbs several large rooms on one worker.
	maxSendThreadCount = 4
)

// worker runs the rooms of one socket. Its goroutine owns all of their state; other goroutines reach
// it through submitTask.
type worker struct {
	engine            *Engine
	socket            *udp.Socket
	advertisedAddress netip.AddrPort
	counters          [counterCount]atomic.Int64
	// load is the sum of the rooms' loads.
	load int
	// lastPlacement is Engine.placementCount when the worker last got a room.
	lastPlacement uint64

	taskMutex sync.Mutex
	tasks     []func()
	hasTasks  atomic.Bool

	// now is when the current batch was read.
	now                             time.Time
	readDeadline, nextMaintenanceAt time.Time
	batch                           *udp.Batch
	peers                           peerIndex
	// feedbackQueue holds the uplinks that may have a NACK or keyframe request pending.
	feedbackQueue []*uplink
	responder     transport.Responder
	plaintext     transport.Plaintext
}

func newWorker(engine *Engine, socket *udp.Socket) *worker {
	return &worker{
		engine:            engine,
		socket:            socket,
		advertisedAddress: netip.AddrPortFrom(engine.config.AdvertisedIP, socket.LocalAddress().Port()),
		batch:             socket.NewBatch(min(maxSendThreadCount, countHalfOfCores())),
		peers:             newPeerIndex(),
		nextMaintenanceAt: time.Now(),
	}
}

// submitTask makes the worker run task promptly, and before it handles any datagram that arrives later.
func (w *worker) submitTask(task func()) {
	w.taskMutex.Lock()
	defer w.taskMutex.Unlock()
	w.tasks = append(w.tasks, task)
	if !w.hasTasks.Swap(true) {
		w.interruptRead()
	}
}

func (w *worker) interruptRead() {
	_ = w.socket.SetReadDeadline(time.Unix(1, 0)) // Fails only on a closed socket, which ends run.
}

// run returns when the socket is closed.
func (w *worker) run() {
	for {
		w.updateReadDeadline()
		datagrams, err := w.socket.ReadBatch()
		switch {
		case errors.Is(err, net.ErrClosed):
			for p := range w.peers.all {
				p.close()
			}
			return
		case errors.Is(err, os.ErrDeadlineExceeded):
			w.readDeadline = time.Time{}
		case err != nil:
			w.engine.config.Logger.Warn("media socket read failed", "address", w.advertisedAddress, "error", err)
		}
		isBusy := len(datagrams) > 0 && time.Since(w.now) < 2*minBatchInterval
		w.processBatch(time.Now(), datagrams)
		if isBusy && !w.socket.IsFullBatch(datagrams) {
			time.Sleep(minBatchInterval - time.Since(w.now))
		}
	}
}

// updateReadDeadline makes the next read end in time for the timers. It keeps an earlier deadline,
// so that most batches do not modify a runtime timer.
func (w *worker) updateReadDeadline() {
	deadline := w.nextMaintenanceAt
	if len(w.feedbackQueue) > 0 {
		deadline = w.now.Add(rtpstream.FeedbackInterval)
	}
	if !w.readDeadline.IsZero() && !deadline.Before(w.readDeadline) {
		return
	}
	w.readDeadline = deadline
	_ = w.socket.SetReadDeadline(deadline) // Fails only on a closed socket, which ends run.
	// The new deadline may have overwritten the interrupt of a concurrent submitTask.
	if w.hasTasks.Load() {
		w.interruptRead()
	}
}

func (w *worker) processBatch(now time.Time, datagrams []udp.Datagram) {
	w.now = now
	if w.hasTasks.Load() {
		w.runTasks()
	}
	w.counters[packetsIn].Add(int64(len(datagrams)))
	w.receiveDatagrams(datagrams)
	w.feedbackQueue = slices.DeleteFunc(w.feedbackQueue, (*uplink).sendFeedback)
	if !now.Before(w.nextMaintenanceAt) {
		w.nextMaintenanceAt = now.Add(maintenanceInterval)
		for p := range w.peers.all {
			p.runTimers()
		}
	}
	w.batch.Flush()
}

func (w *worker) runTasks() {
	w.taskMutex.Lock()
	tasks := w.tasks
	w.tasks = nil
	w.hasTasks.Store(false)
	w.taskMutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

// sendUnbatched sends a STUN or DTLS datagram. It may be called from any goroutine.
func (w *worker) sendUnbatched(datagram []byte, address netip.AddrPort) {
	if w.socket.WriteTo(datagram, address) != nil {
		w.incrementCounter(sendFailures)
	}
}
