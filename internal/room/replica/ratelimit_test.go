package replica_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func newLimitedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.startOwner(replica.Config{ChangeRate: replica.DefaultChangeRate})
	return f
}

func TestRequestsAboveTheRateAreDelayedAndDelayNobodyElse(t *testing.T) {
	f := newLimitedFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	f.advanceTime(time.Second)
	for requestID := range uint64(280) {
		f.stepOwner(alice.buildMute(requestID + 1))
	}
	f.stepOwner(bob.buildMute(1), buildModeration(room.ModerationMute))
	require.Len(t, alice.outcomes, 250)
	require.Len(t, bob.outcomes, 1)
	require.Len(t, f.moderationResults, 1)

	f.advanceTime(time.Second)
	require.Len(t, alice.outcomes, 275)
	f.advanceTime(time.Second)
	require.Equal(t, []protocol.Outcome{{RequestID: 280, Sequence: 284}}, alice.outcomes[279:])
}

func TestRepeatedJoinsOfOneIdentityShareItsRate(t *testing.T) {
	f := newLimitedFixture(t)
	claims := auth.Claims{Identity: "alice", ExpiresAt: f.now.Add(tokenLifetime)}
	acceptedAt := f.now.Add(time.Second) // No connection is older than a session, so only the rate holds a join.
	for id := range replica.ConnectionID(30) {
		f.connections[id] = &connection{id: id}
		f.stepOwner(replica.Attach{Connection: id, AcceptedAt: acceptedAt, Claims: claims, Hello: protocol.Hello{Join: &protocol.Join{}, Secret: strconv.Itoa(int(id)), Generation: 1}})
	}
	require.EqualValues(t, 20, f.readStoredRoom().State.Sequence)
	f.advanceTime(time.Second)
	require.EqualValues(t, 22, f.readStoredRoom().State.Sequence)
}

func TestPresenceChangesAboveTheRateAreMerged(t *testing.T) {
	f := newLimitedFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	f.advanceTime(time.Second)
	for generation := range uint64(80) {
		f.closeSocket(alice)
		alice = f.resumeSession("alice", generation+2, protocol.Resume{})
	}
	f.closeSocket(alice)
	f.advanceTime(time.Second)
	require.Len(t, bob.events, 101)
	require.Equal(t, protocol.PresenceReconnecting, bob.events[100].Presence)
}

func TestPublishesAboveTheRateAreRejectedAndDelayNoMute(t *testing.T) {
	f := newLimitedFixture(t)
	alice := f.joinRoom("alice")
	publishAndUnpublish := func() protocol.Outcome {
		requestID := uint64(len(alice.outcomes)) + 1
		f.stepOwner(
			alice.buildRequest(protocol.Request{ID: requestID, Action: protocol.ActionPublish, Track: &protocol.Track{ID: "camera", Kind: protocol.KindVideo}}),
			alice.buildRequest(protocol.Request{ID: requestID + 1, Action: protocol.ActionUnpublish, TrackID: "camera"}))
		return alice.outcomes[requestID-1]
	}
	f.advanceTime(time.Second)
	for range 20 {
		require.Nil(t, publishAndUnpublish().Error)
	}
	for range 30 {
		require.Equal(t, protocol.CodeRateLimited, publishAndUnpublish().Error.Code)
	}
	f.stepOwner(alice.buildMute(101))
	require.Len(t, alice.outcomes, 101)

	f.advanceTime(2 * time.Second)
	require.Nil(t, publishAndUnpublish().Error)
}

func TestRefusedJoinsAboveTheRateCommitNothingAndDelayNoValidJoin(t *testing.T) {
	f := newLimitedFixture(t)
	joinWithExpiredToken := func() protocol.ErrorCode {
		f.lastConnectionID++
		c := &connection{id: f.lastConnectionID}
		f.connections[c.id] = c
		hello := protocol.Hello{Join: &protocol.Join{}, Secret: strconv.Itoa(int(c.id)), Generation: 1}
		f.stepOwner(replica.Attach{Connection: c.id, Claims: auth.Claims{Identity: "alice", ExpiresAt: f.now}, Hello: hello})
		return c.errorCode
	}
	for range 20 {
		require.Equal(t, protocol.CodeTokenExpired, joinWithExpiredToken())
	}
	for range 1000 {
		require.Equal(t, protocol.CodeRetry, joinWithExpiredToken())
	}
	require.Len(t, f.commits, 20)
	require.NotNil(t, f.joinRoom("alice").welcome)
	f.advanceTime(time.Second)
	require.Equal(t, protocol.CodeTokenExpired, joinWithExpiredToken())
}
