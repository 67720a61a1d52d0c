package clients_test

import (
	"math"
	"testing"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestKeyframeArrivesAlthoughRequestsAreLost(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	camera := tutor.camera.ID()
	requireKeyframe := func(description string, cause func()) {
		student.waitForPackets(tutor.microphone.ID())
		count := student.getCount(student.keyframeCounts, camera)
		tutor.ignoredRequests.Store(2)
		cause()
		waitUntil(t, "a keyframe follows "+description, func() bool { return student.getCount(student.keyframeCounts, camera) > count })
	}

	student.WaitForCall(student.SetSubscribed(camera, false))
	requireKeyframe("a subscription", func() { student.SetSubscribed(camera, true) })
	tutor.WaitForCall(tutor.SetMuted(camera, true))
	requireKeyframe("an unmute", func() { tutor.SetMuted(camera, false) })
	requireKeyframe("a resume", func() { student.disconnect()() })
	requireKeyframe("a takeover", c.Nodes[0].Kill)
}

// An owner that commits a mute and an unmute together neither stops the stream nor requests a keyframe.
func TestVideoRestartsOnAKeyframeAfterAMuteThatTheOwnerHasNotSeen(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	camera := tutor.camera.ID()
	student.waitForPackets(camera)
	tutor.ignoredRequests.Store(math.MaxInt32)
	waitUntil(t, "the camera has no pending keyframe", func() bool { return !tutor.keyframeRequested.Load() })
	student.waitForPackets(camera)
	count := student.getCount(student.keyframeCounts, camera)

	for _, muted := range []bool{true, false} {
		tutor.SetMuted(camera, muted)
		require.ErrorIs(t, tutor.camera.WriteRTP(&rtp.Packet{Payload: interframePayload}), client.ErrNotSending, "muted=%t", muted)
	}
	tutor.ignoredRequests.Store(2)
	waitUntil(t, "a keyframe arrives", func() bool { return student.getCount(student.keyframeCounts, camera) > count })
}

func TestStreamsDecryptAfterSequenceNumberWrap(t *testing.T) {
	c := startCluster(t, "--max-audio-kbps=1000000") // It sends 23 minutes of audio at once.
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	student.waitForMediaFrom(tutor)
	const packetCount, burstSize, maxInFlight = 70_000, 100, 500
	packet := &rtp.Packet{Payload: interframePayload}
	waitForCount := func(count int) {
		waitUntil(t, "the packets arrive", func() bool { return student.getCount(student.packetCounts, tutor.microphone.ID()) >= count })
	}
	for sentCount := 0; sentCount < packetCount; sentCount += burstSize {
		for range burstSize {
			require.NoError(t, tutor.microphone.WriteRTP(packet))
		}
		waitForCount(sentCount - maxInFlight)
	}
	waitForCount(packetCount)

	lateJoiner := c.joinParticipant("latecomer")
	lateJoiner.waitForMediaFrom(tutor)
	student.disconnect()()
	student.waitForMediaFrom(tutor)
	c.Nodes[0].Kill()
	for _, subscriber := range []*participant{student, lateJoiner} {
		subscriber.waitForMove(c.Nodes[0])
		subscriber.waitForMediaFrom(tutor)
	}
}

func TestLastOfflineMuteChoiceWins(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	microphone := student.microphone.ID()
	tutor.waitForMediaFrom(student)
	reconnect := student.disconnect()
	student.SetMuted(microphone, true)
	student.SetMuted(microphone, false)
	lastChoice := student.SetMuted(microphone, true)
	count := tutor.getCount(tutor.packetCounts, microphone)
	reconnect()

	student.WaitForCall(lastChoice)
	tutor.waitForPackets(student.camera.ID())
	require.ErrorIs(t, student.microphone.WriteRTP(&rtp.Packet{Payload: interframePayload}), client.ErrNotSending)
	track, _, _ := c.readRoom().State.FindTrack(microphone)
	assert.True(t, track.Muted)
	assert.Equal(t, count, tutor.getCount(tutor.packetCounts, microphone))
	assert.Zero(t, c.getStatus().Media.Drops.Muted, "packets that left the client while muted")
}

func TestAcknowledgedMuteSurvivesAnImmediateCrash(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.newParticipant("student")
	student.config.Trace.Completed = func(protocol.Outcome) { c.Nodes[0].Kill() }
	student.joinRoom().WaitForCall(student.SetMuted(student.microphone.ID(), true))

	tutor.waitForMove(c.Nodes[0])
	tutor.waitForPackets(student.camera.ID())
	assert.Equal(t, []protocol.EventType{protocol.EventJoined, protocol.EventMuted}, tutor.listEventTypes("student"))
	assert.True(t, c.joinParticipant("observer").findParticipant("student").Tracks[0].Muted)
}
