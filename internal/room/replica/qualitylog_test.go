package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

// measureFor reports roundTripTime for the transport of c throughout duration.
func (f *fixture) measureFor(duration time.Duration, c *connection, roundTripTime time.Duration) {
	for range duration / quality.SampleInterval {
		f.advanceTime(quality.SampleInterval)
		f.stepOwner(replica.Measurements{ByTransportID: map[uint64]quality.Measurement{uint64(c.id): {Sample: quality.Sample{RoundTripTime: roundTripTime}}}})
	}
}

// removeAndGetQuality returns the report in the stored webhook participant.left.
func (f *fixture) removeAndGetQuality(identity string) room.QualityReport {
	f.moderateRoom(room.Moderation{Action: room.ModerationRemove, Identity: identity})
	webhooks := f.readStoredRoom().Webhooks
	return webhooks[slices.IndexFunc(webhooks, func(webhook room.Webhook) bool { return webhook.Type == room.ParticipantLeft })].Quality.Describe()
}

func newQualityFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.keepsLinks, f.sendsMedia = true, true
	f.startOwner(replica.Config{Webhooks: true, Node: protocol.Node{Incarnation: "first"}})
	f.stepOwner(finalized)
	return f
}

func TestStandbyContinuesTheSummaryWithoutACommit(t *testing.T) {
	owner := newQualityFixture(t)
	ada := owner.joinRoom("ada")
	commitCount := len(owner.commits)
	owner.measureFor(time.Minute, ada, 300*time.Millisecond)
	require.Len(t, owner.commits, commitCount)

	standby := &fixture{t: t, now: owner.now, store: owner.store, epoch: owner.epoch, keepsLinks: true, sendsMedia: true}
	standby.startReplica(replica.Config{Webhooks: true, Node: protocol.Node{Incarnation: "second"}})
	state := owner.committed.State
	follow := replica.Follow{Position: owner.committed.Position, Instance: state.Instance, Snapshot: state.EncodeSnapshot(), Quality: owner.report.Quality}
	standby.stepOwner(follow)
	link := standby.sendHello("ada", protocol.Hello{Passive: true, Generation: 2, Resume: &protocol.Resume{Sequence: state.Sequence}})
	standby.stepOwner(replica.Activate{Activation: protocol.Activation{Epoch: owner.epoch, Number: 1}})
	standby.measureFor(4*time.Second, link, 100*time.Millisecond)
	standby.stepOwner(follow) // A late feed neither repeats nor discards a sample.
	standby.promoteReplica()
	standby.measureFor(52*time.Second, link, 100*time.Millisecond)

	report := standby.removeAndGetQuality("ada")
	require.EqualValues(t, 116, report.DurationSeconds)
	require.EqualValues(t, 112, report.MeasuredSeconds, "the owner's last two samples were in no feed")
	require.EqualValues(t, 200, report.MeanRoundTripMs)
	require.EqualValues(t, 300, report.MaxRoundTripMs)
	require.EqualValues(t, 1, report.MoveCount)
}

func TestSummarySurvivesTheLossOfBothReplicasAtAFewCommitsAnHour(t *testing.T) {
	f := newQualityFixture(t)
	ada := f.joinRoom("ada")
	f.confirmDeliveries(3)
	f.advanceTime(2 * time.Minute)
	commitCount := len(f.commits)
	f.measureFor(time.Hour, ada, 40*time.Millisecond)
	require.LessOrEqual(t, len(f.commits)-commitCount, 20)
	f.closeSocket(ada)
	f.advanceTime(4 * time.Second)

	f.startOwner(replica.Config{Webhooks: true})
	f.advanceTime(3 * time.Second)
	f.closeSocket(f.resumeSession("ada", 2, protocol.Resume{}))
	f.advanceTime(time.Second)
	report := f.removeAndGetQuality("ada")
	require.GreaterOrEqual(t, report.MeasuredSeconds, uint64(3600-362))
	require.EqualValues(t, 40, report.MeanRoundTripMs)
	require.EqualValues(t, 2, report.ReconnectCount)
	require.EqualValues(t, 8, report.ReconnectingSeconds)
}

func TestQualityIsNeitherSavedNorSentBeforeTheFinalization(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.measureFor(7*time.Minute, alice, time.Second)
	require.Zero(t, f.readStoredRoom().State.Sessions()[0].Quality.Summary)
	f.moderateRoom(room.Moderation{Action: room.ModerationRemove, Identity: "alice"})
	webhooks := f.readStoredRoom().Webhooks
	require.Nil(t, webhooks[slices.IndexFunc(webhooks, func(webhook room.Webhook) bool { return webhook.Type == room.ParticipantLeft })].Quality)
}
