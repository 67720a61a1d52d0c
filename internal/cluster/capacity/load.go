// Package capacity measures the load of rooms, and how much load a node can carry. journal/decisions/measured-load.md has the
// measurements.
//
// The unit of load is CPU time on a reference core, computed from a room's packets and bytes. It therefore does not depend
// on the node that runs the room. Everything that differs between nodes, such as a slow core, a host that withholds
// CPU time or a small network link, changes the capacity instead.
//
// It is pure. All times are on the caller's monotonic clock.
package capacity

import (
	"math"
	"time"
)

// LoadPerCore is the load that keeps one reference core busy.
const LoadPerCore = 4500

// These are seconds of CPU time on the reference core: per packet, per byte, or per second.
const (
	receivedPacketCost = 9e-6
	sentPacketCost     = 5.5e-6
	byteCost           = 1.2e-9
	participantCost    = 440e-6
	subscriptionCost   = 35e-6
)

// A room's load follows a rise faster than a fall, so that a room whose clients are reconnecting does not look empty.
const (
	riseTimeConstant = time.Second
	fallTimeConstant = 3 * time.Second
)

// Traffic has the cumulative counters of a room or a node.
type Traffic struct {
	PacketsIn, PacketsOut, BytesIn, BytesOut uint64
	// ShedPackets were withheld because the node was overloaded.
	ShedPackets uint64
}

// rates is the change of a Traffic per second.
type rates struct{ packetsIn, packetsOut, bytesIn, bytesOut, shedPackets float64 }

func computeRates(previous, current Traffic, elapsed time.Duration) rates {
	toRate := func(previous, current uint64) float64 { return float64(current-previous) / elapsed.Seconds() }
	return rates{
		packetsIn: toRate(previous.PacketsIn, current.PacketsIn), packetsOut: toRate(previous.PacketsOut, current.PacketsOut),
		bytesIn: toRate(previous.BytesIn, current.BytesIn), bytesOut: toRate(previous.BytesOut, current.BytesOut),
		shedPackets: toRate(previous.ShedPackets, current.ShedPackets),
	}
}

// addShedPackets returns the rates that there would be without shedding.
func (r rates) addShedPackets() rates {
	if r.packetsOut > 0 {
		r.bytesOut += r.shedPackets * r.bytesOut / r.packetsOut
	}
	r.packetsOut, r.shedPackets = r.packetsOut+r.shedPackets, 0
	return r
}

func (r rates) computeCores() float64 {
	return r.packetsIn*receivedPacketCost + r.packetsOut*sentPacketCost + (r.bytesIn+r.bytesOut)*byteCost
}

// RoomSample is the work of one room since the previous sample.
type RoomSample struct {
	Previous, Current                   Traffic
	Elapsed                             time.Duration
	ParticipantCount, SubscriptionCount int
}

// UpdateRoomLoad returns the smoothed load that follows load after sample. Shed packets count, because the room would
// send them on another node.
func UpdateRoomLoad(load int64, sample RoomSample) int64 {
	cores := computeRates(sample.Previous, sample.Current, sample.Elapsed).addShedPackets().computeCores() +
		float64(sample.ParticipantCount)*participantCost + float64(sample.SubscriptionCount)*subscriptionCost
	// Rounding away from load lets a small load reach its target.
	change := math.Round(cores*LoadPerCore) - float64(load)
	if change > 0 {
		return load + int64(math.Ceil(change*computeWeight(sample.Elapsed, riseTimeConstant)))
	}
	return load + int64(math.Floor(change*computeWeight(sample.Elapsed, fallTimeConstant)))
}

// computeWeight returns the weight of a sample that covers elapsed, in an exponential moving average.
func computeWeight(elapsed, timeConstant time.Duration) float64 {
	return -math.Expm1(-float64(elapsed) / float64(timeConstant))
}
