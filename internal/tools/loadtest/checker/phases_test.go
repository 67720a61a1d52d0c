package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestNodeFaultRestoreIsSplitIntoPhases(t *testing.T) {
	b := newBuilder(t)
	b.killOwner()
	b.advance(200 * time.Millisecond)
	b.bob.sendResume()
	b.advance(300 * time.Millisecond)
	b.alice.resume()
	b.advance(400 * time.Millisecond)
	b.bob.attach(nil)
	b.now += 500 * time.Millisecond
	b.negotiateAll()
	measurements := measureRun(b)

	samples := measurements.NodeRestores[history.KillNode]
	require.Len(t, samples, 2)
	assert.Equal(t, []int64{500, 0, 0, 0, 1000}, convertToMilliseconds(samples[0].Phases[:]))
	assert.Equal(t, []int64{200, 300, 400, 500, 100}, convertToMilliseconds(samples[1].Phases[:]))
	assert.Equal(t, measurements.Restore[history.KillNode][1], samples[1].Phases.Sum())
	assert.Equal(t, 1400*time.Millisecond, samples[1].Phases.SumUntilNegotiated().Round(time.Millisecond))
}

func TestNodeRestoreNamesItsEventAndGroup(t *testing.T) {
	b := newBuilder(t)
	b.join(history.ClientInfo{Identity: "carol", Group: "class"})
	b.recorder.StartFault(history.Fault{Action: history.KillNode, Node: b.node.Name, ScheduledAt: 3 * time.Second})
	b.moveRoom()
	b.resumeAll()

	restore := measureRun(b).NodeRestores[history.KillNode][2]
	assert.Equal(t, 3*time.Second, restore.ScheduledAt)
	assert.Equal(t, "class", restore.Group)
}

func TestClientFaultMediaIsTimedIndependentlyOfTheResume(t *testing.T) {
	b := newBuilder(t)
	b.bob.record.StartFault(history.SwitchNetwork)()
	b.advance(2 * time.Second)
	b.bob.resume()
	measurements := measureRun(b)

	assert.Equal(t, []int64{2000}, convertToMilliseconds(measurements.RestoreSignaling[history.SwitchNetwork]))
	assert.Equal(t, []int64{100}, convertToMilliseconds(measurements.RestoreMedia[history.SwitchNetwork]))
	assert.Empty(t, measurements.NodeRestores)
}

func TestPublisherAbsenceIsExcludedOnlyFromTheMediaTime(t *testing.T) {
	b := newBuilder(t)
	endPublisherFault := b.alice.goOffline()
	b.bob.record.StartFault(history.SwitchNetwork)()
	b.advance(time.Second)
	endPublisherFault()
	b.advance(200 * time.Millisecond)
	b.bob.resume()
	b.advance(300 * time.Millisecond)
	b.alice.resume()
	measurements := measureRun(b)

	assert.Equal(t, []int64{1600}, convertToMilliseconds(measurements.Restore[history.SwitchNetwork]))
	assert.Equal(t, []int64{600}, convertToMilliseconds(measurements.RestoreMedia[history.SwitchNetwork]))
}

func TestSwitchEndsWhenSubscribersHaveTheClientsMedia(t *testing.T) {
	b := newBuilder(t)
	end := b.alice.record.StartFault(history.SwitchNetwork)
	b.alice.closeConnection()
	b.advance(time.Second)
	end()
	b.alice.resume()
	b.setKeyframeRequests(false)
	b.advance(2 * time.Second)
	b.setKeyframeRequests(true)
	measurements := measureRun(b)

	assert.Equal(t, []int64{2100}, convertToMilliseconds(measurements.Restore[history.SwitchNetwork]))
	assert.Equal(t, []int64{100}, convertToMilliseconds(measurements.RestoreAudio[history.SwitchNetwork]))
}

func TestSwitchWaitsForAnOfflineSubscriberButDeductsItsAbsence(t *testing.T) {
	b := newBuilder(t)
	end := b.bob.goOffline()
	b.alice.record.StartFault(history.SwitchNetwork)()
	b.advance(300 * time.Millisecond)
	b.alice.resume()
	b.advance(3 * time.Second)
	end()
	b.advance(time.Second)
	b.bob.resume()
	assert.Equal(t, []int64{1100}, convertToMilliseconds(measureRun(b).Restore[history.SwitchNetwork]))
}

func TestOwnAbsenceDoesNotEndARestore(t *testing.T) {
	b := newBuilder(t)
	b.resumeWithoutKeyframe()
	b.bob.stayOffline(time.Second)
	b.bob.resume()
	assert.Equal(t, []int64{1100, 4100}, convertToMilliseconds(measureRun(b).Restore[history.KillNode]))
}

func TestPauseEndsARestoreOnlyWhileTheLinkLacksTheCapacity(t *testing.T) {
	for kbps, expected := range map[float64]int64{smallLinkKbps: 100, largeLinkKbps: 2100} {
		b := newBuilder(t)
		carol := b.joinWithDownlink(smallLinkKbps)
		carol.record.RecordDownlink(kbps)
		b.killOwner()
		b.resumeAll()
		carol.startPause("camera")
		b.advance(2 * time.Second)
		carol.announcePauses()
		carol.droppedTrackID = ""
		b.setKeyframeRequests(true)
		assert.Equal(t, expected, convertToMilliseconds(measureRun(b).Restore[history.KillNode])[2])
	}
}

func TestAudioAndChangesAreTimedApartFromVideo(t *testing.T) {
	b := newBuilder(t)
	b.resumeWithoutKeyframe()
	request := b.bob.sendRequest(protocol.ActionMute, "voice")
	b.setKeyframeRequests(true)
	b.advance(time.Second)
	b.bob.completeRequest(b.bob.commitRequest(request))
	b.bob.makeChange(protocol.ActionUnmute, "voice")
	measurements := measureRun(b)

	assert.Equal(t, []int64{1100, 3100}, convertToMilliseconds(measurements.Restore[history.KillNode]))
	assert.Equal(t, []int64{1100, 1100}, convertToMilliseconds(measurements.RestoreAudio[history.KillNode]))
	assert.Equal(t, []int64{4000}, convertToMilliseconds(measurements.RestoreChange[history.KillNode]))
}
