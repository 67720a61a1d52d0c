package admin_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestMuteOfAnOfflineStudentHoldsThroughACrashAndAReload(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	tutor.waitForAudioFrom(student)
	student.Link.Detach(false)
	student.WaitForState(client.StateReconnecting)
	queuedUnmute := student.SetMuted(student.microphone.ID(), false)
	c.runCommand("room", "mute", roomName, "student")
	packetCount := tutor.countPacketsFrom(student)

	c.Nodes[0].Kill()
	student.Link.Attach()
	_, err := queuedUnmute.Wait(newContext(t))
	clustertest.RequireErrorCode(t, protocol.CodeMutedByModerator, err)
	student.waitForAudioFrom(tutor)
	require.Equal(t, packetCount, tutor.countPacketsFrom(student))
	require.ErrorIs(t, student.writeAudio(), client.ErrNotSending)

	reloaded := c.joinWithToken(student.token)
	reloaded.waitForAudioFrom(tutor)
	require.ErrorIs(t, reloaded.writeAudio(), client.ErrNotSending)
	require.Regexp(t, `(?m)^student .* audio\(muted\) +- +- +main\ntutor .* audio +- +- +main$`, c.runCommand("room", "participants", roomName))
	reloaded.setMuted(false)
	tutor.waitForAudioFrom(reloaded)
}

func TestRetryAtTheNextOwnerDoesNotMuteAgain(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	expected := c.runCommand("room", "mute", roomName, "student", "--idempotency-key=1")
	waitUntil(t, "the student sees the mute", func() bool { return student.Participants()[0].Tracks[0].Muted })
	student.setMuted(false)

	c.Nodes[0].Kill()
	require.Equal(t, expected, c.runCommand("room", "mute", roomName, "student", "--idempotency-key=1"))
	tutor.waitForAudioFrom(student)
	output, err := c.attemptCommand("room", "ban", roomName, "student", "--idempotency-key=1")
	require.Error(t, err)
	require.Contains(t, output, "idempotency_key_reused")
}

func TestGrantsChangedDuringAPauseOfTheOwnerOverrideTheToken(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	c.Nodes[0].Pause()
	c.runCommand("room", "grant", roomName, "student", "--publish=", "--no-subscribe")
	c.Nodes[0].Resume()
	waitUntil(t, "the student loses the track", student.trackRejected.Load)

	reloaded, classmate := c.joinWithToken(student.token), c.joinParticipant("classmate")
	classmate.waitForAudioFrom(tutor)
	require.True(t, reloaded.trackRejected.Load())
	require.Zero(t, reloaded.countPacketsFrom(tutor))

	c.runCommand("room", "grant", roomName, "student", "--publish=audio")
	reloaded.waitForAudioFrom(tutor)
}

func TestRemovalBanAndClosureOutliveTheOwner(t *testing.T) {
	c := startCluster(t)
	tutor, removed, banned := c.joinParticipant("tutor"), c.joinParticipant("removed"), c.joinParticipant("banned")
	c.runCommand("room", "remove", roomName, "removed")
	c.runCommand("room", "ban", roomName, "banned")
	c.Nodes[0].Kill()
	removed.WaitForEnd(protocol.CodeSessionRemoved)
	banned.WaitForEnd(protocol.CodeBanned)
	c.requireRefusedJoin(removed.token, protocol.CodeTokenRevoked)
	require.Len(t, runJSONCommand[[]admin.Restriction](c, "room", "restrictions", roomName), 2)

	c.runCommand("room", "close", roomName)
	tutor.WaitForEnd(protocol.CodeRoomClosed)
	c.requireRefusedJoin(tutor.token, protocol.CodeTokenRevoked)
	newToken := c.signToken("banned", time.Now().Add(time.Second))
	c.requireRefusedJoin(newToken, protocol.CodeBanned)
	c.runCommand("room", "unban", roomName, "banned")
	c.joinWithToken(newToken)
}

func TestEmptyRoomOfACrashedOwnerCanBeModerated(t *testing.T) {
	c := startCluster(t)
	student := c.joinParticipant("student")
	require.NoError(t, student.Leave(newContext(t)))
	c.Nodes[0].Kill()
	// No client asks for the room, so it waits for the orphan sweep, which a loaded machine postpones.
	waitUntil(t, "the ban is saved", func() bool {
		output, err := c.attemptCommand("room", "ban", roomName, "student")
		require.Regexp(t, `^SESSIONS AFFECTED|^rsfu: retry`, output)
		return err == nil
	})
	c.requireRefusedJoin(student.token, protocol.CodeBanned)
}

func TestBanBeforeTheRoomExistsHoldsAtItsFirstJoin(t *testing.T) {
	c := startCluster(t)
	c.runCommand("room", "ban", roomName, "student")
	c.requireRefusedJoin(c.signToken("student", time.Now()), protocol.CodeBanned)
	c.joinParticipant("tutor")
}

func TestSessionEndsAtItsMaximumAge(t *testing.T) {
	c := startCluster(t, "--max-session-age=3s")
	student, err := c.attemptJoin(c.signToken("student", time.Now()))
	require.NoError(t, err)
	student.WaitForEnd(protocol.CodeSessionTooOld)
}

func TestFloodOfRequestsIsSlowedToTheChangeRate(t *testing.T) {
	c := startCluster(t)
	student, startTime := c.joinParticipant("student"), time.Now()
	for range 300 {
		student.SetMuted(student.microphone.ID(), true)
	}
	student.setMuted(true)
	require.Greater(t, time.Since(startTime), 1500*time.Millisecond, "the 50 mutes after the burst take 2 s")
}

func TestRateLimitedPublishLeavesTheSessionIntact(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	var screen *client.LocalTrack
	var err error
	publishScreen := func() (isSaved bool) {
		screen = client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindScreen})
		_, err = student.Publish(screen).Wait(newContext(t))
		return err == nil
	}
	waitUntil(t, "a publish is rejected", func() bool {
		for range 100 {
			student.SetMuted(student.microphone.ID(), false)
		}
		return !publishScreen()
	})
	clustertest.RequireErrorCode(t, protocol.CodeRateLimited, err)
	require.ErrorIs(t, screen.WriteRTP(&rtp.Packet{Payload: []byte{0x10, 0}}), client.ErrNotSending)
	tutor.waitForAudioFrom(student)
	// Each rejection costs a unit too, so frequent attempts would keep the identity above its rate.
	clustertest.Waiter{Timeout: time.Minute, PollInterval: time.Second}.WaitUntil(t, "a later publish is saved", publishScreen)
	require.False(t, student.trackRejected.Load())
}

func TestRemovalRevokesAnUnusedTokenOfAClockThatIsAheadOnEveryOwner(t *testing.T) {
	const lead = time.Minute
	c := startCluster(t)
	c.joinWithToken(c.signToken("tutor", time.Now().Add(lead)))
	unusedToken := c.signToken("student", time.Now().Add(lead))
	c.runCommand("room", "remove", roomName, "student")
	c.Nodes[0].Kill()
	c.requireRefusedJoin(unusedToken, protocol.CodeTokenRevoked)
	c.joinWithToken(c.signToken("student", time.Now().Add(lead+time.Second)))
}
