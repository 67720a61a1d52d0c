package room

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

// joinStudent joins with trackCount tracks, and returns the refusal or nil. secret differs from identity in a replacement.
func joinStudent(builder *BatchBuilder, secret, identity string, trackCount int) *protocol.Error {
	hash := HashSecret(secret)
	if builder.Join(hash, newClaims(identity), protocol.Join{AutoSubscribe: true, Tracks: newTracks(identity+"-", trackCount)}) {
		return nil
	}
	ended, _ := builder.State.FindEndedSession(hash)
	return &ended.Reason
}

func newLecture(t *testing.T, isFinalized bool, studentCount, trackCount int) *BatchBuilder {
	builder := State{IsFinalized: isFinalized}.BeginBatch(1, startTime)
	for index := range studentCount {
		require.Nil(t, joinStudent(builder, fmt.Sprint("s", index), fmt.Sprint("s", index), trackCount))
	}
	return builder
}

func TestRoomExceedsThePreviousReleaseOnlyOnceFinalized(t *testing.T) {
	builder := newLecture(t, false, protocol.MaxBaseParticipants, 1)
	refusal := joinStudent(builder, "late", "late", 1)
	require.Equal(t, protocol.CodeRoomFull, refusal.Code)
	require.Contains(t, refusal.Message, "rsfu upgrade finalize")
	require.Nil(t, joinStudent(builder, "reload", "s0", 1))
	builder.MarkFinalized()
	require.Nil(t, joinStudent(builder, "later", "late", 1))
}

func TestRoomLimitsItsTracks(t *testing.T) {
	builder := newLecture(t, true, protocol.MaxRoomTracks/4, 4)
	require.Equal(t, protocol.CodeTooManyTracks, joinStudent(builder, "late", "late", 1).Code)
	require.Nil(t, joinStudent(builder, "listener", "listener", 0))
	require.Nil(t, joinStudent(builder, "reload", "s0", 4), "a replacement frees its own tracks")
	require.Equal(t, protocol.CodeTooManyTracks, sendRequest(builder, HashSecret("listener"), protocol.ActionPublish, "new").Error.Code)
	require.Nil(t, sendRequest(builder, HashSecret("s1"), protocol.ActionUnpublish, newTracks("s1-", 1)[0].ID).Error)
	require.Nil(t, sendRequest(builder, HashSecret("listener"), protocol.ActionPublish, "new").Error)
}

// fillRoster sets attributes until the roster of a room above protocol.MaxBaseParticipants has no byte left.
func (g textGenerator) fillRoster(t *testing.T, builder *BatchBuilder) {
	for byteCount := protocol.MaxParticipantAttributeBytes / 2; byteCount > 0; byteCount /= 2 {
		for _, session := range builder.State.Sessions() {
			participant, _ := builder.State.FindParticipant(session.Identity)
			values := protocol.Attributes{"x": participant.Attributes["x"] + g.drawText(byteCount)}
			if err := commandChange(builder, protocol.AttributeChange{Participants: byIdentity{session.Identity: values}}); err != nil && !participant.Kind.IsHidden() {
				require.Equal(t, protocol.CodeAttributesTooLarge, err.Code)
			}
		}
	}
}

func TestFullRosterRefusesOnlyGrowth(t *testing.T) {
	builder := newLecture(t, true, 200, 1)
	otherTrackID, hash := newTracks("s1-", 1)[0].ID, HashSecret("s0")
	require.Nil(t, sendRequest(builder, HashSecret("s2"), protocol.ActionUnsubscribe, otherTrackID).Error)
	textGenerator{rand.New(rand.NewPCG(1, 2))}.fillRoster(t, builder)
	before := builder.State.Roster

	refusal := joinStudent(builder, "late", "late", 0)
	require.Equal(t, protocol.CodeRoomFull, refusal.Code)
	require.Contains(t, refusal.Message, "a room of over 100 participants may have 262144")
	require.Equal(t, protocol.CodeTooManyTracks, sendRequest(builder, hash, protocol.ActionPublish, "new").Error.Code)
	require.Equal(t, protocol.CodeRoomFull, sendRequest(builder, hash, protocol.ActionUnsubscribe, otherTrackID).Error.Code)
	rename := protocol.AttributeChange{Participants: byIdentity{"s0": {protocol.NameKey: strings.Repeat("n", 100)}}}
	require.Equal(t, protocol.CodeAttributesTooLarge, commandChange(builder, rename).Code)
	require.Equal(t, before, builder.State.Roster)

	require.Nil(t, sendRequest(builder, HashSecret("s1"), protocol.ActionMute, otherTrackID).Error)
	require.Nil(t, joinStudent(builder, "reload", "s0", 1))
	require.Nil(t, sendRequest(builder, HashSecret("s2"), protocol.ActionSubscribe, otherTrackID).Error)
	require.Nil(t, commandChange(builder, protocol.AttributeChange{Participants: byIdentity{"s1": {"x": ""}}}))
	require.Nil(t, joinStudent(builder, "later", "late", 1))
}

// addLargestLecture fills a room with the sessions that cost the most beyond protocol.MaxRosterBytes, and then its roster.
func (g textGenerator) addLargestLecture(t *testing.T, builder *BatchBuilder) {
	for range protocol.MaxParticipants {
		hash, claims := HashSecret(g.drawKey(32)), newClaims(g.drawKey(4))
		claims.Grants = auth.Grants{Publish: auth.AllGrants().Publish, Subscribe: true, Attributes: protocol.AttributeGrants{Others: []string{"x"}}}
		require.True(t, builder.Join(hash, claims, protocol.Join{AutoSubscribe: true}))
		g.addLongestRejections(t, builder, hash, "x")
	}
	g.fillRoster(t, builder)
}
