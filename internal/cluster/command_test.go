package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// sendCommand returns the error of the SendCommandResult for input.
func (f *fixture) sendCommand(input cluster.Input) error {
	f.stepAgent(input)
	results := filterEffects[cluster.SendCommandResult](f)
	return results[len(results)-1].Err
}

// buildModeration returns an attempt that has just read the store. An empty identity stands for a close.
func (f *fixture) buildModeration(id cluster.RoomID, identity string) cluster.ModerateRoom {
	return cluster.ModerateRoom{Room: id.Name, Moderate: replica.Moderate{Command: room.Moderation{Identity: identity}}, Revision: f.readOwnership().Revision}
}

// addRevision returns request as an attempt that follows every earlier one.
func (f *fixture) addRevision(request cluster.MoveRoom) cluster.MoveRoom {
	var err error
	request.Revision, err = f.store.RenewLease(f.t.Context(), "sender")
	require.NoError(f.t, err)
	return request
}

func TestOvertakenModerationIsRefusedIfItConflicts(t *testing.T) {
	for _, test := range []struct {
		earlier, later string
		expected       error
	}{
		{"alice", "alice", cluster.ErrStaleCommand},
		{"alice", "", cluster.ErrStaleCommand},
		{"", "alice", cluster.ErrStaleCommand},
		{"alice", "bob", nil},
	} {
		for _, interval := range []time.Duration{0, time.Second} {
			f := newFixture(t)
			id := f.createRooms(1)[0]
			earlier := f.buildModeration(id, test.earlier)
			f.advanceTime(interval)
			require.NoError(t, f.sendCommand(f.buildModeration(id, test.later)))
			f.effects = nil
			require.ErrorIs(t, f.sendCommand(earlier), test.expected, "%+v", test)
			require.Equal(t, test.expected == nil, len(filterRoomInputs[replica.Moderate](f)) == 1)
		}
	}
}

func TestAttributeChangesSupersedeOnlyEachOther(t *testing.T) {
	newChange := func(change protocol.AttributeChange) room.Moderation {
		return room.Moderation{Action: room.ModerationSetAttributes, Attributes: &change}
	}
	values := protocol.Attributes{"hand": "up"}
	ofRoom := newChange(protocol.AttributeChange{Room: values})
	ofAlice := newChange(protocol.AttributeChange{Participants: map[string]protocol.Attributes{"alice": values}})
	ofBob := newChange(protocol.AttributeChange{Participants: map[string]protocol.Attributes{"bob": values}})
	ban, closing := room.Moderation{Action: room.ModerationBan, Identity: "alice"}, room.Moderation{Action: room.ModerationClose}
	for index, test := range []struct {
		earlier, later room.Moderation
		expected       error
	}{
		{ofAlice, ofAlice, cluster.ErrStaleCommand},
		{ofRoom, ofRoom, cluster.ErrStaleCommand},
		{ofRoom, closing, cluster.ErrStaleCommand},
		{ofAlice, ofBob, nil},
		{ofRoom, ban, nil},
		{ban, ofAlice, nil},
		{ban, ofRoom, nil},
		{closing, ofRoom, nil},
	} {
		f := newFixture(t)
		id := f.createRooms(1)[0]
		earlier, later := f.buildModeration(id, ""), f.buildModeration(id, "")
		earlier.Moderate.Command, later.Moderate.Command = test.earlier, test.later
		require.NoError(t, f.sendCommand(later))
		require.ErrorIs(t, f.sendCommand(earlier), test.expected, "case %d", index)
	}
}

func TestModerationExpiresInTransitAndDuringAPause(t *testing.T) {
	f := newFixture(t)
	id := f.createRooms(1)[0]
	delayed := f.buildModeration(id, "alice")
	f.advanceTime(6 * time.Second)
	require.ErrorIs(t, f.sendCommand(delayed), cluster.ErrStaleCommand)

	queued := f.buildModeration(id, "alice")
	f.now = f.now.Add(6 * time.Second)
	require.ErrorIs(t, f.sendCommand(queued), cluster.ErrStaleCommand)
	f.advanceTime(2 * tick)
	require.NoError(t, f.sendCommand(f.buildModeration(id, "alice")))
}

func TestModerationFromBeforeTheEpochIsRefused(t *testing.T) {
	f := newFixture(t, peerA)
	previous := f.setOwner(peerA, store.ClaimCreate)
	earlier := f.buildModeration(previous, "alice")
	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{previous}, Reason: store.ClaimHandover})
	f.requireClaim(store.ClaimHandover)
	require.ErrorIs(t, f.sendCommand(earlier), cluster.ErrStaleCommand)
}

func TestLateDrainIsRefused(t *testing.T) {
	f := newFixture(t, peerA)
	drain := cluster.SetDraining{Draining: true, Incarnation: localNode.Incarnation, Revision: f.readOwnership().Revision}
	f.advanceTime(time.Second)
	require.NoError(t, f.sendCommand(cluster.SetDraining{Incarnation: localNode.Incarnation, Revision: f.readOwnership().Revision}))
	require.ErrorIs(t, f.sendCommand(drain), cluster.ErrStaleCommand)

	f.advanceTime(time.Second)
	drain.Incarnation, drain.Revision = "earlier incarnation", f.readOwnership().Revision
	require.ErrorIs(t, f.sendCommand(drain), cluster.ErrStaleCommand)
	require.False(t, f.agent.Status().Draining)
}

func TestLateMoveIsRefusedAfterAMoveToTheOwner(t *testing.T) {
	f := newFixture(t, peerA)
	name := f.createRooms(10)[0].Name
	late := cluster.MoveRoom{RequestID: 1, Room: name, TargetName: peerA.Name, Revision: f.readOwnership().Revision}
	f.advanceTime(time.Second)
	f.stepAgent(cluster.MoveRoom{RequestID: 2, Room: name, TargetName: localNode.Name, Revision: f.readOwnership().Revision}, late)
	f.requireMoveError(1, cluster.ErrStaleCommand)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](f))
}

func TestFailedMoveFencesTheClaimThatItRequested(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(10)[0]
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 1, Room: id.Name}))
	f.stepAgent(buildPrepared(id, peerA))
	f.advanceTime(4 * time.Second)
	f.requireMoveError(1, cluster.ErrMoveFailed)
	late, err := f.store.Claim(t.Context(), store.Claim{Room: id.Name, PreviousEpoch: id.Epoch, Owner: peerA})
	require.NoError(t, err)
	require.False(t, late.Claimed)
	require.Equal(t, localNode, late.Ownership.Owner)
}

func TestFullClusterOpensARoomForAModeration(t *testing.T) {
	f := newFixture(t)
	f.createRooms(capacity)
	f.stepAgent(cluster.OpenRoom{Room: roomName})
	f.requireHandoverRequest(cluster.RoomID{Name: roomName}, localNode, store.ClaimCreate)
}

func TestNewAttemptOfASupersededDrainIsRefused(t *testing.T) {
	f := newFixture(t, peerA)
	drain := cluster.SetDraining{Draining: true, Incarnation: localNode.Incarnation, FirstRevision: f.readOwnership().Revision}
	f.advanceTime(time.Second)
	revision := f.readOwnership().Revision
	require.NoError(t, f.sendCommand(cluster.SetDraining{Incarnation: localNode.Incarnation, Revision: revision, FirstRevision: revision}))
	f.advanceTime(10 * time.Second)
	drain.Revision = f.readOwnership().Revision
	require.ErrorIs(t, f.sendCommand(drain), cluster.ErrSupersededRequest)
	require.False(t, f.agent.Status().Draining)
}

func TestMuteSupersedesOnlyMutesAndCloses(t *testing.T) {
	f := newFixture(t)
	id := f.createRooms(1)[0]
	f.advanceTime(time.Second)
	for _, attempt := range []struct {
		action         room.ModerationAction
		identity       string
		revisionOffset int64
		expected       error
	}{
		{room.ModerationMute, "alice", 5, nil},
		{room.ModerationBan, "alice", 2, nil},
		{room.ModerationMute, "alice", 4, cluster.ErrStaleCommand},
		{room.ModerationMute, "alice", 6, nil},
		{room.ModerationUnban, "alice", 1, cluster.ErrStaleCommand},
		{room.ModerationClose, "", 3, cluster.ErrStaleCommand},
		{room.ModerationClose, "", 7, nil},
	} {
		f.effects = nil
		moderate := replica.Moderate{Command: room.Moderation{Action: attempt.action, Identity: attempt.identity}}
		f.stepAgent(cluster.ModerateRoom{Room: id.Name, Moderate: moderate, Revision: id.Epoch + attempt.revisionOffset})
		require.ErrorIs(t, filterEffects[cluster.SendCommandResult](f)[0].Err, attempt.expected, attempt)
	}
}
