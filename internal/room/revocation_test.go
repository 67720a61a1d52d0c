package room_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// skewedRoom is a room whose backend's clock is ahead by lead. Each step restores it from a snapshot, as a new owner does.
type skewedRoom struct {
	t     *testing.T
	lead  time.Duration
	batch *room.BatchBuilder
}

func newSkewedRoom(t *testing.T, lead time.Duration) *skewedRoom {
	return &skewedRoom{t: t, lead: lead, batch: room.State{}.BeginBatch(1, time.Now())}
}

func (r *skewedRoom) advanceTime(duration time.Duration) {
	restored, err := room.Restore(store.Log{SnapshotIndex: 1, Snapshot: r.batch.State.EncodeSnapshot()})
	require.NoError(r.t, err)
	r.batch = restored.State.BeginBatch(1, r.batch.Batch.Time.Add(duration))
}

// signToken takes 300 ms.
func (r *skewedRoom) signToken(identity string) auth.Claims {
	defer r.advanceTime(300 * time.Millisecond)
	issuedAt := r.batch.Batch.Time.Add(r.lead)
	return auth.Claims{Identity: identity, IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(time.Hour)}
}

func (r *skewedRoom) joinRoom(claims auth.Claims) (isAdmitted bool) {
	return r.batch.Join(room.HashSecret(rand.Text()), claims, protocol.Join{})
}

func (r *skewedRoom) revokeTokens(action room.ModerationAction) {
	r.advanceTime(time.Second)
	require.Nil(r.t, r.batch.Moderate(room.Moderation{IdempotencyKey: rand.Text(), Action: action, Identity: "alice"}).Error)
	r.advanceTime(time.Millisecond)
}

var revokingActions = []room.ModerationAction{room.ModerationRemove, room.ModerationClose}

func TestRevocationUsesTheClockLeadThatAnotherJoinHasShown(t *testing.T) {
	for _, action := range revokingActions {
		for _, lead := range []time.Duration{0, time.Second, 30 * time.Second, auth.MaxClockSkew} {
			for _, hasTutorLeft := range []bool{false, true} {
				r := newSkewedRoom(t, lead)
				require.True(t, r.joinRoom(r.signToken("tutor")))
				r.advanceTime(30 * time.Minute)
				if hasTutorLeft {
					r.batch.EndSession(r.batch.State.Sessions()[0].SecretHash, protocol.CodeSessionExpired)
				}
				unused := r.signToken("alice")
				r.revokeTokens(action)
				require.True(t, r.joinRoom(r.signToken("alice")), "new token after %s with a lead of %s", action, lead)
				r.advanceTime(10 * time.Minute)
				require.False(t, r.joinRoom(unused), "unused token after %s with a lead of %s", action, lead)
			}
		}
	}
}

func TestTokenWithAnUnknownClockLeadStaysRefusedAfterARevocation(t *testing.T) {
	for _, action := range revokingActions {
		r := newSkewedRoom(t, 30*time.Second)
		unused := r.signToken("alice")
		r.revokeTokens(action)
		require.False(t, r.joinRoom(unused), action)

		r.lead = 0
		require.True(t, r.joinRoom(r.signToken("alice")), "new token from a correct clock after %s", action)
		r.advanceTime(10 * time.Minute)
		require.False(t, r.joinRoom(unused), action)
	}
}

func TestTokenThatNoAllowedClockSignedBeforeTheRevocationIsAdmitted(t *testing.T) {
	r := newSkewedRoom(t, 30*time.Second)
	r.revokeTokens(room.ModerationClose)
	r.advanceTime(auth.MaxClockSkew - r.lead)
	require.True(t, r.joinRoom(r.signToken("alice")))
}

// The token is identical to one that a correct clock issues after the removal, which has to admit.
func TestKnownIssueTokenFromAnUnseenFastClockSurvivesIfItWaits(t *testing.T) {
	r := newSkewedRoom(t, 30*time.Second)
	unused := r.signToken("alice")
	r.revokeTokens(room.ModerationRemove)
	r.advanceTime(r.lead)
	require.True(t, r.joinRoom(unused))
}

func TestRejoinIsRefusedOnlyByARevocationAfterThePreviousToken(t *testing.T) {
	for _, action := range revokingActions {
		r := newSkewedRoom(t, 0)
		rejoinAfter := func(previous auth.Claims) (isAdmitted bool) {
			rejoin := &protocol.Rejoin{PreviousIssuedAt: float64(previous.IssuedAt.UnixMicro()) / 1e6}
			claims := r.signToken("alice")
			return r.batch.Join(room.HashSecret(rand.Text()), claims, protocol.Join{Rejoin: rejoin})
		}
		revoked := r.signToken("alice")
		require.True(t, r.joinRoom(revoked))
		r.revokeTokens(action)
		later := r.signToken("alice")
		require.False(t, rejoinAfter(revoked), action)
		require.True(t, rejoinAfter(later), action)
		require.False(t, rejoinAfter(later), "the identity is in the room")
	}
}
