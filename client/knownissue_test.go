package client

import (
	"testing"
	"testing/synctest"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// A planned move drops no packet, so a frame that follows a silence of over reorderTimeout is numbered after newer ones.
func TestKnownIssueLateFrameOfAPlannedMoveIsOutOfOrder(t *testing.T) {
	frameIndexes, _ := playPlannedMove(t, []frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {1000, 2, 50}, {1010, 1, 2}}, nil)
	require.Equal(t, []int{0, 1, 3, 50, 2}, frameIndexes)
}

// The previous node has closed the picture ids of two withheld frames, which the timestamps would allow as late ones.
func TestKnownIssueShortEarlierPauseDelaysAPlannedMove(t *testing.T) {
	getPictureID := func(frameIndex int) int { return min(frameIndex/2, 1) + 3*(frameIndex/4) }
	_, milliseconds := playPlannedMove(t, []frameArrival{{0, 1, 0}, {40, 1, 2}, {80, 2, 4}}, getPictureID)
	require.Equal(t, []int{0, 40, 330}, milliseconds)
}

// The previous node's late frames have used the timestamps that the next node's keyframe would get by its arrival.
func TestKnownIssueVideoOfAnotherClockLeadsAfterAMoveToAFasterPath(t *testing.T) {
	require.Equal(t, []int{0, 90, 50, 10, 0}, measureVideoLeads(t, []int{130, 0, 0, 0, 0}))
}

// A backlog of another RTP clock resembles the return of a publisher whose clock has stopped. Packet 200 is lost.
func TestKnownIssueLateBacklogOfAnotherClockReplacesTheCurrentNode(t *testing.T) {
	require.Equal(t, []byte{199, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 201}, playLateBacklog(t, 1<<29, 0))
}

// Node 2's path is 360 ms slower, so it appears to have another RTP clock. Its frames get the timestamps of frames 20 and 21.
func TestKnownIssueMuchSlowerPathShiftsTheTimestamps(t *testing.T) {
	frameIndexes, _ := playPlannedMove(t, []frameArrival{{0, 1, 0}, {20, 1, 1}, {400, 2, 2}, {420, 2, 3}}, nil)
	require.Equal(t, []int{0, 1, 20, 21}, frameIndexes)
}

// A small layer has moved to node 2 at frame 1, and the room has returned before the large layer left node 1.
func TestKnownIssueQuickReturnOfASimulcastVideoLosesFrames(t *testing.T) {
	synctest.Test(t, spliceSimulcastReturn)
}

func spliceSimulcastReturn(t *testing.T) {
	const keyframe, interframe = 0, 1
	var tracks remoteTracks
	tracks.addStreams([]table.Stream{{TrackID: "camera", Codec: codec.VP8}})
	var packetCounts [3]uint16
	var frameIndexes []byte
	for _, frame := range []struct{ transportID, index, kind byte }{
		{1, 0, keyframe}, {1, 1, interframe}, {1, 2, keyframe}, {2, 1, keyframe}, {1, 3, interframe}, {1, 4, interframe}, {1, 5, keyframe},
	} {
		header := rtp.Header{SequenceNumber: packetCounts[frame.transportID], Timestamp: 3600 * uint32(frame.index), Marker: true}
		packetCounts[frame.transportID]++
		packet := &rtp.Packet{Header: header, Payload: []byte{0x10, frame.kind, frame.index, 0}}
		output, _ := tracks.splicePacket(nil, uint64(frame.transportID), Packet{TrackID: "camera", RTP: packet})
		for _, spliced := range output {
			frameIndexes = append(frameIndexes, spliced.RTP.Payload[2])
		}
	}
	require.Equal(t, []byte{0, 1, 2, 1, 5}, frameIndexes)
}

// The room moves from node 1 over node 2 to node 3. Node 3's packets are held, so node 2's overtake frame 2.
func TestKnownIssueThirdNodeDoesNotWait(t *testing.T) {
	frameIndexes, _ := playPlannedMove(t, []frameArrival{{0, 1, 0}, {20, 1, 1}, {100, 3, 5}, {110, 2, 3}, {120, 1, 2}, {130, 2, 4}}, nil)
	require.Equal(t, []int{0, 1, 3, 2, 4, 5}, frameIndexes)
}
