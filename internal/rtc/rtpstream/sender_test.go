package rtpstream

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const videoClockRate = 90_000

var (
	startTime   = time.Unix(1_800_000_000, 0)
	videoStream = table.Stream{TrackID: "camera", Codec: codec.VP8, SSRC: 7, PayloadType: 96}
	audioStream = table.Stream{TrackID: "microphone", SSRC: 8, PayloadType: 111}
)

func addMilliseconds(milliseconds int) time.Time {
	return startTime.Add(time.Duration(milliseconds) * time.Millisecond)
}

// rewriteIndex returns the output index of a random access packet.
func rewriteIndex(t *testing.T, sender *Sender, sourceIndex uint64) uint64 {
	t.Helper()
	packet, ok := sender.Rewrite(startTime, Packet{Index: sourceIndex, RandomAccess: true})
	require.True(t, ok)
	return packet.Index
}

func TestSenderStartsOnKeyframeAndPreservesLossAndReordering(t *testing.T) {
	sender := new(SenderRegistry).OpenSender(videoStream)
	_, ok := sender.Rewrite(startTime, Packet{Index: 69_999})
	require.False(t, ok)
	for _, offset := range []uint64{0, 1, 4, 2} {
		require.Equal(t, offset, rewriteIndex(t, sender, 70_000+offset))
	}
	_, ok = sender.Rewrite(startTime, Packet{Index: 69_998, RandomAccess: true})
	require.False(t, ok, "the packet precedes the segment")
}

func TestSenderContinuesAcrossRestart(t *testing.T) {
	sender := new(SenderRegistry).OpenSender(videoStream)
	sender.Rewrite(startTime, Packet{Index: 500, Timestamp: 1000, RandomAccess: true})
	sender.Restart(20)
	_, ok := sender.Rewrite(startTime, Packet{Index: 19, RandomAccess: true})
	require.False(t, ok, "the packet precedes minSourceIndex")
	packet, _ := sender.Rewrite(addMilliseconds(2000), Packet{Index: 25, Timestamp: 4_000_000_000, RandomAccess: true})
	require.Equal(t, Packet{Index: 1, Timestamp: 1000 + 2*videoClockRate, RandomAccess: true, Protection: ProtectedFirst}, packet)
}

func TestSenderBoundsGapsOfJumpingSource(t *testing.T) {
	const packetCount = 1500
	for _, jump := range []uint64{30, 250, 30_000, 1 << 40} {
		sender := new(SenderRegistry).OpenSender(audioStream)
		for i := range packetCount {
			_, ok := sender.Rewrite(addMilliseconds(20*i), Packet{Index: uint64(i) * jump, RandomAccess: true})
			require.True(t, ok)
		}
		require.Less(t, sender.nextIndex, uint64(packetCount+6300), "30 s with a jump of %d", jump)
	}
}

func TestSenderNeverReusesIndex(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			registry SenderRegistry
			window   ReplayWindow
			cache    Cache
			budget   RetransmissionBudget
		)
		now, sender, sent, payloadCount := startTime, registry.OpenSender(videoStream), map[uint64]Packet{}, 0
		recordOutput := func(packet Packet, ok bool) {
			packet.Protection = Unprotected // It is not part of the datagram.
			if earlier, exists := sent[packet.Index]; ok && exists {
				require.Equal(t, earlier, packet)
			} else if ok {
				packet.Payload = bytes.Clone(packet.Payload)
				sent[packet.Index] = packet
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"receive": func(t *rapid.T) {
				for _, step := range rapid.SliceOf(rapid.SampledFrom([]int{0, 0, 0, 1, 3, -2, -4, 200, 30_000, -30_000})).Draw(t, "steps") {
					payloadCount++
					source := Packet{
						Index: window.EstimateIndex(uint16(int(window.NextIndex()) + step)), Timestamp: uint32(payloadCount),
						RandomAccess: rapid.Bool().Draw(t, "keyframe"), Payload: fmt.Append(nil, payloadCount),
					}
					if window.Accept(source.Index) {
						cache.Add(now, source)
						recordOutput(sender.Rewrite(now, source))
					}
				}
			},
			"retransmit": func(t *rapid.T) {
				recordOutput(sender.Retransmit(now, uint16(int(sender.nextIndex)-rapid.IntRange(-2, 8).Draw(t, "distance")), &cache, &budget))
			},
			"unmute":        func(*rapid.T) { sender.Restart(window.NextIndex()) },
			"change source": func(*rapid.T) { window, cache = ReplayWindow{}, Cache{}; sender.Restart(0) },
			"advance time": func(t *rapid.T) {
				now = now.Add(time.Duration(rapid.IntRange(1, 900).Draw(t, "ms")) * time.Millisecond)
			},
			"reopen": func(t *rapid.T) {
				registry.CloseSender(sender)
				cycleStreams(&registry, rapid.SampledFrom([]int{0, closedSenderCount + 1}).Draw(t, "other streams"))
				sender = registry.OpenSender(videoStream)
			},
		})
	})
}

func cycleStreams(registry *SenderRegistry, streamCount int) {
	for i := range streamCount {
		registry.CloseSender(registry.OpenSender(table.Stream{SSRC: 1000 + uint32(i)}))
	}
}

func TestRegistryIsBoundedAndRemembersLongStreams(t *testing.T) {
	var registry SenderRegistry
	sender := registry.OpenSender(audioStream)
	for index := range uint64(70_000) {
		sender.Rewrite(startTime, Packet{Index: index, RandomAccess: true})
	}
	registry.CloseSender(sender)
	cycleStreams(&registry, 1000)
	require.Len(t, registry.closed, closedSenderCount)
	require.EqualValues(t, 70_000, rewriteIndex(t, registry.OpenSender(audioStream), 5))
	require.Zero(t, rewriteIndex(t, registry.OpenSender(videoStream), 5))
}

func TestRetransmissionIsIdenticalAndLimited(t *testing.T) {
	var (
		cache  Cache
		budget RetransmissionBudget
	)
	sender := new(SenderRegistry).OpenSender(videoStream)
	source := Packet{Index: 300, Timestamp: 9, Marker: true, RandomAccess: true, Payload: []byte("frame")}
	cache.Add(startTime, source)
	original, _ := sender.Rewrite(startTime, source)
	original.Protection = Unprotected
	for range retransmissionLimit.burst {
		packet, _ := sender.Retransmit(startTime, 0, &cache, &budget)
		require.Equal(t, original, packet)
	}
	_, ok := sender.Retransmit(startTime, 0, &cache, &budget)
	require.False(t, ok, "the budget is exhausted")
	_, ok = sender.Retransmit(startTime.Add(retransmissionLimit.interval), 0, &cache, &budget)
	require.True(t, ok)
	_, ok = sender.Retransmit(startTime.Add(MaxRepairAge), 0, &cache, &budget)
	require.True(t, ok, "the packet is the newest")
	cache.Add(startTime, Packet{Index: 301})
	_, ok = sender.Retransmit(startTime.Add(MaxRepairAge), 0, &cache, &budget)
	require.False(t, ok, "the packet is too old")
}

func TestKeyframeRequestsOfOneSubscriberAreLimited(t *testing.T) {
	budget, allowedCount := KeyframeBudget{}, 0
	for milliseconds := range 2001 {
		if budget.AllowRequest(addMilliseconds(milliseconds)) {
			allowedCount++
		}
	}
	require.Equal(t, 3+4, allowedCount)
}

func TestCacheIsBoundedAndShrinks(t *testing.T) {
	var cache Cache
	payload := make([]byte, 1200)
	for index := range uint64(5000) {
		cache.Add(startTime, Packet{Index: index, Payload: payload})
	}
	_, found := cache.Find(startTime, 4999-maxCachedPackets)
	require.True(t, found)
	_, found = cache.Find(startTime, 4999-maxCachedPackets-20)
	require.False(t, found)
	for i := range 120 {
		cache.Add(addMilliseconds(66*i), Packet{Index: 5000 + uint64(i), Payload: payload})
	}
	require.Less(t, len(cache.pages)*pageBytes, 64<<10)

	cache.SetRetention(500 * time.Millisecond)
	for i := 120; i < 140; i++ {
		cache.Add(addMilliseconds(66*i), Packet{Index: 5000 + uint64(i), Payload: payload})
		_, found = cache.Find(addMilliseconds(66*i), 5000+uint64(i)-7)
		require.True(t, found)
	}
	require.LessOrEqual(t, len(cache.pages)*pageBytes, 24<<10)
}

func TestReconcileStreamsReplacesOnlyChangedStreams(t *testing.T) {
	var registry SenderRegistry
	senders := map[uint32]*Sender{}
	ReconcileStreams(senders, []table.Stream{videoStream, audioStream, {SSRC: 9}}, registry.OpenSender, registry.CloseSender)
	audioSender, screenStream := senders[audioStream.SSRC], videoStream
	screenStream.TrackID = "screen"
	ReconcileStreams(senders, []table.Stream{audioStream, screenStream}, registry.OpenSender, registry.CloseSender)
	require.Len(t, senders, 2)
	require.Same(t, audioSender, senders[audioStream.SSRC])
	require.Equal(t, screenStream, senders[videoStream.SSRC].Stream())
}

func TestNACKsForMissingPacketsDoNotUseTheSharedBudget(t *testing.T) {
	var cache Cache
	var budget RetransmissionBudget
	lossy, healthy := new(SenderRegistry).OpenSender(videoStream), new(SenderRegistry).OpenSender(audioStream)
	rewriteIndex(t, lossy, 0)
	for range 2 * retransmissionLimit.burst {
		lossy.Retransmit(startTime, 0, &cache, &budget)
	}
	rewriteIndex(t, healthy, 0)
	cache.Add(startTime, Packet{})
	_, ok := healthy.Retransmit(startTime, 0, &cache, &budget)
	require.True(t, ok)
}
