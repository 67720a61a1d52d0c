package room

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// normalizeState makes the participants of an empty room nil.
func normalizeState(state State) State {
	info := state.Room
	state.Roster = roster.New(state.Sequence, state.Participants())
	state.Room = info
	return state
}

func appendBatch(log *store.Log, batch Batch) {
	log.Batches = append(log.Batches, store.Batch{Index: uint64(len(log.Batches) + 1), Epoch: batch.Epoch, Data: batch.Encode()})
}

func applyRandomModeration(t *rapid.T, builder *BatchBuilder) {
	kinds := rapid.SliceOfNDistinct(rapid.SampledFrom(auth.AllGrants().Publish), 1, 3, rapid.ID).Draw(t, "kinds")
	builder.Moderate(Moderation{
		IdempotencyKey: rapid.StringMatching(`[a-z]`).Draw(t, "key"),
		Action:         rapid.SampledFrom([]ModerationAction{"mute", "set_grants", "remove", "ban", "unban", "close", "start_recording", "stop_recording"}).Draw(t, "action"),
		Identity:       rapid.SampledFrom([]string{"alice", "anna", "bob"}).Draw(t, "identity"),
		Kinds:          kinds,
		Grants:         protocol.Grants{Publish: kinds[1:], Subscribe: rapid.Bool().Draw(t, "subscribe"), Send: rapid.SampledFrom([][]string{nil, {"chat"}, {"*"}}).Draw(t, "send")},
	})
	builder.AdvanceDeliveryCursor(builder.State.LastWebhook)
}

func applyRandomMessageCommand(t *rapid.T, builder *BatchBuilder) {
	builder.MarkFinalized()
	builder.WebhookFilter.Topics = []string{"chat"}
	admit := func() *protocol.Error { return nil }
	content := &protocol.MessageContent{
		Topic: rapid.SampledFrom([]string{"chat", "hand"}).Draw(t, "topic"), Data: rapid.String().Draw(t, "data"),
		To: rapid.SampledFrom([][]string{nil, {"bob"}}).Draw(t, "to"),
	}
	key := rapid.StringMatching(`[a-z]`).Draw(t, "key")
	switch choice, sessions := rapid.IntRange(0, 4).Draw(t, "choice"), builder.State.Sessions(); {
	case choice == 0:
		builder.ArchiveMessages()
	case choice == 1:
		through := rapid.Uint64Range(1, builder.State.Sequence+1).Draw(t, "through")
		builder.Moderate(Moderation{IdempotencyKey: key, Action: ModerationDeleteMessages, ThroughSequence: through})
	case choice == 2 || len(sessions) == 0:
		builder.SendAsBackend(Moderation{IdempotencyKey: key, Action: ModerationSend, Message: content}, admit)
	default:
		sender := rapid.SampledFrom(sessions).Draw(t, "sender")
		builder.Send(sender.SecretHash, protocol.Request{ID: sender.LastRequestID() + 1, Action: protocol.ActionSend, Message: content}, admit)
	}
}

func drawAttributes(t *rapid.T) protocol.Attributes {
	return rapid.MapOfN(rapid.SampledFrom([]string{"hand", "role", "name"}), rapid.SampledFrom([]string{"", "a", "b"}), 1, 3).Draw(t, "attributes")
}

func applyRandomAttributeChange(t *rapid.T, builder *BatchBuilder) {
	builder.MarkFinalized()
	builder.WebhookFilter.AttributeKeys = []string{"hand"}
	change := protocol.AttributeChange{Participants: byIdentity{rapid.SampledFrom([]string{"alice", "bob"}).Draw(t, "target"): drawAttributes(t)}}
	if rapid.Bool().Draw(t, "changesRoom") {
		change.Room = drawAttributes(t)
	}
	if sessions := builder.State.Sessions(); len(sessions) > 0 && rapid.Bool().Draw(t, "isRequest") {
		_ = requestChange(builder, rapid.SampledFrom(sessions).Draw(t, "author").SecretHash, change)
	} else {
		_ = commandChange(builder, change)
	}
}

func applyRandomGroupChange(t *rapid.T, builder *BatchBuilder) {
	builder.MarkFinalized()
	group := rapid.SampledFrom([]string{"main", "red", "*"}).Draw(t, "group")
	if sessions := builder.State.Sessions(); len(sessions) > 0 && rapid.Bool().Draw(t, "isRequest") {
		_ = enterGroup(builder, rapid.SampledFrom(sessions).Draw(t, "author").SecretHash, group)
		return
	}
	builder.Moderate(Moderation{
		IdempotencyKey: rapid.StringMatching(`[a-z]`).Draw(t, "key"),
		Action:         rapid.SampledFrom([]ModerationAction{ModerationReplaceGroups, ModerationUpdateGroups}).Draw(t, "action"),
		Groups:         protocol.GroupMembers{group: rapid.SampledFrom([][]string{nil, {"alice"}, {"anna", "bob"}}).Draw(t, "members")},
	})
}

func applyRandomCommand(t *rapid.T, builder *BatchBuilder) {
	defer builder.AppendWebhooks()
	command := rapid.IntRange(0, 23).Draw(t, "command")
	if command >= 22 {
		applyRandomGroupChange(t, builder)
		return
	}
	if command >= 19 {
		applyRandomAttributeChange(t, builder)
		return
	}
	if command >= 15 {
		applyRandomMessageCommand(t, builder)
		return
	}
	if command >= 12 {
		applyRandomModeration(t, builder)
		return
	}
	if command >= 10 || len(builder.State.Sessions()) == 0 {
		claims := newClaims(rapid.SampledFrom([]string{"alice", "anna", "bob", "carol"}).Draw(t, "identity"))
		claims.ExpiresAt = builder.Batch.Time.Add(time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "lifetime")))
		claims.IssuedAt = builder.Batch.Time.Add(time.Duration(rapid.IntRange(-1, 2).Draw(t, "clockLead")) * 15 * time.Second)
		if rapid.Bool().Draw(t, "hasNewClaims") {
			keys := []string{"hand", "name"}
			claims.Kind = rapid.SampledFrom([]protocol.ParticipantKind{"", protocol.ParticipantHidden, protocol.ParticipantRecorder}).Draw(t, "kind")
			claims.Record, claims.Attributes = rapid.Bool().Draw(t, "record"), protocol.Attributes{"role": "student"}
			claims.Grants.Attributes = protocol.AttributeGrants{Own: keys, Others: keys, Room: keys}
			claims.Grants.Groups = []string{"red", "main"}
		}
		builder.Join(SecretHash{rapid.Byte().Draw(t, "hash")}, claims, protocol.Join{
			AutoSubscribe: rapid.Bool().Draw(t, "autoSubscribe"),
			Tracks:        newTracks(claims.Identity[:1], rapid.IntRange(0, 3).Draw(t, "trackCount")),
		})
		return
	}
	hash := rapid.SampledFrom(builder.State.Sessions()).Draw(t, "session").SecretHash
	switch command {
	case 9:
		builder.EndSession(hash, protocol.CodeSessionExpired)
	case 8:
		builder.SetPresence(hash, rapid.SampledFrom([]protocol.Presence{"reconnecting", "connected"}).Draw(t, "presence"))
	default:
		actions := []protocol.Action{"subscribe", "unsubscribe", "publish", "mute", "unmute", "unpublish", "leave"}
		sendRequest(builder, hash, rapid.SampledFrom(actions).Draw(t, "action"), rapid.StringMatching(`[abc][012]`).Draw(t, "trackID"))
	}
}

func TestRestoreEqualsBuilderStateFromAnySnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var log store.Log
		var events []protocol.Event
		builder, snapshots := newRoom(), [][]byte{nil}
		var expected State
		for index := range rapid.Int64Range(1, 10).Draw(t, "batchCount") {
			for range rapid.IntRange(0, 8).Draw(t, "commandCount") {
				applyRandomCommand(t, builder)
			}
			expected = builder.State
			appendBatch(&log, builder.Batch)
			events = append(events, builder.Batch.Events()...)
			snapshots = append(snapshots, expected.EncodeSnapshot())
			elapsed := time.Duration(rapid.IntRange(-1, 4).Draw(t, "clockSteps")) * (20*time.Second + 1)
			builder = expected.BeginBatch(8+index, builder.Batch.Time.Add(elapsed))
		}
		for index, snapshot := range snapshots {
			for _, trimmedCount := range []int{0, index} {
				restored, err := Restore(store.Log{SnapshotIndex: uint64(index), Snapshot: snapshot, Batches: log.Batches[trimmedCount:]})
				require.NoError(t, err)
				require.Equal(t, normalizeState(expected), normalizeState(restored.State))
				require.Equal(t, uint64(len(log.Batches)), restored.LastIndex)
				if trimmedCount == 0 {
					require.Equal(t, events, restored.Events)
				}
			}
		}
	})
}

// Each command starts from any earlier State, as it does after a batch has failed to commit.
func TestEarlierStatesNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		states, snapshots := []State{newRoom().State}, [][]byte{newRoom().State.EncodeSnapshot()}
		for lastIndex := range 50 {
			builder := states[lastIndex-rapid.IntRange(0, lastIndex).Draw(t, "offset")].
				BeginBatch(7, startTime.Add(time.Duration(lastIndex)*10*time.Second))
			applyRandomCommand(t, builder)
			states, snapshots = append(states, builder.State), append(snapshots, builder.State.EncodeSnapshot())
		}
		require.Equal(t, snapshots, convertAll(states, State.EncodeSnapshot))
	})
}

func joinAtLimits(builder *BatchBuilder, hash SecretHash, index int) {
	builder.Join(hash, newClaims(fmt.Sprintf("%0*d", protocol.MaxNameBytes, index)),
		protocol.Join{AutoSubscribe: true, Tracks: newTracks(fmt.Sprintf("%063d", index), protocol.MaxTracksPerParticipant)})
}

func TestLargestCommitFitsTheStoreRequestLimit(t *testing.T) {
	const maxRequestBytes, maxBatchRecords = 3 << 19, 128
	builder := State{Roster: roster.Roster{Sequence: 1 << 40}}.BeginBatch(1<<40, startTime)
	for index := range protocol.MaxBaseParticipants {
		hash := HashSecret(strconv.Itoa(index))
		joinAtLimits(builder, hash, index)
		for range protocol.MaxPendingRequests {
			sendRequest(builder, hash, "subscribe", strings.Repeat("x", 64)) // the longest rejection
		}
	}
	expiredClaims := newClaims("expired")
	expiredClaims.ExpiresAt = startTime
	for index := range maxEndedSessions + 1 {
		builder.Join(HashSecret(fmt.Sprint("ended", index)), expiredClaims, protocol.Join{})
	}
	for index := range maxRestrictions {
		for _, action := range []ModerationAction{ModerationMute, ModerationSetGrants, ModerationRemove} {
			moderateIdentity(builder, fmt.Sprintf("x%0*d", protocol.MaxNameBytes-1, index), action, auth.AllGrants().Publish...)
		}
	}
	state := builder.State
	require.Len(t, state.restrictions, maxRestrictions)
	require.Len(t, state.receipts, maxReceipts)
	require.Len(t, state.sessions, protocol.MaxBaseParticipants)
	require.Len(t, state.ended, maxEndedSessions)
	// Copies stand in for the restrictions that only present participants can get.
	state.restrictions = append(state.restrictions, state.restrictions[:maxKnownIdentities-maxRestrictions]...)
	for _, ended := range state.ended {
		ended.futureToken, ended.clockLead = &futureToken{issuedAt: startTime}, auth.MaxClockSkew
	}

	builder = state.BeginBatch(1<<40, startTime)
	for index := range maxBatchRecords {
		joinAtLimits(builder, HashSecret(fmt.Sprint("replacement", index)), 0) // the largest record
	}
	require.Len(t, builder.Batch.Events(), maxBatchRecords)

	// Setting the exceptions directly saves 79,200 unsubscribe requests.
	participants := state.Participants()
	for index, participant := range participants {
		for track := range state.Subscriptions(participant.Identity) {
			participant.Exceptions = append(participant.Exceptions, track.ID)
		}
		require.Len(t, participant.Exceptions, (protocol.MaxBaseParticipants-1)*protocol.MaxTracksPerParticipant)
		participants[index] = participant
	}
	state.Roster = roster.New(state.Sequence, participants)
	snapshotBytes, batchBytes := len(state.EncodeSnapshot()), len(builder.Batch.Encode())
	t.Logf("snapshot has %d bytes, batch has %d bytes", snapshotBytes, batchBytes)
	require.Less(t, snapshotBytes+batchBytes, maxRequestBytes)
	// With topics and attribute keys in the grants, an owner may have to postpone the snapshot to a small batch.
	const grantBytes = 2 * (protocol.MaxTopicListBytes + protocol.MaxAttributeGrantBytes)
	require.Less(t, snapshotBytes+protocol.MaxBaseParticipants*grantBytes+maxGrantedTopicBytes, store.MaxCommitBytes)
}

// readFormat1Log returns a log of two batches with a snapshot at index 2. The file represents
// data that clusters have already stored, so it must never be regenerated.
func readFormat1Log(tb testing.TB) (log store.Log) {
	tb.Helper()
	text, err := os.ReadFile("testdata/format1.json")
	require.NoError(tb, err)
	require.NoError(tb, json.Unmarshal(text, &log))
	return log
}

// buildFormat1Batch repeats the commands of the fixture's second batch. Its first is newRoom's.
func buildFormat1Batch() *BatchBuilder {
	builder := newRoom().State.BeginBatch(9, startTime.Add(time.Second))
	sendRequest(builder, alice, "publish", "a1")
	sendRequest(builder, alice, "mute", "a1")
	sendRequest(builder, alice, "unmute", "a0")
	sendRequest(builder, alice, "subscribe", "b2")
	sendRequest(builder, alice, "mute", "absent")
	sendRequest(builder, bob, "unsubscribe", "a1")
	sendRequest(builder, bob, "unpublish", "b0")
	builder.SetPresence(bob, protocol.PresenceReconnecting)
	builder.Join(HashSecret("refused"), newClaims("carol"), protocol.Join{Tracks: newTracks("a", 1)})
	builder.Join(HashSecret("new"), newClaims("guest"), protocol.Join{})
	sendRequest(builder, HashSecret("new"), "leave", "")
	return builder
}

func TestFormat1RemainsReadable(t *testing.T) {
	log, expected := readFormat1Log(t), buildFormat1Batch()
	for _, session := range expected.State.sessions {
		// These are the grants of the fixture's tokens.
		session.Grants.Publish = []protocol.TrackKind{protocol.KindAudio, protocol.KindVideo, protocol.KindScreen}
		session.Grants.Send = nil
	}
	for _, snapshotIndex := range []uint64{0, 2} {
		log.SnapshotIndex = snapshotIndex
		restored, err := Restore(log)
		require.NoError(t, err)
		for index, session := range restored.State.sessions {
			// The fixture has neither of these optional fields.
			session.JoinedAt, session.RequestedAutoSubscribe = startTime, expected.State.sessions[index].RequestedAutoSubscribe
			if snapshotIndex != 0 {
				session.Quality = expected.State.sessions[index].Quality // Its snapshot counts no reconnects.
			}
		}
		restored.State.Room.StartedAtUnixMs = startTime.UnixMilli() // Its snapshot has no time from which to derive this.
		require.Equal(t, expected.State, restored.State)
		require.Equal(t, append(newRoom().Batch.Events(), expected.Batch.Events()...), restored.Events)
		require.Equal(t, []int{3, 9}, restored.EventCounts)
	}
}

func TestRestoreRejectsInvalidLogs(t *testing.T) {
	newSnapshotLog := func(version uint32, sessions ...*roompb.Session) store.Log {
		return store.Log{SnapshotIndex: 4, Snapshot: marshalMessage(&roompb.Snapshot{FormatVersion: version, Sessions: sessions})}
	}
	newBatchLog := func(index uint64, version uint32, records ...*roompb.Record) store.Log {
		return store.Log{Batches: []store.Batch{{Index: index, Data: marshalMessage(&roompb.Batch{FormatVersion: version, Records: records})}}}
	}
	for expected, log := range map[string]store.Log{
		"snapshot at index 4: format version is 2, but this release reads versions 1 and 3": newSnapshotLog(2),
		"batch 1: format version is 2, but this release reads versions 1 and 3":             newBatchLog(1, 2),

		"batch 2: expected index 1": newBatchLog(2, 1),
		"batch 1: record is empty":  newBatchLog(1, 1, &roompb.Record{}),
		"is out of order":           newSnapshotLog(1, &roompb.Session{}, &roompb.Session{}),
		"exception index 0 exceeds": newSnapshotLog(1, &roompb.Session{ExceptionIndexes: []uint32{0}}),
	} {
		_, err := Restore(log)
		require.ErrorContains(t, err, expected)
	}
}

// FuzzRestore checks that any log is either rejected or yields a state whose snapshot is readable.
func FuzzRestore(f *testing.F) {
	log := readFormat1Log(f)
	f.Add(State{}.EncodeSnapshot(), log.Batches[0].Data)
	f.Add(newRoom().State.EncodeSnapshot(), log.Batches[1].Data)
	f.Add(log.Snapshot, Batch{}.Encode())
	f.Fuzz(func(t *testing.T, snapshot, batch []byte) {
		restored, err := Restore(store.Log{SnapshotIndex: 1, Snapshot: snapshot, Batches: []store.Batch{{Index: 2, Data: batch}}})
		if err != nil {
			return
		}
		state, err := decodeSnapshot(restored.State.EncodeSnapshot())
		require.NoError(t, err)
		require.ElementsMatch(t, restored.State.Sessions(), state.Sessions())
	})
}
