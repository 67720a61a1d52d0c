package forward

import (
	"cmp"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/internal/forward/table"
)

// largeRoomLoad is the least load of a 40-person room. A worker that far above the least loaded gets no new room.
const largeRoomLoad = 40 * 40

// Room is the handle of one room on its worker. It is safe for concurrent use, and no method waits for
// the worker.
type Room struct {
	engine *Engine
	worker *worker
	// minLoad and load are in streams. load is this room's part of worker.load.
	minLoad, load int
	isClosed      bool
	// pendingTable is the latest table if the worker has yet to apply it.
	pendingTable atomic.Pointer[table.Table]
	// router belongs to the worker's goroutine.
	router *router
}

// OpenRoom places an empty room on a worker, where it stays.
//
// expectedStreamCount is the number of uplinks plus downlinks that the room is expected to reach, which
// is tracks times participants if everyone subscribes to everything, or 0 if unknown. A room's load is
// the number of streams in its table, but at least expectedStreamCount until it has reached that.
func (e *Engine) OpenRoom(expectedStreamCount int) *Room {
	e.placementMutex.Lock()
	defer e.placementMutex.Unlock()
	w := e.selectWorker(expectedStreamCount > 0)
	room := &Room{engine: e, worker: w, minLoad: max(expectedStreamCount, 1), router: newRouter(w)}
	room.setLoad(room.minLoad)
	return room
}

// selectWorker returns the least loaded worker for a room of known size. Rooms of unknown size take
// turns over the less loaded three quarters: large rooms tend to open together, and would otherwise
// all get the same worker before any of them has grown.
func (e *Engine) selectWorker(isSizeKnown bool) *worker {
	candidates := slices.SortedStableFunc(slices.Values(e.workers), func(a, b *worker) int { return cmp.Compare(a.load, b.load) })
	selected := candidates[0]
	if !isSizeKnown {
		candidates = slices.DeleteFunc(candidates[:max(len(candidates)*3/4, 1)], func(w *worker) bool { return w.load >= selected.load+largeRoomLoad })
		selected = slices.MinFunc(candidates, func(a, b *worker) int { return cmp.Compare(a.lastPlacement, b.lastPlacement) })
	}
	e.placementCount++
	selected.lastPlacement = e.placementCount
	return selected
}

// Fingerprint returns the SDP fingerprint of the engine's certificate.
func (r *Room) Fingerprint() string { return r.engine.certificate.Fingerprint() }

// Candidates returns the addresses to which the room's clients send.
func (r *Room) Candidates() []netip.AddrPort { return []netip.AddrPort{r.worker.advertisedAddress} }

// Addresses returns the advertised address of every worker.
func (e *Engine) Addresses() []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(e.workers))
	for i, w := range e.workers {
		addresses[i] = w.advertisedAddress
	}
	return addresses
}

// Update replaces the room's table. Any packet that arrives after it returns is handled under next or
// a later table. The caller must not modify next afterward. Update does nothing after Close.
func (r *Room) Update(next table.Table) {
	streamCount := 0
	for _, transport := range next.Transports {
		streamCount += len(transport.Uplinks) + len(transport.Downlinks)
	}
	// Standby transports have no streams until they all get them at once.
	streamCount = max(streamCount, len(next.Transports)*len(next.Transports))
	r.engine.placementMutex.Lock()
	defer r.engine.placementMutex.Unlock()
	if r.isClosed {
		return
	}
	if streamCount >= r.minLoad {
		r.minLoad = 1
	}
	r.setLoad(max(streamCount, r.minLoad))
	r.submitTable(next)
}

// Close closes all of the room's transports.
func (r *Room) Close() {
	r.engine.placementMutex.Lock()
	defer r.engine.placementMutex.Unlock()
	r.isClosed = true
	r.setLoad(0)
	r.submitTable(table.Table{})
}

func (r *Room) setLoad(load int) {
	r.worker.load += load - r.load
	r.load = load
}

func (r *Room) submitTable(next table.Table) {
	if r.pendingTable.Swap(&next) == nil {
		r.worker.submitTask(func() { r.router.applyTable(*r.pendingTable.Swap(nil)) })
	}
}
