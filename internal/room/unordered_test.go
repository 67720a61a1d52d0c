package room_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestUnorderedBanIsRejectedOnlyIfItWouldUndoAnUnban(t *testing.T) {
	batch := room.State{}.BeginBatch(1, time.Now())
	moderate := func(action room.ModerationAction, identity string, isUnordered bool) *protocol.Error {
		return batch.Moderate(room.Moderation{IdempotencyKey: rand.Text(), Action: action, Identity: identity, IsUnordered: isUnordered}).Error
	}
	require.Nil(t, moderate(room.ModerationBan, "alice", true))
	require.Nil(t, moderate(room.ModerationUnban, "alice", false))

	recordCount := len(batch.Batch.Records)
	require.Equal(t, room.CodePreconditionRequired, moderate(room.ModerationBan, "alice", true).Code)
	require.Len(t, batch.Batch.Records, recordCount, "the repetition with a precondition has the same idempotency key")

	require.Nil(t, moderate(room.ModerationBan, "bob", true))
	require.Nil(t, moderate(room.ModerationBan, "alice", false))
	require.Nil(t, moderate(room.ModerationBan, "alice", true))
}
