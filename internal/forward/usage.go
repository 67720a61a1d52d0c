package forward

import (
	"sync/atomic"
	"time"
)

// Usage is the cumulative work of an Engine or a Room. Its bytes are UDP payload.
type Usage struct {
	PacketsIn, PacketsOut, BytesIn, BytesOut uint64
	// ShedPackets estimates the packets that were withheld because the node was overloaded.
	ShedPackets uint64
	// BusyTime is the sum of the goroutines' elapsed time, so it includes the time for which they had no processor.
	// An Engine's also includes reading the port.
	BusyTime time.Duration
}

// usageCounters is a Usage that is safe for concurrent use.
type usageCounters struct {
	packetsIn, packetsOut, bytesIn, bytesOut, shedPackets atomic.Uint64
	busyTime                                              atomic.Int64
}

// GetUsage returns the work of all rooms since Start, including the closed ones.
func (e *Engine) GetUsage() Usage {
	usage := e.usage.load()
	usage.PacketsIn, usage.PacketsOut = uint64(e.counters[packetsIn].Load()), uint64(e.counters[packetsOut].Load())
	return usage
}

// GetUsage returns the room's work since OpenRoom.
func (r *Room) GetUsage() Usage { return r.usage.load() }

func (c *usageCounters) load() Usage {
	return Usage{
		PacketsIn: c.packetsIn.Load(), PacketsOut: c.packetsOut.Load(), BytesIn: c.bytesIn.Load(), BytesOut: c.bytesOut.Load(),
		ShedPackets: c.shedPackets.Load(), BusyTime: time.Duration(c.busyTime.Load()),
	}
}

func (c *usageCounters) addBusyTime(duration time.Duration) { c.busyTime.Add(int64(duration)) }

func (r *Room) countInput(batch *inputBatch) {
	r.usage.packetsIn.Add(uint64(len(batch.datagrams)))
	r.usage.bytesIn.Add(uint64(len(batch.data)))
	r.engine.usage.bytesIn.Add(uint64(len(batch.data)))
}

// countOutput must precede w.flushDatagrams.
func (r *Room) countOutput(w *worker) {
	r.usage.packetsOut.Add(uint64(w.sentCount))
	r.usage.bytesOut.Add(uint64(w.sentBytes))
}
