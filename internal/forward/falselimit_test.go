package forward

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedLastPacketIsNotCountedAsLost(t *testing.T) {
	room := newScreenRoom(t, 100e6, 1)
	for range 60 {
		room.needsKeyframe = true
		room.runFor(500 * time.Millisecond)
		require.False(t, room.getSubscriber().session.Estimator.IsLimited())
	}
	require.Positive(t, room.engine.Stats().Retransmissions)
}

func TestPacketsOfAnUnsavedTrackAreNotReportedAsLost(t *testing.T) {
	room := newScreenRoom(t, 100e6, 1)
	room.hasAudio, room.interframeInterval = true, 20*time.Millisecond
	room.entries[0].Uplinks = room.entries[0].Uplinks[1:]
	room.applyEntries()
	closedSender, unopenedStream := room.participants[0].sender, room.screenStream
	unopenedStream.SSRC = 999
	for _, isClosed := range []bool{false, true} {
		if room.participants[0].sender = closedSender; !isClosed {
			room.participants[0].sender = room.participants[0].session.OpenSender(unopenedStream)
		}
		room.runFor(3 * time.Second)
		require.False(t, room.participants[0].session.Estimator.IsLimited(), "isClosed %t", isClosed)
	}
	require.Empty(t, room.received)
}

func TestSubscriberThatReadsLateIsNotLimited(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.addPublisher(microphone), room.addSubscriber(microphone)
	subscriber.readDelay = 5 * time.Millisecond
	room.connectClients()
	const packetCount = 150
	for range packetCount {
		publisher.sendPacket(false)
	}
	subscriber.waitForPackets(packetCount)
	isLimited := false
	room.runOnWorker(func() {
		isLimited = room.router.peersByUfrag[subscriber.entry.LocalUfrag].session.Estimator.IsLimited()
	})
	require.False(t, isLimited)
}

func TestPausedVideoDoesNotResumeAtTheNextDipOfItsBitrate(t *testing.T) {
	room := newScreenRoom(t, 1e6, 125)
	room.hasAudio = true
	room.runFor(5 * time.Second)
	screen := room.getSubscriber().downlinks[room.screenStream.SSRC]
	for room.interframeInterval = 15 * time.Millisecond; !screen.isPaused; room.runStep() {
		require.Less(t, room.elapsed, 10*time.Second)
	}
	room.interframeInterval = 0
	room.runFor(1900 * time.Millisecond)
	require.True(t, screen.isPaused)
	room.runFor(300 * time.Millisecond)
	require.False(t, screen.isPaused)
}

func TestNodeWhoseBatchesSlowDownDoesNotLimitItsSubscriber(t *testing.T) {
	room := newScreenRoom(t, 100e6, 1)
	room.hasAudio = true
	room.runFor(time.Second)
	// The batch duration grows too gradually to look like a stall in the feedback.
	for duration := time.Millisecond; duration < 400*time.Millisecond; duration += time.Millisecond {
		room.sendDelay = duration
		room.runStep()
		room.router.now = time.Now().Add(-duration)
		room.recordDelay(&inputBatch{})
		require.False(t, room.getSubscriber().session.Estimator.IsLimited(), "batch duration %s", duration)
	}
}

func TestStalledPacerPausesVideoInsteadOfDelayingIt(t *testing.T) {
	const stallDuration = 95 * time.Millisecond
	room := newScreenRoom(t, 1e6, 125)
	room.hasAudio = true
	room.runFor(5 * time.Second)
	screen := room.getSubscriber().downlinks[room.screenStream.SSRC]
	for frameCount := 0; !screen.isPaused; frameCount++ {
		require.Less(t, frameCount, 40, "the pacer sends 2 of each frame's 6 packets")
		room.publishFrame(false, 6)
		room.runStep()
		room.now, room.elapsed = room.now.Add(stallDuration), room.elapsed+stallDuration
	}
}

func TestKeyframesForSeveralJoinersDoNotPauseAScreenThatFits(t *testing.T) {
	room := newScreenRoom(t, 2e6, 200)
	room.hasAudio, room.interframeInterval = true, 25*time.Millisecond
	room.runFor(10 * time.Second)
	require.True(t, room.getSubscriber().session.Estimator.IsLimited())
	for range 5 {
		room.needsKeyframe = true
		room.runFor(400 * time.Millisecond)
	}
	require.Less(t, room.measurePictureTime(), 2*time.Second)
	require.Zero(t, room.engine.Stats().VideoPauses)

	for range 10 {
		room.needsKeyframe = true
		room.runFor(500 * time.Millisecond)
	}
	require.Positive(t, room.engine.Stats().VideoPauses, "frequent keyframes are part of the bitrate")
}

func TestSubscriberWithASlowCallbackIsLimited(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	var isLimited atomic.Bool
	room.SetLimitHandler(func(uint64, float64) { isLimited.Store(true) })
	publisher, subscriber := room.addPublisher(microphone), room.addSubscriber(microphone)
	subscriber.packetDelay, subscriber.readDelay = 5*time.Millisecond, time.Nanosecond // A filter would hide the arrival times.
	room.connectClients()
	waitUntil(t, "a backlog of under 1 s causes a limit", func() bool {
		for range 150 {
			publisher.sendPacket(false)
		}
		subscriber.waitForPackets(publisher.sentCount)
		return isLimited.Load()
	})
}
