package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// All times in this file are virtual.

func TestLargeKeyframeCrossesASmallLinkWithoutAnotherKeyframe(t *testing.T) {
	for _, test := range []struct {
		bitrate             float64
		keyframePacketCount int
	}{{1e6, 125}, {2e6, 150}, {2e6, 250}, {5e6, 260}, {10e6, 260}} {
		for _, isStatic := range []bool{false, true} {
			t.Run(fmt.Sprint(test, " static=", isStatic), func(t *testing.T) {
				room := newScreenRoom(t, test.bitrate, test.keyframePacketCount)
				if !isStatic {
					room.hasAudio, room.interframeInterval = true, 200*time.Millisecond
				}
				maxTime := room.computeTransmissionTime()*3/2 + 500*time.Millisecond
				firstTime := room.measurePictureTime()
				assert.Less(t, firstTime, maxTime, "on a link of unknown capacity")
				room.runFor(10 * time.Second)

				room.needsKeyframe = true
				audioLossCount := room.audioSentCount - room.audioReceived
				secondTime := room.measurePictureTime()
				assert.Less(t, secondTime, maxTime, "on the limited link")
				room.runFor(time.Second)
				t.Logf("transmission %v, first picture %v, second %v", room.computeTransmissionTime(), firstTime, secondTime)
				assert.Equal(t, 2, room.keyframeCount)
				assert.Zero(t, room.engine.Stats().VideoPauses)
				assert.LessOrEqual(t, room.audioSentCount-room.audioReceived, audioLossCount+1)
			})
		}
	}
}

func TestLossAtTheEndOfAStaticScreensKeyframeIsRepaired(t *testing.T) {
	const packetCount = 20
	for _, firstLost := range []uint16{packetCount - 1, 10, 0} {
		room := newScreenRoom(t, 100e6, packetCount)
		room.isLost = func(sequenceNumber uint16) bool { return room.elapsed == 0 && sequenceNumber >= firstLost }
		assert.Less(t, room.measurePictureTime(), 600*time.Millisecond, "first lost packet %d", firstLost)
		assert.Equal(t, 1, room.keyframeCount)
	}
}

func TestConfirmedKeyframeIsNotRepeated(t *testing.T) {
	room := newScreenRoom(t, 100e6, 20)
	room.hasAudio = true
	room.runFor(5 * time.Second)
	require.Equal(t, 1, room.countPictures())
	require.Zero(t, room.engine.Stats().Retransmissions)
	require.Zero(t, room.paddingCount)
	require.Nil(t, room.getSubscriber().pacer)
}

// startPacedKeyframe returns a room on a limited link whose pacer has sent the start of a keyframe.
func startPacedKeyframe(t *testing.T) *screenRoom {
	room := newScreenRoom(t, 1e6, 125)
	room.hasAudio, room.interframeInterval = true, 200*time.Millisecond
	room.runFor(5 * time.Second)
	room.needsKeyframe = true
	room.runFor(200 * time.Millisecond)
	require.True(t, room.getSubscriber().pacer.HasPackets())
	return room
}

func TestPauseFinishesAndRepairsAKeyframeThatHasStarted(t *testing.T) {
	room := startPacedKeyframe(t)
	lostNumber, sendCount := uint16(len(room.datagrams)+30), 0
	room.isLost = func(sequenceNumber uint16) bool {
		if sequenceNumber == lostNumber {
			sendCount++
		}
		return sequenceNumber == lostNumber && sendCount == 1
	}
	room.router.nextMaintenanceAt = room.now.Add(time.Hour)
	room.getSubscriber().downlinks[room.screenStream.SSRC].setPaused(true)
	require.Less(t, room.measurePictureTime(), 2*time.Second)
	require.Greater(t, sendCount, 1)
}

func TestPacerSendsNothingAfterTheRightToForwardEnds(t *testing.T) {
	for name, endRight := range map[string]func(*screenRoom){
		"mute":         func(r *screenRoom) { r.entries[0].Uplinks[0].Muted = true },
		"unsubscribe":  func(r *screenRoom) { r.entries[1].Downlinks = r.entries[1].Downlinks[1:] },
		"permit lapse": func(r *screenRoom) { r.LimitForwarding(time.Now().Add(-time.Second)) },
	} {
		room := startPacedKeyframe(t)
		sentCount := len(room.datagrams)
		endRight(room)
		room.applyEntries()
		room.runFor(2 * time.Second)
		assert.Len(t, room.datagrams, sentCount, name)
	}
}

func TestPaddingFindsNewCapacityAndRemovesThePacer(t *testing.T) {
	room := startPacedKeyframe(t)
	room.bitrate = 20e6
	room.runFor(12 * time.Second)
	require.Positive(t, room.paddingCount)
	require.Nil(t, room.getSubscriber().pacer)
	require.Empty(t, room.router.pacedPeers)
}
