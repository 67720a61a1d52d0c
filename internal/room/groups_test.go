package room

import (
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/protocol"
)

func assignGroups(builder *BatchBuilder, action ModerationAction, members protocol.GroupMembers) ModerationResult {
	return builder.Moderate(Moderation{IdempotencyKey: rand.Text(), Action: action, Groups: members})
}

func enterGroup(builder *BatchBuilder, hash SecretHash, group string) *protocol.Error {
	session, _ := builder.State.FindSession(hash)
	outcome, _ := builder.Request(hash, protocol.Request{ID: session.LastRequestID() + 1, Action: protocol.ActionEnterGroup, Group: group})
	return outcome.Error
}

// joinGroupMember joins with one track, whose id is the identity.
func joinGroupMember(builder *BatchBuilder, secret, identity string, grantedGroups ...string) {
	claims := newClaims(identity)
	claims.Grants.Groups = grantedGroups
	builder.Join(HashSecret(secret), claims, protocol.Join{AutoSubscribe: true, Tracks: []protocol.Track{{ID: identity, Kind: protocol.KindAudio}}})
}

// newBreakout returns a room with ada and bob in group red, cy in blue, and dan and the tutor in the main group.
func newBreakout(t *testing.T) *BatchBuilder {
	builder := newFinalizedRoom()
	for _, identity := range []string{"ada", "bob", "cy", "dan"} {
		joinGroupMember(builder, identity, identity)
	}
	joinGroupMember(builder, "tutor", "tutor", protocol.AllGroups)
	builder.Join(recorder, newHiddenClaims("recorder", protocol.ParticipantRecorder), protocol.Join{AutoSubscribe: true})
	takeWebhooks(builder)
	sequence := builder.State.Sequence
	result := assignGroups(builder, ModerationReplaceGroups, protocol.GroupMembers{"red": {"ada", "bob", "absent"}, "blue": {"cy"}})
	require.Equal(t, ModerationResult{Sequence: sequence + 1, SessionCount: 3}, result)
	return builder
}

// describeSubscriptions returns "subscriber:publisher,publisher" for every session.
func describeSubscriptions(t *testing.T, state State) string {
	var descriptions []string
	for _, subscriber := range state.Participants() {
		trackIDs := convertAll(slices.Collect(state.Subscriptions(subscriber.Identity)), func(track protocol.Track) string { return track.ID })
		for _, publisher := range state.Participants() {
			require.Equal(t, slices.Contains(trackIDs, publisher.Identity), state.IsSubscribed(subscriber.Identity, publisher.Identity))
		}
		descriptions = append(descriptions, subscriber.Identity+":"+strings.Join(trackIDs, ","))
	}
	return strings.Join(descriptions, " ")
}

func TestGroupsSelectTheSubscriptions(t *testing.T) {
	const recorded = " recorder:ada,bob,cy,dan,tutor "
	builder, tutor := newBreakout(t), HashSecret("tutor")
	require.Equal(t, "ada:bob bob:ada cy: dan:tutor"+recorded+"tutor:dan", describeSubscriptions(t, builder.State))
	require.Nil(t, sendRequest(builder, HashSecret("cy"), protocol.ActionSubscribe, "ada").Error)
	require.Nil(t, sendRequest(builder, HashSecret("dan"), protocol.ActionUnsubscribe, "bob").Error)

	require.Nil(t, enterGroup(builder, tutor, "red"))
	require.Equal(t, "ada:bob,tutor bob:ada,tutor cy: dan:"+recorded+"tutor:ada,bob", describeSubscriptions(t, builder.State))
	require.Nil(t, enterGroup(builder, tutor, protocol.AllGroups))
	require.Equal(t, "ada:bob,tutor bob:ada,tutor cy:tutor dan:tutor"+recorded+"tutor:dan", describeSubscriptions(t, builder.State))
	assignGroups(builder, ModerationUpdateGroups, protocol.GroupMembers{"main": {"ada"}, "blue": {"bob"}})
	require.Equal(t, "ada:dan,tutor bob:cy,tutor cy:bob,tutor dan:ada,tutor"+recorded+"tutor:ada,dan", describeSubscriptions(t, builder.State))

	assignGroups(builder, ModerationReplaceGroups, protocol.GroupMembers{})
	require.Nil(t, builder.State.Room.Groups)
	require.Contains(t, describeSubscriptions(t, builder.State), "dan:ada,cy,tutor ", "an unsubscribe outlasts the groups")
	require.Equal(t, []string{"groups.changed", "groups.changed tutor", "groups.changed tutor", "groups.changed", "groups.changed"}, takeWebhooks(builder))
}

func TestParticipantCannotLeaveItsGroup(t *testing.T) {
	builder := newBreakout(t)
	moderateIdentity(builder, "ada", ModerationMute, protocol.KindAudio)
	for _, group := range []string{"main", "blue", "*"} {
		require.Equal(t, protocol.CodePermissionDenied, enterGroup(builder, HashSecret("ada"), group).Code)
	}
	joinGroupMember(builder, "reload", "ada")
	sendRequest(builder, HashSecret("bob"), protocol.ActionLeave, "")
	joinGroupMember(builder, "return", "bob", "red", "blue")
	joinGroupMember(builder, "absent", "absent")
	require.Contains(t, describeSubscriptions(t, builder.State), "absent:ada,bob ada:absent,bob bob:absent,ada ")
	require.Equal(t, protocol.CodePermissionDenied, enterGroup(builder, HashSecret("return"), "*").Code)
	require.Nil(t, enterGroup(builder, HashSecret("return"), "blue"))
	assignGroups(builder, ModerationReplaceGroups, protocol.GroupMembers{"blue": {"ada", "cy"}})
	require.False(t, builder.State.AllowsMedia("cy", "ada"), "the mute is kept")
	require.True(t, builder.State.AllowsMedia("ada", "cy"))

	moderateIdentity(builder, "tutor", ModerationSetGrants)
	require.Equal(t, protocol.CodePermissionDenied, enterGroup(builder, HashSecret("tutor"), "blue").Code)
}

func TestMessageIsAddressedWithinTheSendersGroup(t *testing.T) {
	const refused = "refused"
	state := newBreakout(t).State
	for _, test := range []struct{ sender, group, to, expected string }{
		{"ada", "", "", "red"}, {"ada", "red", "", "red"}, {"dan", "", "", "main"}, {"tutor", "", "", "main"},
		{"ada", "blue", "", refused}, {"ada", "main", "", refused}, {"ada", "*", "", refused}, {"dan", "*", "", refused},
		{"tutor", "blue", "", "blue"}, {"tutor", "*", "", ""},
		{"", "", "", ""}, {"", "red", "", "red"}, {"recorder", "", "", ""}, {"recorder", "blue", "", "blue"},
		{"ada", "", "bob", ""}, {"ada", "", "absent", ""}, {"ada", "", "tutor", ""}, {"tutor", "", "cy", ""}, {"", "", "cy", ""},
		{"ada", "", "cy", refused}, {"ada", "", "dan", refused}, {"ada", "", "bob,cy", refused}, {"dan", "", "ada", refused},
	} {
		content := protocol.MessageContent{Topic: "chat", Group: test.group}
		if test.to != "" {
			content.To = strings.Split(test.to, ",")
		}
		if message, err := state.BuildMessage(test.sender, content); test.expected == refused {
			require.Equal(t, protocol.CodeNotInGroup, err.Code, test)
		} else {
			require.Nil(t, err, test)
			require.Equal(t, test.expected, message.Group, test)
		}
	}
}

func TestMessageOfAGroupThatHasEndedIsRefused(t *testing.T) {
	builder := newBreakout(t)
	assignGroups(builder, ModerationReplaceGroups, protocol.GroupMembers{})
	_, err := builder.State.BuildMessage("ada", protocol.MessageContent{Topic: "chat", Group: "red"})
	require.Equal(t, protocol.CodeNotInGroup, err.Code)
}

func TestAssignmentAboveItsLimitsHasNoEffect(t *testing.T) {
	builder, members := newBreakout(t), protocol.GroupMembers{}
	for index := range protocol.MaxAssignedIdentities {
		members["green"] = append(members["green"], strconv.Itoa(index))
	}
	require.Nil(t, members.Validate())
	before := builder.State.Roster
	require.Equal(t, protocol.CodeAssignmentTooLarge, assignGroups(builder, ModerationUpdateGroups, members).Error.Code)
	require.Equal(t, before, builder.State.Roster)
	require.Nil(t, assignGroups(builder, ModerationReplaceGroups, members).Error)
	require.Equal(t, protocol.CodeAssignmentTooLarge, enterGroup(builder, HashSecret("tutor"), "green").Code)
}

func TestRepeatedAssignmentUndoesNoLaterOne(t *testing.T) {
	builder := newBreakout(t)
	command := Moderation{IdempotencyKey: "first", Action: ModerationReplaceGroups, Groups: protocol.GroupMembers{"a": {"ada"}}}
	first := builder.Moderate(command)
	assignGroups(builder, ModerationReplaceGroups, protocol.GroupMembers{"b": {"ada"}})
	require.Equal(t, first, builder.Moderate(command))
	require.Equal(t, protocol.Groups{"ada": "b"}, builder.State.Room.Groups)
	command.Groups = protocol.GroupMembers{"a": {"bob"}}
	require.Equal(t, CodeIdempotencyKeyReused, builder.Moderate(command).Error.Code)
}

func TestGroupsEndWithAClosingOrAnHourAfterTheLastLeave(t *testing.T) {
	closed := newBreakout(t)
	closed.Moderate(Moderation{IdempotencyKey: "close", Action: ModerationClose})
	require.Nil(t, closed.State.Room.Groups)

	prepared := newFinalizedRoom()
	assignGroups(prepared, ModerationReplaceGroups, protocol.GroupMembers{"red": {"ada"}})
	expiry := prepared.Batch.Time.Add(messages.EmptyRoomRetention)
	require.Equal(t, protocol.Groups{"ada": "red"}, prepared.State.BeginBatch(8, expiry.Add(-time.Second)).State.Room.Groups)
	require.Nil(t, prepared.State.BeginBatch(8, expiry).State.Room.Groups)
	require.True(t, prepared.State.IsExpired(expiry))
}

func TestUnchangedAssignmentOfAnEmptyRoomLastsAnHourToo(t *testing.T) {
	for _, action := range []ModerationAction{ModerationReplaceGroups, ModerationUpdateGroups} {
		first, members := newFinalizedRoom(), protocol.GroupMembers{"red": {"ada"}}
		assignGroups(first, action, members)
		second := first.State.BeginBatch(8, first.Batch.Time.Add(messages.EmptyRoomRetention-time.Minute))
		takeWebhooks(second)
		require.Nil(t, assignGroups(second, action, members).Error)
		require.Empty(t, takeWebhooks(second))
		expiry := second.Batch.Time.Add(messages.EmptyRoomRetention)
		require.Equal(t, protocol.Groups{"ada": "red"}, second.State.GetGroups(expiry.Add(-time.Second)))
		require.Nil(t, second.State.GetGroups(expiry))
	}
}

func TestGroupsNeedTheFinalization(t *testing.T) {
	builder := State{}.BeginBatch(7, startTime)
	joinGroupMember(builder, "tutor", "tutor", protocol.AllGroups)
	require.Equal(t, protocol.CodeNotFinalized, enterGroup(builder, HashSecret("tutor"), "red").Code)
	require.Equal(t, protocol.CodeRetry, assignGroups(builder, ModerationReplaceGroups, protocol.GroupMembers{"red": {"tutor"}}).Error.Code)
	require.Nil(t, builder.State.Room.Groups)
}
