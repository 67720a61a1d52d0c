package rtpstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const testRoundTripTime = 20 * time.Millisecond

// arrival is a packet, or a call of RequestKeyframe if isRequest is set.
type arrival struct {
	index                 uint64
	isKeyframe, isRequest bool
}

// simulateFeedback returns the feedback that arrivals, which are keyed by millisecond, cause in duration.
func simulateFeedback(receiver Receiver, arrivals map[int]arrival, duration time.Duration) (feedback []string) {
	for milliseconds := range int(duration.Milliseconds()) {
		now := addMilliseconds(milliseconds)
		if a, exists := arrivals[milliseconds]; a.isRequest {
			receiver.RequestKeyframe()
		} else if exists {
			receiver.Receive(now, Packet{Index: a.index, RandomAccess: a.isKeyframe, Marker: true})
		}
		if !receiver.NeedsFeedback() {
			continue
		}
		for _, packet := range receiver.AppendFeedback(nil, now, testRoundTripTime, 1) {
			if nack, ok := packet.(*rtcp.TransportLayerNack); ok {
				feedback = append(feedback, fmt.Sprint(milliseconds, " NACK ", nack.Nacks[0].PacketList()))
			} else {
				feedback = append(feedback, fmt.Sprint(milliseconds, " PLI"))
			}
		}
	}
	return feedback
}

func TestReceiverFeedback(t *testing.T) {
	keyframe := func(index uint64) arrival { return arrival{index: index, isKeyframe: true} }
	request := arrival{isRequest: true}
	for name, test := range map[string]struct {
		arrivals map[int]arrival
		expected []string
	}{
		"reordering":                      {map[int]arrival{0: keyframe(0), 301: {index: 2}, 306: {index: 1}}, nil},
		"random first index":              {map[int]arrival{0: keyframe(20_000)}, nil},
		"repaired loss":                   {map[int]arrival{0: keyframe(0), 310: {index: 3}, 340: {index: 1}, 390: {index: 2}}, []string{"320 NACK [1 2]", "370 NACK [2]"}},
		"loss in a keyframe":              {map[int]arrival{0: keyframe(0), 300: keyframe(1), 310: {index: 3}, 390: {index: 2}}, []string{"310 NACK [2]", "315 NACK [2]", "360 NACK [2]", "365 NACK [2]"}},
		"overflow in a keyframe":          {map[int]arrival{0: keyframe(0), 10: {index: 6}, 20: {index: 500}, 21: keyframe(501)}, []string{"10 NACK [1 2 3 4 5]", "20 PLI"}},
		"lost first packet":               {map[int]arrival{0: {index: 1}, 30: keyframe(0)}, []string{"0 NACK [0]", "5 NACK [0]"}},
		"start without a keyframe":        {map[int]arrival{0: {index: 1}, 30: {index: 0}, 130: keyframe(2)}, []string{"0 NACK [0]", "5 NACK [0]", "120 PLI"}},
		"lost first PLI":                  {map[int]arrival{0: {index: 900}, 200: keyframe(901)}, []string{"0 PLI", "120 PLI"}},
		"outage":                          {map[int]arrival{0: keyframe(0), 500: {index: 20}, 510: keyframe(5), 650: keyframe(21)}, []string{"500 PLI", "620 PLI"}},
		"large gap":                       {map[int]arrival{0: keyframe(0), 10: {index: 500}, 50: keyframe(501)}, []string{"10 PLI"}},
		"loss after idling":               {map[int]arrival{0: keyframe(0), 900: {index: 2}, 930: {index: 1}}, []string{"910 NACK [1]"}},
		"merged requests":                 {map[int]arrival{0: keyframe(0), 1: request, 10: request, 30: keyframe(1), 35: request, 40: request, 96: keyframe(2)}, []string{"1 PLI", "51 PLI"}},
		"request before the first packet": {map[int]arrival{0: request, 30: keyframe(0)}, nil},
		"silent new stream":               {map[int]arrival{0: request, 130: keyframe(0)}, []string{"120 PLI"}},
		"unrepairable loss": {map[int]arrival{0: keyframe(0), 310: {index: 2}, 650: keyframe(3)}, []string{
			"320 NACK [1]", "370 NACK [1]", "420 NACK [1]", "470 NACK [1]", "520 NACK [1]", "570 NACK [1]", "620 PLI",
		}},
		"unrepairable loss before a keyframe": {map[int]arrival{0: keyframe(0), 310: keyframe(2)}, []string{
			"320 NACK [1]", "370 NACK [1]", "420 NACK [1]", "470 NACK [1]", "520 NACK [1]", "570 NACK [1]",
		}},
	} {
		require.Equal(t, test.expected, simulateFeedback(NewReceiver(videoStream), test.arrivals, 2*time.Second), name)
	}
}

func TestUnansweredKeyframeRequestSlowsDown(t *testing.T) {
	arrivals := map[int]arrival{0: {isRequest: true}}
	feedback := simulateFeedback(NewReceiver(videoStream), arrivals, 3*time.Second)
	require.Equal(t, []string{"840 PLI", "1840 PLI", "2840 PLI"}, feedback[fastKeyframeAttempts-2:])
	require.Empty(t, simulateFeedback(NewReceiver(audioStream), arrivals, time.Second))
}

func TestReportsCarryLossClocksAndRoundTrip(t *testing.T) {
	sender, receiver := new(SenderRegistry).OpenSender(audioStream), NewReceiver(audioStream)
	for i := range 4 {
		packet, _ := sender.Rewrite(addMilliseconds(20*i), Packet{Index: uint64(i), Timestamp: uint32(960 * i), RandomAccess: true, Payload: []byte("ab")})
		if i != 1 {
			receiver.Receive(addMilliseconds(20*i+max(i-2, 0)*10), packet)
		}
	}
	sender.Restart(0)
	sender.Rewrite(addMilliseconds(1000), Packet{Timestamp: 5, RandomAccess: true})
	require.Nil(t, sender.BuildReport(addMilliseconds(1500), ClockReference{}))
	clock := NewClockReference(addMilliseconds(1000), 5)
	report := sender.BuildReport(addMilliseconds(1500), clock)
	expectedTime := uint64(startTime.Unix()+1+ntpEpochOffset)<<32 | 1<<31
	require.Equal(t, &rtcp.SenderReport{SSRC: 8, NTPTime: expectedTime, RTPTime: 72_000, PacketCount: 5, OctetCount: 8}, report)
	require.Nil(t, sender.BuildReport(addMilliseconds(1500), clock))

	receiver.ReceiveSenderReport(addMilliseconds(1540), report)
	reports := receiver.AppendReport(nil, addMilliseconds(1790))
	require.Equal(t, []rtcp.ReceptionReport{{
		SSRC: 8, FractionLost: 64, TotalLost: 1, LastSequenceNumber: 3, Jitter: 480 / jitterGainDivisor,
		LastSenderReport: uint32(expectedTime >> 16), Delay: 1 << 14,
	}}, reports)
	require.Empty(t, receiver.AppendReport(nil, addMilliseconds(1800)))
	roundTripTime, ok := sender.MeasureRoundTrip(addMilliseconds(1830), reports[0])
	require.True(t, ok)
	require.Equal(t, 80*time.Millisecond, roundTripTime)
}

func TestReplayWindowMatchesSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window ReplayWindow
		accepted := map[uint64]bool{}
		steps := []int{0, 1, 63, -1, -2, -64, -replayWindowSize, -replayWindowSize - 1, replayWindowSize - 1, replayWindowSize, 32_000}
		for _, step := range rapid.SliceOfN(rapid.SampledFrom(steps), 30, 100).Draw(t, "steps") {
			index := uint64(max(int(window.NextIndex())+step, 0))
			require.Equal(t, index, window.EstimateIndex(uint16(index)))
			expected := !accepted[index] && index+replayWindowSize >= window.NextIndex()
			require.Equal(t, expected, window.Accept(index))
			accepted[index] = true
		}
	})
}

func TestSuspendedKeyframeRequestContinuesWithTheNextPacket(t *testing.T) {
	receiver := NewReceiver(videoStream)
	receiver.Receive(startTime, Packet{RandomAccess: true})
	receiver.RequestKeyframe()
	receiver.SuspendRequestIfIdle(startTime.Add(IdleTimeout - 1))
	require.True(t, receiver.NeedsFeedback())
	receiver.SuspendRequestIfIdle(startTime.Add(IdleTimeout))
	require.False(t, receiver.NeedsFeedback())
	receiver.Receive(startTime.Add(time.Hour), Packet{Index: 1})
	require.Len(t, receiver.AppendFeedback(nil, startTime.Add(time.Hour), testRoundTripTime, 1), 1)
}

func TestLostStartOfAnExpectedKeyframeIsRequestedDespiteARandomFirstIndex(t *testing.T) {
	receiver := NewReceiver(videoStream)
	receiver.ExpectKeyframe(startTime)
	arrivals := map[int]arrival{50: {index: 901}, 80: {index: 900, isKeyframe: true}}
	feedback := simulateFeedback(receiver, arrivals, 2*time.Second)
	require.Equal(t, []string{"50 NACK [898 899 900]", "55 NACK [898 899 900]"}, feedback[:2])
	require.Equal(t, "305 NACK [898 899]", feedback[len(feedback)-1], "packets that never existed cause no keyframe request")
}

func TestOverflowedKeyframeIsRepairedAsLongAsRetransmissionsArrive(t *testing.T) {
	const lastIndex, packetInterval = 260, 10
	receiver := NewReceiver(videoStream)
	receiver.Receive(addMilliseconds(0), Packet{RandomAccess: true})
	receiver.Receive(addMilliseconds(500), Packet{Index: lastIndex, Marker: true})
	for index := 1; index < lastIndex; index++ {
		now := addMilliseconds(500 + packetInterval*index)
		for _, packet := range receiver.AppendFeedback(nil, now, testRoundTripTime, 1) {
			require.IsType(t, &rtcp.TransportLayerNack{}, packet)
		}
		require.True(t, receiver.IsRepairing())
		receiver.Receive(now, Packet{Index: uint64(index)})
	}
	require.False(t, receiver.NeedsFeedback())
}

func TestOutageThatEndsInsideAFrameRepairsOnlyItsLastPackets(t *testing.T) {
	for name, test := range map[string]struct {
		payload  []byte
		expected []uint16
	}{
		"inside a frame":     {payload: []byte{0x00, 0xff}, expected: []uint16{18, 19}},
		"at a frame's start": {payload: []byte{0x10, 0x01}},
	} {
		receiver, now := NewReceiver(table.Stream{Codec: codec.VP8}), time.Now()
		receiver.Receive(now, Packet{RandomAccess: true, Marker: true})
		receiver.Receive(now.Add(minOutageDuration), Packet{Index: 20, Timestamp: 36_000, Info: codec.VP8.ParsePayload(test.payload)})
		require.Equal(t, test.expected, receiver.pollMissing(now.Add(minOutageDuration+FeedbackInterval), 0), name)
		require.True(t, receiver.keyframes.isPending, name)
	}
}
