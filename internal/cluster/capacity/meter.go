package capacity

import (
	"math"
	"slices"
	"time"
)

const (
	// SampleInterval is the time between two samples of a node.
	SampleInterval = 500 * time.Millisecond

	// These shares of the cores, and of the link or a learned limit, are usable. The rest absorbs bursts.
	usableCPUShare = 0.85
	usableShare    = 0.9
	// The capacity is the highest that the last windowLength samples have shown, so that the handshakes of a takeover or
	// the keyframes after it do not lower it.
	windowLength = 10
	// minChangeRatio is the least relative change of the capacity. Every change is sent to all nodes.
	minChangeRatio = 0.05
	// A measurement of the processors or an overload lowers the capacity to no less than this share of the configured
	// one. A node that is late for another reason than its load would otherwise refuse rooms while it is nearly empty.
	minCapacityShare = 0.25

	// A link that the engine has confirmed as full shows the node's capacity, and so does other shedding that outlasts a burst by
	// minSheddingDuration. That holds for learnedDuration after the shedding, and then doubles in every learnedDuration.
	minSheddingDuration = 3500 * time.Millisecond
	learnedDuration     = 30 * time.Second

	// fullPacketBits and minPacketLoad describe the cheapest traffic, which bounds the load that a link can carry.
	fullPacketBits = 8 * 1200
	minPacketLoad  = sentPacketCost * LoadPerCore
	// headerBytes are those of UDP, IPv4 and Ethernet.
	headerBytes = 8 + 20 + 14
)

// Limits are a node's settings.
type Limits struct {
	// Capacity is the most load that the node takes, whatever it measures.
	Capacity int64
	// LinkPacketRate is the sum of both directions per second, and LinkBitrate applies to each direction. 0 is no limit.
	LinkPacketRate, LinkBitrate float64
}

// NodeSample is the state of a node's resources.
type NodeSample struct {
	Traffic Traffic
	// CPUTime is cumulative, for the whole process.
	CPUTime time.Duration
	// Cores is the CPU time per second that the process can get.
	Cores float64
	// IsShedding tells that the media engine withholds packets for lack of CPU time or of link capacity.
	IsShedding bool
	// IsLinkFull tells that the link is the cause of that.
	IsLinkFull bool
	// DeliveredPacketRate is the number of packets a second that reach the subscribers while the link is confirmed as full, or 0.
	DeliveredPacketRate float64
}

// Meter derives a node's capacity from its samples: the load at which its first resource is exhausted.
type Meter struct {
	limits   Limits
	previous NodeSample
	// window has the capacity that each of the last samples has shown.
	window   []float64
	capacity int64
	// admissionCapacity limits joins and new rooms. It is capacity without a limit that was learned from a full link.
	admissionCapacity int64
	// spareCores is the usable CPU time per second that the last sample left unused. It is 0 while the node sheds for lack of it.
	spareCores float64

	sheddingDuration time.Duration
	// carriedLoad is the usable part of what the node carried in its last sample with shedding, learnedAge ago. learnedLoad is
	// the highest one of that overload, because shedding outlasts its cause. Both are 0 if the node has never shed.
	carriedLoad, learnedLoad float64
	learnedAge               time.Duration
	isLearnedFromLink        bool
}

// NewMeter returns the Meter of a process whose counters are 0.
func NewMeter(limits Limits) *Meter {
	return &Meter{limits: limits, capacity: limits.Capacity, admissionCapacity: limits.Capacity, spareCores: math.Inf(1)}
}

// HasSample reports whether RecordSample has been called.
func (m *Meter) HasSample() bool { return len(m.window) > 0 }

// GetCapacity returns the load that the node can carry. It is at least 1.
func (m *Meter) GetCapacity() int64 { return m.capacity }

// IsLinkLimited reports whether the node sheds media for a full link, or has learned its capacity from that and does not shed now.
func (m *Meter) IsLinkLimited() bool {
	return m.previous.IsLinkFull || !m.previous.IsShedding && m.capacity < m.admissionCapacity
}

// IsSaturated reports whether a node with load must take no new room, even a pinned one.
func (m *Meter) IsSaturated(load int64) bool {
	return m.isExhausted(load, m.admissionCapacity) || m.spareCores == 0 && float64(load) >= minCapacityShare*float64(m.limits.Capacity)
}

// isExhausted reports whether load reaches capacity, if the node's resources limit that, and not Limits.Capacity.
func (m *Meter) isExhausted(load, capacity int64) bool {
	return capacity < m.limits.Capacity && load >= capacity
}

// GetJoinLimit returns the rate and the burst of joins that a node with load can serve beside its running rooms.
func (m *Meter) GetJoinLimit(load int64) JoinLimit {
	spareCores := m.spareCores
	if m.admissionCapacity < m.limits.Capacity {
		spareCores = min(spareCores, float64(m.admissionCapacity-load)/LoadPerCore)
	}
	rate := spareCores / joinCost
	if float64(load) < minCapacityShare*float64(m.limits.Capacity) {
		return JoinLimit{Rate: max(rate, lightLoadJoinRate), Burst: maxJoinBurst}
	}
	return JoinLimit{Rate: max(rate, saturatedJoinRatePerCore*m.previous.Cores, 1), Burst: int(min(max(rate, minJoinBurst), maxJoinBurst))}
}

// GetExcessLoad returns the part of load that the node's resources do not carry.
func (m *Meter) GetExcessLoad(load int64) int64 {
	switch {
	case m.sheddingDuration >= minSheddingDuration:
		return max(load-min(int64(m.carriedLoad), m.capacity), 0)
	case m.isExhausted(load, m.capacity):
		return load - m.capacity
	default:
		return 0
	}
}

// RecordSample takes the sample that follows the previous one after elapsed, and the load of the node's rooms.
func (m *Meter) RecordSample(sample NodeSample, elapsed time.Duration, load int64) {
	traffic := computeRates(m.previous.Traffic, sample.Traffic, elapsed)
	spareCores := usableCPUShare*sample.Cores - float64(sample.CPUTime-m.previous.CPUTime)/float64(elapsed)
	if m.previous, m.spareCores = sample, max(spareCores, 0); sample.IsShedding && !sample.IsLinkFull {
		m.spareCores = 0
	}
	m.learnFromShedding(sample, traffic, elapsed, float64(load))

	maxCapacity := float64(m.limits.Capacity)
	minCapacity := minCapacityShare * maxCapacity
	shown := min(max(float64(load)+spareCores*LoadPerCore, minCapacity), m.computeLinkCapacity(traffic.addShedPackets(), float64(load)))
	m.window = append(m.window[max(len(m.window)+1-windowLength, 0):], shown)
	measuredCapacity := min(maxCapacity, slices.Max(m.window))
	capacity := measuredCapacity
	if m.learnedLoad > 0 {
		capacity = min(capacity, max(m.learnedLoad, minCapacity)*math.Exp2(max(float64(m.learnedAge)/float64(learnedDuration)-1, 0)))
	}
	if capacity == maxCapacity || math.Abs(capacity-float64(m.capacity)) >= minChangeRatio*float64(m.capacity) {
		m.capacity = max(int64(capacity), 1)
	}
	if m.admissionCapacity = m.capacity; m.isLearnedFromLink && capacity < measuredCapacity {
		m.admissionCapacity = int64(measuredCapacity)
	}
}

func (m *Meter) learnFromShedding(sample NodeSample, traffic rates, elapsed time.Duration, load float64) {
	m.learnedAge += elapsed
	if m.sheddingDuration += elapsed; !sample.IsShedding {
		m.sheddingDuration = 0
	} else if sample.DeliveredPacketRate > 0 {
		m.sheddingDuration = max(m.sheddingDuration, minSheddingDuration)
	}
	if m.learnedLoad > 0 && !sample.IsShedding && traffic.shedPackets == 0 {
		// The node carries load, so its limit was higher than it seemed, or has risen.
		m.learnedLoad = max(m.learnedLoad, load/usableShare)
	}
	if m.sheddingDuration < minSheddingDuration || traffic.packetsOut == 0 {
		return
	}
	// Shedding saves only the cost of sending, but a room that leaves a full link takes all of its packets along.
	demand := traffic.addShedPackets()
	carriedLoad := load - (demand.computeCores()-traffic.computeCores())*LoadPerCore
	if sample.DeliveredPacketRate > 0 {
		carriedLoad = load * sample.DeliveredPacketRate / demand.packetsOut
	}
	if m.carriedLoad = max(usableShare*carriedLoad, 1); m.learnedAge > elapsed || m.carriedLoad > m.learnedLoad {
		m.learnedLoad = m.carriedLoad
	}
	m.learnedAge, m.isLearnedFromLink = 0, sample.IsLinkFull
}

// computeLinkCapacity returns the load at which traffic like demand reaches one of the configured limits of the link.
func (m *Meter) computeLinkCapacity(demand rates, load float64) float64 {
	// A node without rooms still has the traffic of its standbys, so load/rate can be far too low.
	extrapolate := func(rate, limit, minUnitLoad float64) float64 {
		if limit == 0 {
			return math.Inf(1)
		}
		return load + (usableShare*limit-rate)*max(load/max(rate, 1), minUnitLoad)
	}
	bitrate := 8 * max(demand.bytesOut+headerBytes*demand.packetsOut, demand.bytesIn+headerBytes*demand.packetsIn)
	return min(
		extrapolate(demand.packetsIn+demand.packetsOut, m.limits.LinkPacketRate, minPacketLoad),
		extrapolate(bitrate, m.limits.LinkBitrate, minPacketLoad/fullPacketBits),
	)
}
