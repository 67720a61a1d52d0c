package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// newIdleLoopback returns a loopback whose camera has stopped after some frames, and whose subscriber's transport is the active one.
func newIdleLoopback(t *testing.T) *loopback {
	l := newLoopback(t, func() {})
	l.setExceptions(1)
	l.sendFrames(&l.receivedCount, 10)
	subscriber := l.driver.transports[subscriberID]
	l.route.Store(&route{active: subscriber, primary: subscriber})
	// The publisher's transport ignores a request that its last keyframe may answer.
	time.Sleep(500 * time.Millisecond)
	l.needsKeyframe.Store(false)
	return l
}

func (l *loopback) waitForKeyframeRequest() {
	l.t.Helper()
	require.Eventually(l.t, l.needsKeyframe.Load, 10*time.Second, time.Millisecond, "no keyframe was requested")
}

// acceptFrame passes a frame of one packet to the splicer, as if a transport had received it.
func (l *loopback) acceptFrame(transportID uint64, sequenceNumber uint16, timestamp uint32, isKeyframe bool) {
	packet := &rtp.Packet{
		Header: rtp.Header{SSRC: uint32(transportID), SequenceNumber: sequenceNumber, Timestamp: timestamp, Marker: true}, Payload: []byte{0x10, 1, 0, 0},
	}
	if isKeyframe {
		packet.Payload[1] = 0
	}
	l.acceptPacket(transportID, Packet{TrackID: l.camera.id, RTP: packet})
}

func TestRetransmittedKeyframeWithoutANumberIsRequestedAgain(t *testing.T) {
	t.Parallel()
	l := newIdleLoopback(t)
	l.acceptFrame(10, 0, 1000, true)
	l.acceptFrame(11, 0, 2000, true)
	l.acceptFrame(10, 50, 9000, true)
	l.acceptFrame(10, 1, 3000, true)
	l.waitForKeyframeRequest()
}

func TestKeyframeThatAMuteDiscardsIsRequestedAgain(t *testing.T) {
	t.Parallel()
	l := newIdleLoopback(t)
	l.acceptFrame(10, 0, 1000, true)
	l.acceptFrame(10, 1, 2000, false)
	l.remoteTracks.recordPlannedMove()
	track := l.remoteTracks.findTrack(l.camera.id)
	track.deliveryMutex.Lock()
	track.reorder.timer = time.NewTimer(time.Hour) // It prevents a release before the mute.
	track.deliveryMutex.Unlock()
	l.acceptFrame(11, 0, 9000, true)
	l.remoteTracks.recordMutes(roster.New(2, []protocol.Participant{{Identity: "bob", Tracks: []protocol.Track{{ID: l.camera.id, Muted: true}}}}))
	l.acceptFrame(11, 1, 10_000, false)
	l.waitForKeyframeRequest()
}

func TestFrameThatAnUnsubscribeDroppedIsRequestedWithoutANextPacket(t *testing.T) {
	t.Parallel()
	l := newIdleLoopback(t)
	call := l.SetSubscribed(l.camera.id, false)
	require.NoError(t, l.driver.transports[publisherID].WriteRTP(l.camera.id, &rtp.Packet{Payload: []byte{0x10, 1, 0, 0}}))
	require.Eventually(t, func() bool { return len(l.driver.transports[subscriberID].ListFilteredTracks()) > 0 }, 10*time.Second, time.Millisecond)
	l.completeCall(call, protocol.Outcome{})
	l.requestFilteredKeyframes()
	l.waitForKeyframeRequest()
}

func TestReplacedNodeReturnsOnlyWithAKeyframe(t *testing.T) { synctest.Test(t, spliceStaggeredMove) }

func spliceStaggeredMove(t *testing.T) {
	const interframe, keyframe = 1, 0
	var tracks remoteTracks
	tracks.addStreams([]table.Stream{{TrackID: "camera", Codec: codec.VP8}})
	var packetCounts [2]uint16
	var transportIDs []uint64
	for _, frame := range []struct {
		transportID uint64
		index       uint32
		kind        byte
		lostCount   uint16
	}{
		{0, 0, keyframe, 0}, {1, 1, keyframe, 0}, {0, 1, interframe, 0}, {0, 2, interframe, 0}, {1, 2, interframe, 0},
		{0, 3, keyframe, 0}, {0, 4, interframe, 0}, {1, 5, interframe, 50}, {1, 6, interframe, 0}, {1, 7, keyframe, 0},
	} {
		packetCounts[frame.transportID] += frame.lostCount
		header := rtp.Header{SequenceNumber: packetCounts[frame.transportID], Timestamp: 900 * frame.index, Marker: true}
		packetCounts[frame.transportID]++
		output, _ := tracks.splicePacket(nil, frame.transportID, Packet{TrackID: "camera", RTP: &rtp.Packet{Header: header, Payload: []byte{0x10, frame.kind, 0, 0}}})
		for _, packet := range output {
			require.EqualValues(t, len(transportIDs), packet.RTP.SequenceNumber)
			transportIDs = append(transportIDs, frame.transportID)
		}
	}
	require.Equal(t, []uint64{0, 1, 1, 0, 0, 1}, transportIDs)
}
