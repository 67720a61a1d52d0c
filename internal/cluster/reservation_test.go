package cluster_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
)

// buildAttempt returns an attempt of a new request. It renews a lease, so that its revision is new.
func (f *fixture) buildAttempt(id cluster.RoomID, action room.ModerationAction, identity string) cluster.ModerateRoom {
	_, err := f.store.RenewLease(f.t.Context(), localNode.Incarnation)
	require.NoError(f.t, err)
	attempt := f.buildModeration(id, identity)
	attempt.Moderate.Command.Action, attempt.Moderate.Command.IdempotencyKey = action, rand.Text()
	return attempt
}

// countAdmitted sends a command about identity in each tick of one second.
func (f *fixture) countAdmitted(id cluster.RoomID, action room.ModerationAction, identity string) (admittedCount int) {
	for range time.Second / tick {
		if f.sendCommand(f.buildAttempt(id, action, identity)) == nil {
			admittedCount++
		}
		f.advanceTime(tick)
	}
	return admittedCount
}

func TestThirdAttemptOfADistantSenderIsNotSuperseded(t *testing.T) {
	for _, test := range []struct {
		distant, frequent room.ModerationAction
		identity          string
	}{
		{room.ModerationClose, room.ModerationMute, ""},
		{room.ModerationBan, room.ModerationSetGrants, "alice"},
	} {
		f := newFixture(t)
		id := f.createRooms(1)[0]
		for _, expected := range []error{cluster.ErrStaleCommand, cluster.ErrStaleCommand, nil} {
			attempt := f.buildAttempt(id, test.distant, test.identity)
			attempt.Moderate.Command.IdempotencyKey, attempt.HasPrecondition = "distant", true
			f.countAdmitted(id, test.frequent, "alice")
			if test.identity != "" {
				require.NoError(t, f.sendCommand(f.buildAttempt(id, test.frequent, "bob")))
			}
			require.ErrorIs(t, f.sendCommand(attempt), expected, test.distant)
		}
		require.NoError(t, f.sendCommand(f.buildAttempt(id, test.frequent, "alice")))
	}
}

func TestBurstOfRefusedMutesDelaysNoBan(t *testing.T) {
	f := newFixture(t)
	id := f.createRooms(1)[0]
	for range 2 {
		attempt := f.buildAttempt(id, room.ModerationMute, "alice")
		f.countAdmitted(id, room.ModerationMute, "alice")
		for _, key := range []string{"a", "b", "c", "d"} {
			attempt.Moderate.Command.IdempotencyKey, attempt.HasPrecondition = key, true
			require.ErrorIs(t, f.sendCommand(attempt), cluster.ErrStaleCommand)
		}
	}
	require.NoError(t, f.sendCommand(f.buildAttempt(id, room.ModerationBan, "alice")))
}

func TestRefusedDeletionsDelayModerationsForALimitedTime(t *testing.T) {
	f := newFixture(t)
	id := f.createRooms(1)[0]
	requireMutes := func(areAdmitted bool) {
		t.Helper()
		require.Equal(t, areAdmitted, f.countAdmitted(id, room.ModerationMute, "alice") > 0)
	}
	for _, areAdmitted := range []bool{true, false, true, false} {
		f.stepAgent(cluster.RefusedDeletion{Room: id.Name})
		requireMutes(areAdmitted)
	}
	for range 4 {
		requireMutes(false)
	}
	requireMutes(true)
}
