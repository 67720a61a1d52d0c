package room

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/protocol"
)

type byIdentity = map[string]protocol.Attributes

func admitAll() *protocol.Error { return nil }

func newStudentClaims(identity string) auth.Claims {
	claims := newClaims(identity)
	claims.Attributes, claims.Grants.Attributes = protocol.Attributes{"role": "student"}, protocol.AttributeGrants{Own: []string{"hand", "name", "note"}}
	return claims
}

// newClass returns a room at sequence 2, whose tutor is alice and whose student is bob.
func newClass() *BatchBuilder {
	builder, tutor := newFinalizedRoom(), newClaims("alice")
	tutor.Attributes, tutor.Grants.Attributes = protocol.Attributes{"role": "tutor"}, protocol.AttributeGrants{Others: []string{"hand"}, Room: []string{"spotlight"}}
	joinWithClaims(builder, alice, tutor)
	joinWithClaims(builder, bob, newStudentClaims("bob"))
	return builder
}

func requestChange(builder *BatchBuilder, hash SecretHash, change protocol.AttributeChange) *protocol.Error {
	session, _ := builder.State.FindSession(hash)
	outcome, _ := builder.Send(hash, protocol.Request{ID: session.LastRequestID() + 1, Action: protocol.ActionSetAttributes, Attributes: &change}, admitAll)
	return outcome.Error
}

func commandChange(builder *BatchBuilder, change protocol.AttributeChange) *protocol.Error {
	return builder.SendAsBackend(Moderation{IdempotencyKey: rand.Text(), Action: ModerationSetAttributes, Attributes: &change}, admitAll).Error
}

func TestRejectedAttributeChangeHasNoEffect(t *testing.T) {
	spotlight := protocol.Attributes{"spotlight": "bob"}
	for expected, test := range map[string]struct {
		author SecretHash
		change protocol.AttributeChange
	}{
		"permission_denied: grant attributes.own does not list role":       {bob, protocol.AttributeChange{Participants: byIdentity{"bob": {"hand": "up", "role": "tutor"}}}},
		"permission_denied: grant attributes.own does not list hand":       {alice, protocol.AttributeChange{Participants: byIdentity{"alice": {"hand": "up"}}}},
		"permission_denied: grant attributes.others does not list hand":    {bob, protocol.AttributeChange{Participants: byIdentity{"alice": {"hand": ""}, "bob": {"hand": "up"}}}},
		"permission_denied: grant attributes.others does not list name":    {alice, protocol.AttributeChange{Room: spotlight, Participants: byIdentity{"bob": {"name": "B"}}}},
		"permission_denied: grant attributes.room does not list spotlight": {bob, protocol.AttributeChange{Room: spotlight}},
		"participant_not_found: room has no participant carol":             {alice, protocol.AttributeChange{Room: spotlight, Participants: byIdentity{"carol": {"hand": "up"}}}},
		"participant_not_found: room has no participant recorder":          {alice, protocol.AttributeChange{Participants: byIdentity{"recorder": {"hand": "up"}}}},
		"attributes_too_large: participant would have 2049 bytes of attributes, the limit is 2048": {
			bob, protocol.AttributeChange{Participants: byIdentity{"bob": {"note": strings.Repeat("x", 2049-len("noterolestudent"))}}},
		},
	} {
		builder := newClass()
		joinWithClaims(builder, recorder, newHiddenClaims("recorder", protocol.ParticipantRecorder))
		before := builder.State.Roster
		require.EqualError(t, requestChange(builder, test.author, test.change), expected)
		require.Equal(t, before, builder.State.Roster)
	}
}

func TestOneEventChangesTheRoomAndParticipants(t *testing.T) {
	builder := newClass()
	builder.WebhookFilter.AttributeKeys = []string{"name"}
	takeWebhooks(builder)
	for range 2 {
		require.Nil(t, requestChange(builder, bob, protocol.AttributeChange{Participants: byIdentity{"bob": {"hand": "up", "name": "Robert"}}}))
	}
	student, _ := builder.State.FindParticipant("bob")
	require.Equal(t, "Robert", student.Name)
	require.Equal(t, protocol.Attributes{"role": "student", "hand": "up"}, student.Attributes)
	require.Equal(t, map[string]uint64{"hand": 3, "name": 3}, student.AttributeSequences, "an equal value keeps its position in the queue")

	require.Nil(t, requestChange(builder, alice, protocol.AttributeChange{
		Room: protocol.Attributes{"spotlight": "bob"}, Participants: byIdentity{"bob": {"hand": ""}, "has left": {"hand": ""}},
	}))
	student, _ = builder.State.FindParticipant("bob")
	require.EqualValues(t, 5, builder.State.Sequence)
	require.Equal(t, protocol.Attributes{"role": "student"}, student.Attributes)
	require.Equal(t, protocol.Attributes{"spotlight": "bob"}, builder.State.Room.Attributes)

	require.Equal(t, []string{"attributes.changed bob", "attributes.changed bob"}, takeWebhooks(builder))
	webhooks := builder.Batch.Webhooks()
	require.Equal(t, &protocol.AttributeChange{Participants: byIdentity{"bob": {"name": "Robert"}}}, webhooks[len(webhooks)-1].Attributes)
}

func TestReplacingSessionKeepsTheValuesThatItsTokenDoesNotSet(t *testing.T) {
	builder, reload := newClass(), newStudentClaims("bob")
	require.Nil(t, commandChange(builder, protocol.AttributeChange{Participants: byIdentity{"bob": {"hand": "up", "role": "assistant", "name": "Robert"}}}))
	reload.Name = ""
	joinWithClaims(builder, HashSecret("reload"), reload)
	student, _ := builder.State.FindParticipant("bob")
	require.Equal(t, "Robert", student.Name)
	require.Equal(t, protocol.Attributes{"role": "student", "hand": "up"}, student.Attributes)
	require.Equal(t, map[string]uint64{"hand": 3, "name": 3}, student.AttributeSequences)

	joinWithClaims(builder, HashSecret("without role"), newClaims("alice"))
	tutor, _ := builder.State.FindParticipant("alice")
	require.Empty(t, tutor.Attributes, "the values of an earlier token are not inherited")
}

func TestChangedGrantsLimitAttributes(t *testing.T) {
	builder, raiseHand := newClass(), protocol.AttributeChange{Participants: byIdentity{"bob": {"hand": "up"}}}
	grants := protocol.Grants{Attributes: protocol.AttributeGrants{Own: []string{"name"}, Room: []string{"spotlight"}}}
	builder.Moderate(Moderation{IdempotencyKey: "grants", Action: ModerationSetGrants, Identity: "bob", Grants: grants})
	require.Equal(t, protocol.CodePermissionDenied, requestChange(builder, bob, raiseHand).Code)
	require.Nil(t, requestChange(builder, bob, protocol.AttributeChange{Room: protocol.Attributes{"spotlight": "bob"}}))

	later := newStudentClaims("bob")
	later.ExpiresAt = later.ExpiresAt.Add(time.Hour)
	joinWithClaims(builder, HashSecret("later"), later)
	session, _ := builder.State.FindSession(HashSecret("later"))
	require.Equal(t, protocol.AttributeGrants{Own: []string{"name"}}, session.Grants.Attributes)
}

func TestRoomAttributesAreLimitedAndEndWithTheLesson(t *testing.T) {
	builder := newFinalizedRoom()
	for index := range protocol.MaxRoomAttributes {
		require.Nil(t, commandChange(builder, protocol.AttributeChange{Room: protocol.Attributes{strconv.Itoa(index): "x"}}))
	}
	require.Equal(t, protocol.CodeAttributesTooLarge, commandChange(builder, protocol.AttributeChange{Room: protocol.Attributes{"new": "x"}}).Code)
	require.Nil(t, commandChange(builder, protocol.AttributeChange{Room: protocol.Attributes{"new": "x", "0": ""}}))

	expiry := startTime.Add(messages.EmptyRoomRetention)
	require.Equal(t, expiry, builder.State.GetExpiry())
	require.Empty(t, builder.State.BeginBatch(7, expiry).State.Room.Attributes)
	joinWithClaims(builder, alice, newClaims("alice"))
	require.Len(t, builder.State.BeginBatch(7, expiry.Add(time.Hour)).State.Room.Attributes, protocol.MaxRoomAttributes)
	require.EqualValues(t, 1, moderateIdentity(builder, "", ModerationClose).SessionCount)
	require.Empty(t, builder.State.Room.Attributes)
}

func TestRepeatedAttributeCommandChangesNothing(t *testing.T) {
	builder := newClass()
	newCommand := func(value string) Moderation {
		change := protocol.AttributeChange{Room: protocol.Attributes{}}
		for index := range 20 {
			change.Room[fmt.Sprint("key", index)] = value
		}
		return Moderation{IdempotencyKey: "key", Action: ModerationSetAttributes, Attributes: &change}
	}
	first := builder.SendAsBackend(newCommand("first"), admitAll)
	require.Nil(t, commandChange(builder, *newCommand("second").Attributes))
	require.Equal(t, first, builder.SendAsBackend(newCommand("first"), admitAll))
	require.Equal(t, CodeIdempotencyKeyReused, builder.SendAsBackend(newCommand("third"), admitAll).Error.Code)
	require.Equal(t, newCommand("second").Attributes.Room, builder.State.Room.Attributes)
}
