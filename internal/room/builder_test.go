package room

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

var (
	startTime = time.Unix(1_800_000_000, 0)
	alice     = HashSecret("alice")
	bob       = HashSecret("bob")
	guest     = HashSecret("guest")
)

func newClaims(identity string) auth.Claims {
	return auth.Claims{Identity: identity, Name: identity, Grants: auth.AllGrants(), ExpiresAt: startTime.Add(time.Hour)}
}

// newTracks returns count tracks with the ids prefix0, prefix1 and so on.
func newTracks(prefix string, count int) (tracks []protocol.Track) {
	for index := range count {
		tracks = append(tracks, protocol.Track{ID: prefix + strconv.Itoa(index), Kind: protocol.KindScreen})
	}
	return tracks
}

// newRoom returns a room at sequence 3. Alice has track a0, Bob has b0 to b7 and auto-subscribes,
// and the guest has no grants.
func newRoom() *BatchBuilder {
	builder := State{}.BeginBatch(7, startTime)
	builder.Join(bob, newClaims("bob"), protocol.Join{AutoSubscribe: true, Tracks: newTracks("b", protocol.MaxTracksPerParticipant)})
	builder.Join(alice, newClaims("alice"), protocol.Join{Tracks: newTracks("a", 1)})
	builder.Join(guest, auth.Claims{Identity: "guest", ExpiresAt: startTime.Add(time.Second)}, protocol.Join{AutoSubscribe: true})
	return builder
}

// sendRequest submits the session's next request.
func sendRequest(builder *BatchBuilder, hash SecretHash, action protocol.Action, trackID string) protocol.Outcome {
	request := protocol.Request{ID: 1, Action: action, TrackID: trackID, Track: &protocol.Track{ID: trackID, Kind: protocol.KindVideo}}
	if session, live := builder.State.FindSession(hash); live {
		request.ID += session.LastRequestID()
	}
	outcome, _ := builder.Request(hash, request)
	return outcome
}

func requireEnded(t *testing.T, state State, hash SecretHash, code protocol.ErrorCode, lastSequence uint64) {
	t.Helper()
	_, live := state.FindSession(hash)
	require.False(t, live)
	ended, found := state.FindEndedSession(hash)
	require.True(t, found)
	require.Equal(t, code, ended.Reason.Code)
	require.Equal(t, lastSequence, ended.LastSequence)
}

func formatTracks(tracks []protocol.Track) string {
	return fmt.Sprint(convertAll(tracks, func(track protocol.Track) string { return fmt.Sprintf("{%s %s %t}", track.ID, track.Kind, track.Muted) }))
}

func TestAcceptedRequestProducesOneEvent(t *testing.T) {
	builder := newRoom()
	for index, step := range []struct {
		action                         protocol.Action
		eventType                      protocol.EventType
		trackID, tracks, subscriptions string
	}{
		{"publish", "published", "a1", "[{a0 screen false} {a1 video false}]", "[]"},
		{"unpublish", "unpublished", "a0", "[{a1 video false}]", "[]"},
		{"mute", "muted", "a1", "[{a1 video true}]", "[]"},
		{"mute", "muted", "a1", "[{a1 video true}]", "[]"},
		{"unmute", "unmuted", "a1", "[{a1 video false}]", "[]"},
		{"subscribe", "subscribed", "b3", "[{a1 video false}]", "[{b3 screen false}]"},
		{"subscribe", "subscribed", "b3", "[{a1 video false}]", "[{b3 screen false}]"},
		{"unsubscribe", "unsubscribed", "b3", "[{a1 video false}]", "[]"},
		{"leave", "left", "", "[]", "[]"},
	} {
		builder = builder.State.BeginBatch(9, startTime)
		expected := protocol.Outcome{RequestID: uint64(index + 1), Sequence: uint64(index + 4)}
		require.Equal(t, expected, sendRequest(builder, alice, step.action, step.trackID))
		events := builder.Batch.Events()
		require.Len(t, events, 1)
		require.Equal(t, expected, protocol.Outcome{RequestID: events[0].RequestID, Sequence: events[0].Sequence})
		require.Equal(t, step.eventType, events[0].Type)
		require.EqualValues(t, 9, events[0].Epoch)
		participant, _ := builder.State.FindParticipant("alice")
		require.Equal(t, step.tracks, formatTracks(participant.Tracks))
		require.Equal(t, step.subscriptions, formatTracks(slices.Collect(builder.State.Subscriptions("alice"))))
	}
	requireEnded(t, builder.State, alice, protocol.CodeSessionLeft, 12)
	require.EqualValues(t, 7, builder.State.Instance)
}

func TestRejectedRequestIsStoredWithoutEffect(t *testing.T) {
	for _, test := range []struct {
		hash     SecretHash
		action   protocol.Action
		trackID  string
		expected protocol.ErrorCode
	}{
		{guest, "publish", "g0", protocol.CodePermissionDenied},
		{guest, "subscribe", "a0", protocol.CodePermissionDenied},
		{guest, "unsubscribe", "a0", protocol.CodePermissionDenied},
		{alice, "publish", "a0", protocol.CodeTrackExists},
		{alice, "publish", "b0", protocol.CodeTrackExists},
		{bob, "publish", "b8", protocol.CodeTooManyTracks},
		{alice, "unpublish", "b0", protocol.CodeTrackNotFound},
		{alice, "mute", "b0", protocol.CodeTrackNotFound},
		{alice, "unmute", "absent", protocol.CodeTrackNotFound},
		{alice, "subscribe", "a0", protocol.CodeTrackNotFound},
		{alice, "unsubscribe", "absent", protocol.CodeTrackNotFound},
	} {
		t.Run(string(test.action)+" "+test.trackID, func(t *testing.T) {
			builder := newRoom()
			outcome := sendRequest(builder, test.hash, test.action, test.trackID)
			require.NotNil(t, outcome.Error)
			require.Equal(t, test.expected, outcome.Error.Code)
			require.Equal(t, newRoom().State.Roster, builder.State.Roster)
			session, _ := builder.State.FindSession(test.hash)
			require.Equal(t, []protocol.Outcome{outcome}, session.Outcomes)
		})
	}
}

func TestRefusedJoinStaysRefused(t *testing.T) {
	for _, test := range []struct {
		claims   auth.Claims
		tracks   []protocol.Track
		expected protocol.ErrorCode
	}{
		{auth.Claims{Identity: "alice", ExpiresAt: startTime}, nil, protocol.CodeTokenExpired},
		{auth.Claims{Identity: "alice", ExpiresAt: startTime.Add(time.Second)}, newTracks("c", 1), protocol.CodePermissionDenied},
		{newClaims("alice"), newTracks("b", 1), protocol.CodeTrackExists},
		{newClaims("carol"), slices.Repeat(newTracks("c", 1), 2), protocol.CodeTrackExists},
		{newClaims("carol"), newTracks("c", 9), protocol.CodeTooManyTracks},
	} {
		builder, hash := newRoom(), HashSecret("new")
		builder.Join(hash, test.claims, protocol.Join{Tracks: test.tracks})
		builder.Join(hash, newClaims("carol"), protocol.Join{})
		requireEnded(t, builder.State, hash, test.expected, 0)
		require.Equal(t, newRoom().State.Roster, builder.State.Roster)
	}
}

func TestFullRoomAcceptsOnlyAReplacement(t *testing.T) {
	builder := newRoom()
	for index := 4; index <= 101; index++ {
		builder.Join(HashSecret(strconv.Itoa(index)), newClaims(strconv.Itoa(index)), protocol.Join{})
	}
	requireEnded(t, builder.State, HashSecret("101"), protocol.CodeRoomFull, 0)
	sendRequest(builder, alice, "mute", "a0")

	builder.Join(HashSecret("new"), newClaims("alice"), protocol.Join{Tracks: newTracks("a", 2)})
	requireEnded(t, builder.State, alice, protocol.CodeSessionReplaced, 102)
	require.Equal(t, protocol.EventReplaced, builder.Batch.Events()[101].Type)
	require.Equal(t, protocol.Outcome{RequestID: 1, Sequence: 103}, sendRequest(builder, HashSecret("new"), "mute", "a1"))
}

func TestRepeatedAndOutOfOrderCommandsRecordNothing(t *testing.T) {
	builder := newRoom()
	sendRequest(builder, alice, "mute", "a0")
	sendRequest(builder, bob, "leave", "")
	builder = builder.State.BeginBatch(7, startTime)
	for _, hash := range []SecretHash{alice, bob} {
		builder.Join(hash, newClaims("carol"), protocol.Join{})
		builder.SetPresence(hash, protocol.PresenceConnected)
		for _, requestID := range []uint64{1, 3} {
			_, decided := builder.Request(hash, protocol.Request{ID: requestID, Action: protocol.ActionLeave})
			require.False(t, decided)
		}
	}
	builder.EndSession(bob, protocol.CodeSessionExpired)
	require.Empty(t, builder.Batch.Records)
}

func TestRemovingATrackRemovesItsExceptions(t *testing.T) {
	for name, removeTrack := range map[string]func(*BatchBuilder){
		"unpublish": func(b *BatchBuilder) { sendRequest(b, alice, "unpublish", "a0") },
		"leave":     func(b *BatchBuilder) { sendRequest(b, alice, "leave", "") },
		"expire":    func(b *BatchBuilder) { b.EndSession(alice, protocol.CodeSessionExpired) },
		"replace":   func(b *BatchBuilder) { b.Join(HashSecret("new"), newClaims("alice"), protocol.Join{}) },
	} {
		builder := newRoom()
		builder.Join(HashSecret("carol"), newClaims("carol"), protocol.Join{Tracks: newTracks("c", 2)})
		for _, trackID := range []string{"a0", "c1", "c1"} {
			sendRequest(builder, bob, "unsubscribe", trackID)
		}
		require.Equal(t, newTracks("c", 1), slices.Collect(builder.State.Subscriptions("bob")))
		removeTrack(builder)
		participant, _ := builder.State.FindParticipant("bob")
		require.Equal(t, []string{"c1"}, participant.Exceptions, name)
	}
}

func TestSessionStoresItsLast32Outcomes(t *testing.T) {
	builder := newRoom()
	var outcomes []protocol.Outcome
	for index := range 40 {
		outcomes = append(outcomes, sendRequest(builder, alice, "mute", "a"+strconv.Itoa(index%2)))
	}
	session, _ := builder.State.FindSession(alice)
	require.Equal(t, outcomes[8:], session.Outcomes)
	_, found := session.FindOutcome(8)
	require.False(t, found)
	outcome, _ := session.FindOutcome(9)
	require.Equal(t, outcomes[8], outcome)
}

func TestRoomClosesWhenItsLastEndedSessionExpires(t *testing.T) {
	for tokenLifetime, retention := range map[time.Duration]time.Duration{time.Second: time.Minute, time.Hour: time.Hour} {
		builder, expiry := State{}.BeginBatch(7, startTime), startTime.Add(retention)
		builder.Join(alice, auth.Claims{Identity: "alice", ExpiresAt: startTime.Add(tokenLifetime)}, protocol.Join{})
		require.False(t, builder.State.IsExpired(expiry))
		builder.EndSession(alice, protocol.CodeSessionExpired)
		require.False(t, builder.State.IsExpired(expiry.Add(-1)))
		require.True(t, builder.State.IsExpired(expiry))
		requireEnded(t, builder.State.BeginBatch(7, expiry.Add(-1)).State, alice, protocol.CodeSessionExpired, 2)
		require.Empty(t, builder.State.BeginBatch(7, expiry).State.ended)
	}
}

func TestRosterRejectsInconsistentEvents(t *testing.T) {
	for _, event := range []protocol.Event{
		{Sequence: 3, Type: "left", Identity: "alice"},
		{Sequence: 5, Type: "left", Identity: "alice"},
		{Sequence: 4, Type: "left", Identity: "carol"},
		{Sequence: 4, Type: "joined", Identity: "carol"},
		{Sequence: 4, Type: "joined", Identity: "alice", Participant: &protocol.Participant{Identity: "alice"}},
		{Sequence: 4, Type: "replaced", Identity: "alice", Participant: &protocol.Participant{Identity: "bob"}},
		{Sequence: 4, Type: "published", Identity: "alice"},
		{Sequence: 4, Type: "muted", Identity: "alice", TrackID: "b0"},
		{Sequence: 4, Type: "attributes"},
		{Sequence: 4, Type: "attributes", Attributes: &protocol.AttributeChange{Participants: byIdentity{"alice": {"a": "b"}, "carol": {"a": "b"}}}},
	} {
		applied, err := newRoom().State.Apply(event)
		require.Error(t, err, "%+v", event)
		require.Equal(t, newRoom().State.Roster, applied)
	}
}
