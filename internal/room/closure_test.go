package room_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestClosureKeepsOnlyTheBanOfABannedIdentity(t *testing.T) {
	batch := room.State{}.BeginBatch(1, time.Now())
	for _, action := range []room.ModerationAction{room.ModerationMute, room.ModerationSetGrants, room.ModerationBan, room.ModerationClose} {
		batch.Moderate(room.Moderation{IdempotencyKey: string(action), Action: action, Identity: "alice", Kinds: []protocol.TrackKind{protocol.KindAudio}})
	}
	expected := &room.Restriction{Identity: "alice", Banned: true, ExpiresAt: batch.Batch.Time.Add(auth.MaxTokenLifetime)}
	require.Equal(t, []*room.Restriction{expected}, batch.State.Restrictions(batch.Batch.Time))
}
