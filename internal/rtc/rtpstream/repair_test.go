package rtpstream

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/assert"
)

const repairPacketCount = 10_000

// legConditions applies to both legs. reportedRoundTrip is what the receivers believe.
type legConditions struct {
	lossRate                     float64
	roundTrip, reportedRoundTrip time.Duration
}

// repairNetwork is a seeded lossy network on a virtual clock.
type repairNetwork struct {
	legConditions
	now        time.Time
	random     *rand.Rand
	deliveries map[time.Time][]func()
}

func (n *repairNetwork) sendDatagram(deliver func()) {
	if arrivalTime := n.now.Add(n.roundTrip / 2); n.random.Float64() >= n.lossRate {
		n.deliveries[arrivalTime] = append(n.deliveries[arrivalTime], deliver)
	}
}

// repairLeg connects a Sender to a Receiver.
type repairLeg struct {
	*repairNetwork
	sender   Sender
	cache    Cache
	budget   RetransmissionBudget
	window   ReplayWindow
	receiver Receiver
	onPacket func(Packet)

	duplicateCount int
}

func (l *repairLeg) forwardPacket(source Packet) {
	l.cache.Add(l.now, source)
	if packet, ok := l.sender.Rewrite(l.now, source); ok {
		l.sendPacket(packet)
	}
}

func (l *repairLeg) sendPacket(packet Packet) {
	l.sendDatagram(func() {
		if l.window.Accept(packet.Index) {
			l.receiver.Receive(l.now, packet)
			l.onPacket(packet)
		} else {
			l.duplicateCount++
		}
	})
}

func (l *repairLeg) sendFeedback() {
	for _, feedback := range l.receiver.AppendFeedback(nil, l.now, l.reportedRoundTrip, 1) {
		l.sendDatagram(func() { l.serveNACK(feedback.(*rtcp.TransportLayerNack)) })
	}
}

func (l *repairLeg) serveNACK(nack *rtcp.TransportLayerNack) {
	for _, pair := range nack.Nacks {
		for sequenceNumber := range pair.Range {
			if packet, ok := l.sender.Retransmit(l.now, sequenceNumber, &l.cache, &l.budget); ok {
				l.sendPacket(packet)
			}
		}
	}
}

// simulateRepair sends 50 packets a second over an uplink and a downlink, and returns how many
// of the first repairPacketCount never arrive, and how many copies the downlink delivers needlessly.
func simulateRepair(conditions legConditions) (missingCount, duplicateCount int) {
	network := &repairNetwork{conditions, startTime, rand.New(rand.NewPCG(1, 2)), map[time.Time][]func(){}}
	missingCount = repairPacketCount
	downlink := &repairLeg{repairNetwork: network, onPacket: func(packet Packet) {
		if packet.Timestamp < repairPacketCount {
			missingCount--
		}
	}}
	downlink.budget.RecordRoundTrip(conditions.reportedRoundTrip)
	uplink := &repairLeg{repairNetwork: network, onPacket: downlink.forwardPacket}
	for tick := range uint32(2*repairPacketCount + 1000) {
		for _, deliver := range network.deliveries[network.now] {
			deliver()
		}
		if tick%2 == 0 {
			uplink.forwardPacket(Packet{Index: uint64(tick / 2), Timestamp: tick / 2, RandomAccess: true})
		}
		uplink.sendFeedback()
		downlink.sendFeedback()
		network.now = network.now.Add(FeedbackInterval)
	}
	return missingCount, downlink.duplicateCount
}

func TestRandomLossOnBothLegsIsRepaired(t *testing.T) {
	const normal, overloaded, stalled = 60 * time.Millisecond, 1200 * time.Millisecond, 2400 * time.Millisecond
	for _, test := range []struct {
		conditions      legConditions
		maxMissingCount int
	}{
		{legConditions{0.01, normal, normal}, 0},
		{legConditions{0.05, normal, normal}, 0},
		{legConditions{0.01, normal, stalled}, 0},
		{legConditions{0.05, normal, stalled}, 0},
		{legConditions{0.01, overloaded, normal}, 0},
		{legConditions{0.01, overloaded, overloaded}, 0},
		{legConditions{0.05, overloaded, overloaded}, 0},
		{legConditions{0.01, 2 * time.Second, stalled}, 10},
	} {
		missingCount, _ := simulateRepair(test.conditions)
		t.Logf("%+v: %d packets missing", test.conditions, missingCount)
		assert.LessOrEqual(t, missingCount, test.maxMissingCount, "%+v", test.conditions)
	}
}

func TestNACKThatCrossesARepairedPacketCausesNoDuplicate(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond, 240 * time.Millisecond} {
		missingCount, duplicateCount := simulateRepair(legConditions{0.05, roundTrip, roundTrip})
		assert.Zero(t, missingCount, "missing at RTT %s", roundTrip)
		assert.Zero(t, duplicateCount, "duplicates at RTT %s", roundTrip)
	}
}

func TestOnlyALatePacketIsWithheldAndOnlyForTheLowestRoundTrip(t *testing.T) {
	var leg repairLeg
	for _, index := range []uint64{0, 2, 1} {
		packet := Packet{Index: index, RandomAccess: true}
		leg.cache.Add(startTime, packet)
		leg.sender.Rewrite(startTime, packet)
	}
	isRetransmitted := func(sequenceNumber uint16, age time.Duration) bool {
		_, ok := leg.sender.Retransmit(startTime.Add(age), sequenceNumber, &leg.cache, &leg.budget)
		return ok
	}
	leg.budget.RecordRoundTrip(time.Minute)
	assert.True(t, isRetransmitted(1, maxNACKInterval))
	leg.budget.RecordRoundTrip(testRoundTripTime)
	leg.budget.RecordRoundTrip(time.Minute)
	assert.True(t, isRetransmitted(2, 0))
	assert.False(t, isRetransmitted(1, testRoundTripTime-1))
	assert.True(t, isRetransmitted(1, testRoundTripTime))
	leg.budget.ResetRoundTrip()
	assert.True(t, isRetransmitted(1, 0))
}

func TestLossDetectedBeforeStallIsRequestedAfterIt(t *testing.T) {
	receiver := NewReceiver(audioStream)
	receiver.Receive(startTime, Packet{Index: 1, RandomAccess: true})
	expected := []rtcp.Packet{&rtcp.TransportLayerNack{SenderSSRC: 1, MediaSSRC: audioStream.SSRC, Nacks: []rtcp.NackPair{{PacketID: 0}}}}
	assert.Equal(t, expected, receiver.AppendFeedback(nil, addMilliseconds(2000), testRoundTripTime, 1))
}
