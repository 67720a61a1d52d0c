package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// frameArrival is a frame of one packet. Frames are 20 ms apart.
type frameArrival struct{ milliseconds, transportID, frameIndex int }

// These values of frameIndex stand for events. The transportID of a moveEvent is that of the owner.
const (
	muteEvent = -1 - iota
	unmuteEvent
	activationEvent
	moveEvent
	hideEvent
	showEvent
	resubscribeEvent
)

// playPlannedMove returns the frame indexes and the times of the OnPacket calls. A track with getPictureID is video.
func playPlannedMove(t *testing.T, arrivals []frameArrival, getPictureID func(frameIndex int) int) (frameIndexes, milliseconds []int) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		start, frameTicks := time.Now(), 960
		if getPictureID != nil {
			frameTicks = 1800
		}
		s := &Session{inbox: mailbox.New[clientstate.Input](), config: Config{OnPacket: func(packet Packet) {
			mutex.Lock()
			defer mutex.Unlock()
			assert.EqualValues(t, len(frameIndexes), packet.RTP.SequenceNumber)
			frameIndexes = append(frameIndexes, int(packet.RTP.Timestamp)/frameTicks)
			milliseconds = append(milliseconds, int(time.Since(start).Milliseconds()))
		}}}
		s.route.Store(&route{})
		s.remoteTracks.addStreams([]table.Stream{{TrackID: "track", Codec: codec.GetDefault(getPictureID != nil)}})
		d := &driver{session: s}
		d.executeMediaEffect(clientstate.MovePlanned{})
		packetCounts := map[int]uint16{}
		for _, arrival := range arrivals {
			time.Sleep(time.Duration(arrival.milliseconds)*time.Millisecond - time.Since(start))
			switch arrival.frameIndex {
			case activationEvent:
				d.executeMediaEffect(clientstate.SelectTransports{Activation: protocol.Activation{Epoch: 1, Number: 1}})
				continue
			case moveEvent:
				d.selection.PrimaryID = uint64(arrival.transportID)
				d.executeMediaEffect(clientstate.MovePlanned{})
				continue
			case hideEvent, showEvent:
				require.NoError(t, s.SetVideoPreferences(protocol.Preferences{Default: protocol.VideoPreference{Hidden: arrival.frameIndex == hideEvent}}))
				continue
			case resubscribeEvent:
				s.remoteTracks.setUnsubscribe("track", &Call{})
				s.remoteTracks.findTrack("track").unsubscribe = nil
				continue
			case muteEvent, unmuteEvent:
				tracks := []protocol.Track{{ID: "track", Muted: arrival.frameIndex == muteEvent}}
				s.setRoster(roster.New(s.roster.Sequence+1, []protocol.Participant{{Identity: "tutor", Tracks: tracks}}))
				continue
			}
			packet := &rtp.Packet{Header: rtp.Header{
				SSRC: uint32(arrival.transportID), SequenceNumber: packetCounts[arrival.transportID], Timestamp: uint32(arrival.frameIndex * frameTicks), Marker: true,
			}}
			if packetCounts[arrival.transportID]++; getPictureID != nil {
				packet.Payload = []byte{0x90, 0x80, 0x80, byte(getPictureID(arrival.frameIndex)), 0}
			}
			s.acceptPacket(uint64(arrival.transportID), Packet{TrackID: "track", RTP: packet})
		}
		time.Sleep(time.Minute)
	})
	return frameIndexes, milliseconds
}

func TestPlannedMoveDeliversFramesInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		arrivals             []frameArrival
		getPictureID         func(frameIndex int) int
		expectedMilliseconds []int
	}{
		"consecutive audio does not wait": {[]frameArrival{{0, 1, 0}, {20, 1, 1}, {40, 2, 2}}, nil, []int{0, 20, 40}},
		"audio waits for a late packet":   {[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {80, 2, 4}, {90, 1, 2}}, nil, []int{0, 20, 90, 90, 90}},
		"the gap of a mute does not wait": {
			[]frameArrival{{0, 1, 0}, {10, 0, muteEvent}, {20, 1, 1}, {390, 0, unmuteEvent}, {400, 2, 20}}, nil, []int{0, 20, 400},
		},
		"a mute discards the held packets": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {70, 0, muteEvent}}, nil, []int{0, 20},
		},
		"a late packet releases none after a mute": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {70, 0, muteEvent}, {80, 1, 2}}, nil, []int{0, 20, 80},
		},
		"an earlier mute does not prevent the wait": {
			[]frameArrival{{0, 0, muteEvent}, {0, 0, unmuteEvent}, {0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {90, 1, 2}}, nil, []int{0, 20, 90, 90},
		},
		"a crash during the move causes no wait": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {90, 0, activationEvent}, {100, 2, 5}}, nil, []int{0, 20, 100},
		},
		"an activation that a packet has overtaken ends the wait": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {100, 2, 5}, {110, 0, activationEvent}, {120, 2, 6}}, nil, []int{0, 20, 120, 120},
		},
		"an earlier crash does not prevent the wait": {
			[]frameArrival{{0, 0, activationEvent}, {0, 0, moveEvent}, {0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {90, 1, 2}}, nil, []int{0, 20, 90, 90},
		},
		"each late packet extends the wait": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {80, 2, 4}, {300, 1, 2}, {500, 1, 3}}, nil, []int{0, 20, 300, 500, 500},
		},
		"a lost packet ends the wait after reorderTimeout": {[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, 3}}, nil, []int{0, 20, 310}},
		"consecutive picture ids do not wait after a pause": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {180, 2, 9}}, func(frameIndex int) int { return min(frameIndex, 2) }, []int{0, 20, 180},
		},
		"consecutive picture ids wait while the previous node delivers": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {30, 2, 3}, {40, 1, 2}}, func(frameIndex int) int { return min(frameIndex, 2) }, []int{0, 20, 40, 40},
		},
		"picture ids that the previous node has shifted do not wait": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {40, 2, 2}}, func(frameIndex int) int { return frameIndex + 21*(frameIndex/2) }, []int{0, 20, 40},
		},
		"the gap of an unsubscribe does not wait": {[]frameArrival{{0, 1, 0}, {10, 0, resubscribeEvent}, {400, 2, 20}}, nil, []int{0, 400}},
		"the gap of a hidden video does not wait": {
			[]frameArrival{{0, 1, 0}, {10, 0, hideEvent}, {20, 1, 1}, {390, 0, showEvent}, {400, 2, 20}}, func(frameIndex int) int { return frameIndex }, []int{0, 20, 400},
		},
		"audio waits while videos are hidden": {[]frameArrival{{0, 0, hideEvent}, {0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {90, 1, 2}}, nil, []int{0, 20, 90, 90}},
		"an earlier unsubscribe does not prevent the wait": {
			[]frameArrival{{0, 0, resubscribeEvent}, {0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {90, 1, 2}}, nil, []int{0, 20, 90, 90},
		},
		"a skipped picture id waits despite a short timestamp step": {
			[]frameArrival{{0, 1, 0}, {200, 1, 10}, {240, 2, 12}, {300, 1, 11}}, func(frameIndex int) int { return max(frameIndex, 9) }, []int{0, 200, 300, 300},
		},
	} {
		frameIndexes, milliseconds := playPlannedMove(t, test.arrivals, test.getPictureID)
		require.IsIncreasing(t, frameIndexes, name)
		require.Equal(t, test.expectedMilliseconds, milliseconds, name)
	}
}

func TestExpiredWaitKeepsTheTimestamps(t *testing.T) {
	frameIndexes, _ := playPlannedMove(t, []frameArrival{{0, 1, 0}, {20, 1, 1}, {190, 2, 3}}, nil)
	require.Equal(t, []int{0, 1, 3}, frameIndexes)
}

// Node 2's path is 305 ms slower than node 1's. Frames are 20 ms apart, and only the first on each node is a keyframe.
func TestPlannedMoveToAFasterPathKeepsTheLateFrames(t *testing.T) {
	for name, test := range map[string]struct {
		clockOffset  uint32
		transportIDs []uint64
	}{
		"different clocks":              {1 << 29, []uint64{2, 1}},
		"a return to a different clock": {1 << 29, []uint64{1, 2, 1}},
		"a return after a new offset":   {0, []uint64{1, 2, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			const framesPerNode = 50
			var frameIndexes, expectedIndexes []int
			var timestamps []uint32
			s := &Session{config: Config{OnPacket: func(packet Packet) {
				frameIndexes, timestamps = append(frameIndexes, int(packet.RTP.Payload[2])), append(timestamps, packet.RTP.Timestamp)
			}}}
			s.route.Store(&route{})
			s.remoteTracks.addStreams([]table.Stream{{TrackID: "track", Codec: codec.VP8}})
			s.remoteTracks.recordPlannedMove()
			var packetCounts [3]uint16
			for index := range framesPerNode * len(test.transportIDs) {
				transportID := test.transportIDs[index/framesPerNode]
				packet := &rtp.Packet{Payload: []byte{0x10, byte(min(index%framesPerNode, 1)), byte(index), 0}, Header: rtp.Header{
					SequenceNumber: packetCounts[transportID], Timestamp: uint32(1800*index) + uint32(transportID-1)*test.clockOffset, Marker: true,
				}}
				packetCounts[transportID]++
				expectedIndexes = append(expectedIndexes, index)
				time.AfterFunc(time.Duration(20*index+305*int(transportID-1))*time.Millisecond, func() {
					s.acceptPacket(transportID, Packet{TrackID: "track", RTP: packet})
				})
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			assert.Equal(t, expectedIndexes, frameIndexes, name)
			assert.IsIncreasing(t, timestamps, name)
		})
	}
}

// measureVideoLeads plays 1 s of video from each of several nodes, whose paths have delays and whose RTP clocks differ.
// It returns, for each node, the output timestamp minus the arrival time of its last frame, relative to the first node.
func measureVideoLeads(t *testing.T, delayMilliseconds []int) (leadMilliseconds []int) {
	synctest.Test(t, func(t *testing.T) {
		const framesPerNode = 25
		var timestamps []uint32
		s := &Session{config: Config{OnPacket: func(packet Packet) { timestamps = append(timestamps, packet.RTP.Timestamp) }}}
		s.route.Store(&route{})
		s.remoteTracks.addStreams([]table.Stream{{TrackID: "track", Codec: codec.VP8}})
		for index := range framesPerNode * len(delayMilliseconds) {
			nodeIndex := index / framesPerNode
			packet := &rtp.Packet{Payload: []byte{0x10, byte(min(index%framesPerNode, 1)), 0, 0}, Header: rtp.Header{
				SequenceNumber: uint16(index % framesPerNode), Timestamp: uint32(3600*index + nodeIndex<<27), Marker: true,
			}}
			time.AfterFunc(time.Duration(40*index+delayMilliseconds[nodeIndex])*time.Millisecond, func() {
				s.remoteTracks.recordPlannedMove()
				s.acceptPacket(uint64(nodeIndex+1), Packet{TrackID: "track", RTP: packet})
			})
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Len(t, timestamps, framesPerNode*len(delayMilliseconds))
		require.IsIncreasing(t, timestamps)
		for nodeIndex, delay := range delayMilliseconds {
			index := (nodeIndex+1)*framesPerNode - 1
			leadMilliseconds = append(leadMilliseconds, int(timestamps[index]+45)/90-40*index-delay+delayMilliseconds[0])
		}
	})
	return leadMilliseconds
}

func TestMovesToFasterPathsDoNotAccumulateAVideoLead(t *testing.T) {
	leads := measureVideoLeads(t, []int{130, 0, 60, 130, 0, 60, 130, 0, 60, 130})
	require.Zero(t, leads[len(leads)-1], "leads are %v ms", leads)
}
