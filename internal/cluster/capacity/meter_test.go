package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
)

const maxCapacity = 24_000

// node has the rates of a node, per second.
type node struct {
	*capacity.Meter
	sample                                       capacity.NodeSample
	load                                         int64
	usedCores                                    float64
	packetsIn, packetsOut, shedPackets, bytesOut uint64
}

// newNode returns a node of the peak, at a third of its capacity.
func newNode(limits capacity.Limits) *node {
	limits.Capacity = maxCapacity
	return &node{
		Meter: capacity.NewMeter(limits), sample: capacity.NodeSample{Cores: 8},
		load: 8000, usedCores: 1.8, packetsIn: 20_000, packetsOut: 100_000, bytesOut: 50e6,
	}
}

func (n *node) advanceTime(duration time.Duration) {
	const samplesPerSecond = uint64(time.Second / capacity.SampleInterval)
	for range duration / capacity.SampleInterval {
		traffic := &n.sample.Traffic
		traffic.PacketsIn += n.packetsIn / samplesPerSecond
		traffic.PacketsOut += n.packetsOut / samplesPerSecond
		traffic.ShedPackets += n.shedPackets / samplesPerSecond
		traffic.BytesOut += n.bytesOut / samplesPerSecond
		n.sample.CPUTime += time.Duration(n.usedCores * float64(capacity.SampleInterval))
		n.RecordSample(n.sample, capacity.SampleInterval, n.load)
	}
}

func TestCapacityFollowsTheCoresThatTheNodeGets(t *testing.T) {
	n := newNode(capacity.Limits{})
	n.advanceTime(10 * time.Second)
	require.EqualValues(t, maxCapacity, n.GetCapacity())

	n.sample.Cores = 4
	n.advanceTime(5 * time.Second)
	require.InEpsilon(t, 8000+(0.85*4-1.8)*capacity.LoadPerCore, n.GetCapacity(), 0.01)
	require.Zero(t, n.GetExcessLoad(n.load))

	n.sample.Cores = 1.9
	n.advanceTime(5 * time.Second)
	require.True(t, n.IsSaturated(n.load))
	require.InEpsilon(t, (1.8-0.85*1.9)*capacity.LoadPerCore, n.GetExcessLoad(n.load), 0.01)

	n.sample.Cores = 8
	n.advanceTime(capacity.SampleInterval)
	require.EqualValues(t, maxCapacity, n.GetCapacity())
	require.False(t, n.IsSaturated(2*maxCapacity))
}

func TestBurstOfHandshakesSlowsJoinsButKeepsTheCapacity(t *testing.T) {
	n := newNode(capacity.Limits{})
	n.advanceTime(time.Second)
	n.usedCores = 8
	n.advanceTime(4 * time.Second)
	require.Equal(t, capacity.JoinLimit{Rate: 8, Burst: 10}, n.GetJoinLimit(n.load))
	require.EqualValues(t, maxCapacity, n.GetCapacity())
}

func TestConfiguredLinkLimitsTheCapacity(t *testing.T) {
	byPackets, byBits := newNode(capacity.Limits{LinkPacketRate: 200_000}), newNode(capacity.Limits{LinkBitrate: 1e9})
	byPackets.advanceTime(time.Second)
	byBits.advanceTime(time.Second)
	require.InEpsilon(t, 8000*0.9*200_000/120_000, byPackets.GetCapacity(), 0.01)
	require.InEpsilon(t, 8000*0.9*1e9/(8*(50e6+42*100_000)), byBits.GetCapacity(), 0.01)
}

func TestNodeWithOnlyStandbysHasCapacityOnItsLink(t *testing.T) {
	n := newNode(capacity.Limits{LinkPacketRate: 200_000})
	n.load, n.packetsOut = 0, 2000
	n.advanceTime(time.Second)
	require.Greater(t, n.GetCapacity(), int64(3000))
}

func TestSheddingShowsTheCapacityForAWhile(t *testing.T) {
	n := newNode(capacity.Limits{})
	n.load, n.packetsOut, n.shedPackets = 16_000, 160_000, 40_000
	n.sample.IsShedding, n.sample.DeliveredPacketRate = true, 150_000
	const expected = 0.9 * 16_000 * 150_000 / 200_000
	n.advanceTime(capacity.SampleInterval)
	require.InEpsilon(t, expected, n.GetCapacity(), 0.01)
	require.InEpsilon(t, 16_000-expected, n.GetExcessLoad(n.load), 0.01)

	n.load, n.shedPackets, n.sample.IsShedding = 9000, 0, false
	n.advanceTime(30 * time.Second)
	require.InEpsilon(t, expected, n.GetCapacity(), 0.01)
	n.advanceTime(40 * time.Second)
	require.EqualValues(t, maxCapacity, n.GetCapacity())
}

func TestNearlyEmptyNodeThatShedsKeepsAQuarterOfItsCapacity(t *testing.T) {
	n := newNode(capacity.Limits{})
	n.load, n.packetsOut, n.shedPackets, n.sample.IsShedding = 100, 500, 500, true
	n.advanceTime(10 * time.Second)
	require.EqualValues(t, maxCapacity/4, n.GetCapacity())
	require.Positive(t, n.GetExcessLoad(n.load))
	require.Equal(t, capacity.JoinLimit{Rate: 50, Burst: 100}, n.GetJoinLimit(n.load))
}

func TestJoinsSlowDownAsTheLinkFills(t *testing.T) {
	n := newNode(capacity.Limits{LinkPacketRate: 200_000})
	n.advanceTime(time.Second)
	require.InDelta(t, 111, n.GetJoinLimit(n.load).Rate, 2)
	require.InDelta(t, 8, n.GetJoinLimit(n.GetCapacity()).Rate, 0)
}

func TestSheddingForCPUTimeSavesOnlyTheCostOfSending(t *testing.T) {
	n := newNode(capacity.Limits{})
	n.load, n.packetsOut, n.shedPackets, n.bytesOut, n.sample.IsShedding = 16_000, 100_000, 200_000, 0, true
	n.advanceTime(3 * time.Second)
	require.EqualValues(t, maxCapacity, n.GetCapacity())
	require.Zero(t, n.GetExcessLoad(n.load))
	n.advanceTime(time.Second)
	const expected = 0.9 * (16_000 - 1.1*capacity.LoadPerCore)
	require.InEpsilon(t, expected, n.GetCapacity(), 0.01)

	n.load, n.shedPackets = 7000, 20_000
	n.advanceTime(2 * time.Second)
	require.InEpsilon(t, expected, n.GetCapacity(), 0.01, "the shedding outlasts the overload")
	n.sample.IsShedding = false
	n.advanceTime(time.Second)
	n.load, n.sample.IsShedding = 8000, true
	n.advanceTime(4 * time.Second)
	require.Less(t, n.GetCapacity(), int64(7000), "a later overload replaces it")
}

func measureRoom(load int64, duration time.Duration, sample capacity.RoomSample) int64 {
	sample.Elapsed = time.Second
	for range duration / time.Second {
		load = capacity.UpdateRoomLoad(load, sample)
	}
	return load
}

func TestRoomLoadCountsShedPacketsAndOutlastsAShortGap(t *testing.T) {
	served := capacity.RoomSample{Current: capacity.Traffic{PacketsIn: 500, PacketsOut: 10_000, BytesOut: 8e6}}
	shed := capacity.RoomSample{Current: capacity.Traffic{PacketsIn: 500, PacketsOut: 2500, BytesOut: 2e6, ShedPackets: 7500}}
	load := measureRoom(0, time.Minute, served)
	require.Equal(t, load, measureRoom(0, time.Minute, shed))
	require.Greater(t, measureRoom(0, 3*time.Second, served), load*9/10)
	require.Greater(t, measureRoom(load, time.Second, capacity.RoomSample{}), load*2/3)
	require.Zero(t, measureRoom(load, time.Minute, capacity.RoomSample{}))
}

func TestRoomsThatLeaveAFullLinkDoNotLowerItsCapacity(t *testing.T) {
	n := newNode(capacity.Limits{})
	n.load, n.packetsOut, n.shedPackets = 16_000, 150_000, 50_000
	n.sample.IsShedding, n.sample.DeliveredPacketRate = true, 150_000
	n.advanceTime(4 * time.Second)
	learned := n.GetCapacity()

	n.load, n.packetsOut, n.shedPackets = 10_000, 100_000, 25_000
	n.advanceTime(3 * time.Second)
	require.Equal(t, learned, n.GetCapacity())
	require.Zero(t, n.GetExcessLoad(n.load))
}

func TestLoadThatTheNodeCarriesDisprovesALearnedCapacity(t *testing.T) {
	n := newNode(capacity.Limits{})
	n.packetsOut, n.shedPackets, n.sample.IsShedding, n.sample.DeliveredPacketRate = 50_000, 50_000, true, 50_000
	n.advanceTime(time.Second)
	require.True(t, n.IsSaturated(n.load))

	n.packetsOut, n.shedPackets, n.sample.IsShedding = 100_000, 0, false
	n.advanceTime(capacity.SampleInterval)
	require.False(t, n.IsSaturated(n.load))
	require.Zero(t, n.GetExcessLoad(n.load))
	require.Greater(t, n.GetJoinLimit(n.load).Rate, 20.0)
}
