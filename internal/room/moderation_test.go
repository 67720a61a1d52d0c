package room

import (
	"crypto/rand"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

// moderateIdentity submits a command under a new key. kinds are the ones to mute, or to allow publishing.
func moderateIdentity(builder *BatchBuilder, identity string, action ModerationAction, kinds ...protocol.TrackKind) ModerationResult {
	return builder.Moderate(Moderation{IdempotencyKey: rand.Text(), Action: action, Identity: identity, Kinds: kinds, Grants: protocol.Grants{Publish: kinds}})
}

// sendUnmute submits the session's next request as a client that has applied the event sequence.
func sendUnmute(builder *BatchBuilder, hash SecretHash, trackID string, sequence uint64) *protocol.Error {
	session, _ := builder.State.FindSession(hash)
	outcome, _ := builder.Request(hash, protocol.Request{ID: session.LastRequestID() + 1, Action: protocol.ActionUnmute, TrackID: trackID, Sequence: sequence})
	return outcome.Error
}

func isTrackMuted(t *testing.T, builder *BatchBuilder, trackID string) bool {
	t.Helper()
	track, _, found := builder.State.FindTrack(trackID)
	require.True(t, found, "track %s", trackID)
	return track.Muted
}

// attemptJoin joins with a token that was issued at startTime plus issueDelay, and returns the code of a refusal.
func attemptJoin(builder *BatchBuilder, identity string, issueDelay time.Duration) protocol.ErrorCode {
	claims, hash := newClaims(identity), HashSecret(rand.Text())
	claims.IssuedAt, claims.ExpiresAt = startTime.Add(issueDelay), builder.Batch.Time.Add(time.Hour)
	builder.Join(hash, claims, protocol.Join{})
	if ended, refused := builder.State.FindEndedSession(hash); refused {
		return ended.Reason.Code
	}
	return ""
}

func TestModeratorMuteYieldsOnlyToALaterUnmute(t *testing.T) {
	builder := newRoom()
	sendRequest(builder, alice, "publish", "camera")
	require.Equal(t, ModerationResult{Sequence: 5, SessionCount: 1}, moderateIdentity(builder, "alice", ModerationMute, protocol.KindScreen))
	require.False(t, isTrackMuted(t, builder, "camera"))
	require.False(t, isTrackMuted(t, builder, "b0"))

	require.Nil(t, sendUnmute(builder, alice, "camera", 4))
	require.Equal(t, protocol.CodeMutedByModerator, sendUnmute(builder, alice, "a0", 4).Code)
	require.True(t, isTrackMuted(t, builder, "a0"))
	require.Nil(t, sendUnmute(builder, alice, "a0", 5))
	require.False(t, isTrackMuted(t, builder, "a0"))
	require.Empty(t, builder.State.Restrictions(startTime))
}

func TestModeratorMuteAppliesToNewTracksAndSessions(t *testing.T) {
	builder, carol := newRoom(), HashSecret("carol")
	require.Zero(t, moderateIdentity(builder, "carol", ModerationMute, protocol.KindScreen, protocol.KindVideo).SessionCount)
	builder.Join(carol, newClaims("carol"), protocol.Join{Tracks: newTracks("c", 1)})
	sendRequest(builder, carol, "publish", "camera")
	require.True(t, isTrackMuted(t, builder, "c0"))
	require.True(t, isTrackMuted(t, builder, "camera"))

	require.Nil(t, sendUnmute(builder, carol, "camera", builder.State.Sequence))
	builder.Join(HashSecret("reload"), newClaims("carol"), protocol.Join{Tracks: append(newTracks("c", 1), protocol.Track{ID: "camera", Kind: "video"})})
	require.True(t, isTrackMuted(t, builder, "c0"))
	require.False(t, isTrackMuted(t, builder, "camera"))
}

func TestChangedGrantsRemoveTracksAndSubscriptionsInOneEvent(t *testing.T) {
	builder := newRoom()
	sendRequest(builder, bob, "unpublish", "b7")
	sendRequest(builder, bob, "publish", "camera")
	sendRequest(builder, bob, "unsubscribe", "a0")
	sendRequest(builder, alice, "subscribe", "b0")
	sendRequest(builder, alice, "subscribe", "camera")

	require.Equal(t, ModerationResult{Sequence: 9, SessionCount: 1}, moderateIdentity(builder, "bob", ModerationSetGrants, protocol.KindVideo))
	participants := builder.State.Participants()
	require.Equal(t, []string{"camera"}, participants[0].Exceptions)
	require.Equal(t, []protocol.Track{{ID: "camera", Kind: "video"}}, participants[1].Tracks)
	require.Zero(t, builder.State.CountSubscriptions("bob"))
	require.Equal(t, protocol.CodePermissionDenied, sendRequest(builder, bob, "subscribe", "a0").Error.Code)
}

func TestChangedGrantsOverrideTheTokenOfALaterJoin(t *testing.T) {
	builder, reloaded := newRoom(), HashSecret("reload")
	moderateIdentity(builder, "bob", ModerationSetGrants)
	builder.Join(reloaded, newClaims("bob"), protocol.Join{AutoSubscribe: true, Tracks: newTracks("b", 1)})
	require.Empty(t, builder.State.Participants()[1].Tracks)
	require.Zero(t, builder.State.CountSubscriptions("bob"))
	require.Equal(t, protocol.CodePermissionDenied, sendRequest(builder, reloaded, "publish", "camera").Error.Code)

	builder.Moderate(Moderation{Action: ModerationSetGrants, Identity: "bob", Grants: auth.AllGrants()})
	require.Equal(t, newTracks("a", 1), slices.Collect(builder.State.Subscriptions("bob")), "the join's rule applies again")
	require.Nil(t, sendRequest(builder, reloaded, "publish", "camera").Error)
}

func TestRemovalRevokesOnlyOlderTokens(t *testing.T) {
	builder := newRoom()
	moderateIdentity(builder, "alice", ModerationRemove)
	requireEnded(t, builder.State, alice, protocol.CodeSessionRemoved, 4)
	require.Equal(t, protocol.CodeTokenRevoked, attemptJoin(builder, "alice", 0))
	require.Empty(t, attemptJoin(builder, "carol", 0))
	require.Empty(t, attemptJoin(builder, "alice", time.Second))
	require.Equal(t, protocol.CodeTokenRevoked, attemptJoin(builder, "alice", 0))
}

func TestBanRefusesEveryTokenUntilItIsLifted(t *testing.T) {
	builder := newRoom()
	moderateIdentity(builder, "alice", ModerationBan)
	requireEnded(t, builder.State, alice, protocol.CodeBanned, 4)
	require.Equal(t, protocol.CodeBanned, attemptJoin(builder, "alice", time.Second))
	moderateIdentity(builder, "alice", ModerationUnban)
	require.Empty(t, attemptJoin(builder, "alice", 0))
}

func TestCloseEndsEverySessionAndKeepsOnlyBans(t *testing.T) {
	builder := newRoom()
	moderateIdentity(builder, "alice", ModerationSetGrants)
	moderateIdentity(builder, "carol", ModerationBan)
	require.Equal(t, ModerationResult{Sequence: 7, SessionCount: 3}, moderateIdentity(builder, "", ModerationClose))
	requireEnded(t, builder.State, guest, protocol.CodeRoomClosed, 7)
	require.Len(t, builder.State.Restrictions(startTime), 1)
	require.Equal(t, protocol.CodeTokenRevoked, attemptJoin(builder, "dave", 0))
	require.Equal(t, protocol.CodeBanned, attemptJoin(builder, "carol", time.Second))
	require.Empty(t, attemptJoin(builder, "alice", time.Second))
}

func TestEmptyRoomIsKeptWhileItLimitsValidTokens(t *testing.T) {
	for action, retention := range map[ModerationAction]time.Duration{
		ModerationMute:      time.Hour, // the lifetime of the sessions' tokens
		ModerationClose:     auth.MaxTokenLifetime,
		ModerationSetGrants: auth.MaxTokenLifetime, ModerationRemove: auth.MaxTokenLifetime, ModerationBan: auth.MaxTokenLifetime,
	} {
		builder, expiry := newRoom(), startTime.Add(retention)
		moderateIdentity(builder, "alice", action, protocol.KindAudio)
		for _, hash := range []SecretHash{alice, bob, guest} {
			builder.EndSession(hash, protocol.CodeSessionExpired)
		}
		require.False(t, builder.State.IsExpired(expiry.Add(-1)), action)
		require.True(t, builder.State.IsExpired(expiry), action)
		require.Empty(t, attemptJoin(builder.State.BeginBatch(7, expiry), "alice", 0), action)
	}
}

func TestRepeatedIdempotencyKeyRecordsNothing(t *testing.T) {
	builder := newRoom()
	mute := Moderation{IdempotencyKey: "key", Action: ModerationMute, Identity: "alice", Kinds: []protocol.TrackKind{"screen"}}
	expected := builder.Moderate(mute)
	require.Nil(t, sendUnmute(builder, alice, "a0", expected.Sequence))

	builder = builder.State.BeginBatch(9, startTime)
	require.Equal(t, expected, builder.Moderate(mute))
	mute.Identity = "bob"
	require.Equal(t, CodeIdempotencyKeyReused, builder.Moderate(mute).Error.Code)
	require.Empty(t, builder.Batch.Records)
}

func TestRestrictionLimitRejectsOnlyNewAbsentIdentities(t *testing.T) {
	builder := newRoom()
	for index := range maxRestrictions {
		require.Nil(t, moderateIdentity(builder, strconv.Itoa(index), ModerationBan).Error)
	}
	require.Equal(t, CodeTooManyRestrictions, moderateIdentity(builder, "carol", ModerationBan).Error.Code)
	require.Len(t, builder.State.Restrictions(startTime), maxRestrictions)
	require.Nil(t, moderateIdentity(builder, "1", ModerationRemove).Error)
	require.Nil(t, moderateIdentity(builder, "0", ModerationUnban).Error)
	require.Nil(t, moderateIdentity(builder, "carol", ModerationBan).Error)

	require.Equal(t, ModerationResult{Sequence: 4, SessionCount: 1}, moderateIdentity(builder, "alice", ModerationMute, protocol.KindScreen))
	for index := range maxKnownIdentities - maxRestrictions - 3 {
		identity := "student" + strconv.Itoa(index)
		require.Empty(t, attemptJoin(builder, identity, 0))
		require.Nil(t, moderateIdentity(builder, identity, ModerationBan).Error)
	}
	require.Equal(t, protocol.CodeRoomFull, attemptJoin(builder, "dave", 0))
	require.Empty(t, attemptJoin(builder, "bob", 0))
	require.Nil(t, moderateIdentity(builder, "bob", ModerationRemove).Error)
}

// restoreSnapshot returns a builder at startTime plus delay, whose state has passed through a snapshot.
func restoreSnapshot(t *testing.T, builder *BatchBuilder, delay time.Duration) *BatchBuilder {
	t.Helper()
	state, err := decodeSnapshot(builder.State.EncodeSnapshot())
	require.NoError(t, err)
	return state.BeginBatch(9, startTime.Add(delay))
}

func TestRevocationCoversAUsedTokenWhoseIssueTimeIsAhead(t *testing.T) {
	const skew = 30 * time.Second
	for _, action := range []ModerationAction{ModerationRemove, ModerationClose} {
		for _, isReplaced := range []bool{false, true} {
			builder := newRoom()
			require.Empty(t, attemptJoin(builder, "carol", skew))
			if isReplaced {
				require.Empty(t, attemptJoin(builder, "carol", 0))
			}
			builder = restoreSnapshot(t, builder, time.Second)
			moderateIdentity(builder, "carol", action)
			moderateIdentity(builder, "carol", action)
			require.Equal(t, protocol.CodeTokenRevoked, attemptJoin(builder, "carol", skew), action)
			require.Equal(t, startTime.Add(skew+time.Second+auth.MaxTokenLifetime), builder.State.GetExpiry(), action)
			require.Empty(t, attemptJoin(builder, "carol", skew+time.Second+time.Millisecond), action)
		}
	}
}

func TestModerationOfADeviceKindCoversItsScreenKind(t *testing.T) {
	for deviceKind, screenKind := range map[protocol.TrackKind]protocol.TrackKind{"audio": "screen_audio", "video": "screen"} {
		builder := newRoom()
		publishTrack := func(requestID uint64, trackID string) *protocol.Error {
			outcome, _ := builder.Request(alice, protocol.Request{ID: requestID, Action: "publish", Track: &protocol.Track{ID: trackID, Kind: screenKind}})
			return outcome.Error
		}
		require.Nil(t, publishTrack(1, "earlier"))
		moderateIdentity(builder, "alice", ModerationMute, deviceKind)
		require.Nil(t, publishTrack(2, "later"))
		require.True(t, isTrackMuted(t, builder, "earlier"), screenKind)
		require.True(t, isTrackMuted(t, builder, "later"), screenKind)

		otherKinds := slices.DeleteFunc(auth.AllGrants().Publish, func(kind protocol.TrackKind) bool { return kind == deviceKind })
		moderateIdentity(builder, "alice", ModerationSetGrants, otherKinds...)
		_, _, found := builder.State.FindTrack("earlier")
		require.False(t, found, screenKind)
		require.Equal(t, protocol.CodePermissionDenied, publishTrack(3, "last").Code)
		require.Len(t, builder.State.Sessions()[0].Grants.Publish, 2)
	}
}

func TestWidenedGrantsApplyOnlyToCurrentTokens(t *testing.T) {
	current := newClaims("carol")
	current.IssuedAt, current.Grants = startTime, protocol.Grants{Publish: []protocol.TrackKind{"video"}}
	signedLater, signedInAdvance := current, current
	signedLater.IssuedAt, signedInAdvance.ExpiresAt = startTime.Add(time.Second), startTime.Add(25*time.Hour)
	builder := newRoom()
	joinWithClaims := func(claims auth.Claims) []protocol.TrackKind {
		hash := HashSecret(rand.Text())
		require.True(t, builder.Join(hash, claims, protocol.Join{}))
		session, _ := builder.State.FindSession(hash)
		return session.Grants.Publish
	}
	joinWithClaims(current)
	moderateIdentity(builder, "carol", ModerationSetGrants, protocol.KindAudio)
	builder = restoreSnapshot(t, builder, time.Minute)
	moderateIdentity(builder, "carol", ModerationMute, protocol.KindAudio)

	require.Empty(t, joinWithClaims(signedLater))
	require.Empty(t, joinWithClaims(signedInAdvance))
	require.Equal(t, []protocol.TrackKind{"audio"}, joinWithClaims(current))
}

func TestEmptyRoomKeepsItsIdempotencyKeys(t *testing.T) {
	builder, ban := State{}.BeginBatch(7, startTime), Moderation{IdempotencyKey: "ban", Action: ModerationBan, Identity: "carol"}
	builder.Moderate(ban)
	moderateIdentity(builder, "carol", ModerationUnban)
	builder = restoreSnapshot(t, builder, auth.MaxTokenLifetime-time.Second)
	require.False(t, builder.State.IsExpired(builder.Batch.Time))
	require.True(t, builder.State.IsExpired(builder.Batch.Time.Add(time.Second)))
	builder.Moderate(ban)
	require.Empty(t, builder.Batch.Records)
}
