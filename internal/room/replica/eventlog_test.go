package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// commitMutes has c request eventCount events, batchSize per commit, and report each as applied.
func (f *fixture) commitMutes(c *connection, eventCount, batchSize int) {
	for ; eventCount > 0; eventCount -= batchSize {
		var requests []replica.Input
		for index := range min(batchSize, eventCount) {
			requests = append(requests, c.buildMute(uint64(len(c.outcomes)+index+1)))
		}
		f.stepOwner(requests...)
		c.ping.Sequence = c.events[len(c.events)-1].Sequence
		f.stepOwner(c.buildPing())
	}
}

func TestNextOwnerReplaysEveryEventAfterTheResumeSequence(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	bob := f.joinRoom("bob")
	f.commitMutes(bob, 300, 1) // several snapshots, and more than one message

	f.startOwner(replica.Config{})
	alice := f.resumeSession("alice", 2, protocol.Resume{Sequence: bob.welcome.Sequence})
	require.Len(t, alice.events, 300)
	require.Equal(t, bob.events, alice.events)
}

func TestResumeBeyondTheLastEventIsInvalid(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	require.Equal(t, protocol.CodeInvalidMessage, f.resumeSession("alice", 2, protocol.Resume{Sequence: 2}).errorCode)
}

func TestTrimmingKeepsEveryBatchWithAnUnappliedEvent(t *testing.T) {
	// The batches of mutes have the sequences 3 and 4, 5 and 6, and so on.
	for appliedSequence, expectedFirstSequence := range map[uint64]uint64{9: 9, 10: 11} {
		f := newFixture(t)
		alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
		f.commitMutes(bob, 20, 2)
		alice.ping.Sequence = appliedSequence
		f.stepOwner(alice.buildPing())
		f.closeSocket(alice)

		f.commitMutes(bob, 200, 2)
		require.Equal(t, expectedFirstSequence, f.readStoredRoom().Events[0].Sequence, "appliedSequence %d", appliedSequence)
	}
}

func TestSessionEndsAboveTheLagLimit(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	alice.ping.Sequence = bob.welcome.Sequence
	f.stepOwner(alice.buildPing())
	f.commitMutes(bob, 100_000, protocol.MaxPendingRequests)
	require.Empty(t, alice.errorCode)

	f.commitMutes(bob, 1, 1)
	require.Equal(t, protocol.CodeSessionLagging, alice.errorCode)
	require.Empty(t, bob.errorCode)
	require.Equal(t, 2, len(f.readStoredRoom().Events), "untrimmed events: the last mute and the left event")
}

// commitRejections has c cause batchCount commits without an event, each with batchSize rejections.
func (f *fixture) commitRejections(c *connection, batchCount, batchSize int) {
	for range batchCount {
		var requests []replica.Input
		for index := range batchSize {
			requestID := uint64(len(c.outcomes) + index + 1)
			requests = append(requests, c.buildRequest(protocol.Request{ID: requestID, Action: protocol.ActionMute, TrackID: strings.Repeat("x", 64)}))
		}
		f.stepOwner(requests...)
	}
}

func TestNeitherASessionNorAWebhookKeepsTheLogAboveItsLimits(t *testing.T) {
	for name, size := range map[string]struct{ batchCount, batchSize int }{"batches": {10_001, 1}, "bytes": {2400, protocol.MaxPendingRequests}} {
		t.Run(name, func(t *testing.T) {
			f, alice := newWebhookFixture(t)
			f.closeSocket(f.joinRoom("bob"))
			f.commitRejections(alice, size.batchCount, size.batchSize)
			require.Contains(t, f.transitions, replica.TransitionWebhooksArchived)

			f.startOwner(replica.Config{})
			alice = f.resumeSession("alice", 2, protocol.Resume{}) // Its pings report no event as applied.
			f.advanceTime(29 * time.Second)
			bob := f.resumeSession("bob", 2, protocol.Resume{Sequence: 2})
			require.EqualValues(t, 3, bob.events[0].Sequence)
			f.commitMutes(bob, 1, 1)
			f.advanceTime(5 * time.Second)
			require.Equal(t, protocol.CodeSessionLagging, alice.errorCode)
			require.Empty(t, bob.errorCode)

			f.commitMutes(bob, 32, 1)
			require.LessOrEqual(t, len(f.readStoredRoom().EventCounts), 34)
		})
	}
}
