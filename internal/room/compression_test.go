package room

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// textGenerator returns text that compresses as little as its syntax allows.
type textGenerator struct{ *rand.Rand }

func (g textGenerator) drawKey(byteCount int) string {
	const characters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_.-"
	key := make([]byte, byteCount)
	for index := range key {
		key[index] = characters[g.IntN(len(characters))]
	}
	return string(key)
}

// drawText mixes characters of one, two and three bytes, so that most byte values occur.
func (g textGenerator) drawText(byteCount int) string {
	var text strings.Builder
	for byteCount-text.Len() >= 3 {
		text.WriteRune([]rune{' ' + g.Int32N(95), ' ' + g.Int32N(95), 0xa0 + g.Int32N(0x760), 0x800 + g.Int32N(0xd000)}[g.IntN(4)])
	}
	return text.String() + g.drawKey(byteCount-text.Len())
}

func (g textGenerator) drawAttributes(keyCount, byteCount int) protocol.Attributes {
	attributes := protocol.Attributes{}
	for range keyCount {
		attributes[g.drawKey(24)] = g.drawText(byteCount/keyCount - 24)
	}
	return attributes
}

// addLargestSession joins with every field at its limit, and stores the longest rejections.
func (g textGenerator) addLargestSession(t *testing.T, builder *BatchBuilder, kind protocol.ParticipantKind) SecretHash {
	hash, claims, join := HashSecret(g.drawKey(32)), newHiddenClaims(g.drawText(protocol.MaxNameBytes), kind), protocol.Join{AutoSubscribe: true}
	claims.Name = g.drawText(protocol.MaxNameBytes)
	for range protocol.MaxTopicListBytes / 4 {
		claims.Grants.Send, claims.Grants.Attributes.Others = append(claims.Grants.Send, g.drawKey(3)), append(claims.Grants.Attributes.Others, g.drawKey(3))
		claims.Grants.Groups = append(claims.Grants.Groups, g.drawKey(3))
	}
	if !kind.IsHidden() {
		claims.Grants.Publish = auth.AllGrants().Publish
		for range protocol.MaxTracksPerParticipant {
			join.Tracks = append(join.Tracks, protocol.Track{ID: g.drawKey(64), Kind: protocol.KindScreenAudio})
		}
	}
	attributes := g.drawAttributes(protocol.MaxParticipantAttributes, protocol.MaxParticipantAttributeBytes)
	if kind.IsHidden() {
		claims.Attributes = attributes
	}
	require.True(t, builder.Join(hash, claims, join))
	if !kind.IsHidden() {
		require.Nil(t, commandChange(builder, protocol.AttributeChange{Participants: byIdentity{claims.Identity: attributes}}))
	}
	g.addLongestRejections(t, builder, hash, claims.Grants.Attributes.Others[0])
	return hash
}

func (g textGenerator) addLongestRejections(t *testing.T, builder *BatchBuilder, hash SecretHash, grantedKey string) {
	for range protocol.MaxPendingRequests {
		change := protocol.AttributeChange{Participants: byIdentity{g.drawText(protocol.MaxNameBytes): {grantedKey: "x"}}}
		require.Equal(t, protocol.CodeParticipantNotFound, requestChange(builder, hash, change).Code)
	}
}

func (g textGenerator) addLargestClass(t *testing.T, builder *BatchBuilder) {
	for range protocol.MaxBaseParticipants {
		g.addLargestSession(t, builder, "")
	}
}

func (g textGenerator) buildLargestState(t *testing.T, addParticipants func(*testing.T, *BatchBuilder)) State {
	builder := State{Roster: roster.Roster{Sequence: 1 << 40}, IsFinalized: true}.BeginBatch(1<<40, startTime)
	addParticipants(t, builder)
	for range protocol.MaxHiddenParticipants {
		g.addLargestSession(t, builder, protocol.ParticipantHidden)
	}
	recorder := g.addLargestSession(t, builder, protocol.ParticipantRecorder)
	require.Nil(t, sendRequest(builder, recorder, protocol.ActionRequestSuccessor, "").Error)
	g.addLargestSession(t, builder, protocol.ParticipantRecorder)
	require.Nil(t, commandChange(builder, protocol.AttributeChange{Room: g.drawAttributes(protocol.MaxRoomAttributes, protocol.MaxRoomAttributeBytes)}))
	members := protocol.GroupMembers{}
	for range protocol.MaxAssignedIdentities {
		members[g.drawKey(32)] = []string{g.drawText(protocol.MaxAssignmentBytes/protocol.MaxAssignedIdentities - 32)}
	}
	require.Nil(t, assignGroups(builder, ModerationReplaceGroups, members).Error)
	for index := range maxEndedSessions {
		builder.Join(HashSecret(strconv.Itoa(index)), auth.Claims{ExpiresAt: startTime}, protocol.Join{})
		require.Nil(t, commandChange(builder, protocol.AttributeChange{Participants: byIdentity{"absent": {"hand": ""}}}))
	}
	for range maxKnownIdentities {
		identity := g.drawText(protocol.MaxNameBytes)
		restrictions := builder.State.restrictions
		builder.State.restrictions = nil // Only present participants can get the last ones.
		for _, action := range []ModerationAction{ModerationMute, ModerationSetGrants, ModerationRemove} {
			moderateIdentity(builder, identity, action, auth.AllGrants().Publish...)
		}
		builder.State.restrictions = append(restrictions, builder.State.restrictions...)
	}
	state, participants := builder.State, builder.State.Participants()
	for _, ended := range state.ended {
		ended.futureToken = &futureToken{identityDigest: computeDigest(g.drawKey(32)), issuedAt: startTime}
	}
	for index, participant := range participants {
		var trackIDs []string
		for track := range state.Subscriptions(participant.Identity) {
			trackIDs = append(trackIDs, track.ID)
		}
		g.Shuffle(len(trackIDs), func(i, j int) { trackIDs[i], trackIDs[j] = trackIDs[j], trackIDs[i] })
		participants[index].Exceptions = trackIDs
	}
	for _, session := range state.sessions {
		for _, field := range session.Quality.Summary.ListFields() {
			*field = g.Uint64N(1 << 32)
		}
		session.Quality.ReconnectCount, session.Quality.ReconnectingDuration, session.Quality.ReconnectingSince = 1<<20, 24*time.Hour, startTime
	}
	state.Roster = roster.New(state.Sequence, participants)
	state.Room = builder.State.Room
	return state
}

func TestLargestFinalizedSnapshotFitsTheStoreRequestLimit(t *testing.T) {
	g := textGenerator{rand.New(rand.NewPCG(1, 2))}
	t.Run("class", func(t *testing.T) { requireSnapshotFits(t, g.buildLargestState(t, g.addLargestClass)) })
	t.Run("lecture", func(t *testing.T) { requireSnapshotFits(t, g.buildLargestState(t, g.addLargestLecture)) })
}

func requireSnapshotFits(t *testing.T, state State) {
	// These parts are not in the state below: the granted topics of restrictions, the newest messages and the spans.
	const omittedBytes = maxGrantedTopicBytes + 19<<10 + 30<<10
	require.Len(t, state.restrictions, maxKnownIdentities)
	require.Len(t, state.receipts, maxReceipts)
	require.Len(t, state.messageReceipts, maxReceipts)
	require.Len(t, state.ended, maxEndedSessions)

	snapshot := state.EncodeSnapshot()
	decoded, err := decodeSnapshot(snapshot)
	require.NoError(t, err)
	require.Equal(t, state.Roster, decoded.Roster)
	state.IsFinalized = false
	t.Logf("snapshot has %d bytes, and %d without compression", len(snapshot), len(state.EncodeSnapshot()))
	require.Less(t, len(snapshot)+omittedBytes, store.MaxCommitBytes)
}

func TestDamagedCompressedSnapshotIsAnError(t *testing.T) {
	damaged := compressSnapshot(newRoom().State.EncodeSnapshot())
	damaged[len(damaged)-5] ^= 1
	for _, snapshot := range [][]byte{damaged, compressSnapshot(make([]byte, maxExpandedSnapshotBytes+1))} {
		_, err := decodeSnapshot(snapshot)
		require.ErrorContains(t, err, "decompress")
	}
}
