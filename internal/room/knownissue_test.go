package room_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// The token is identical to one that a correct clock issues after the removal, which has to admit.
func TestKnownIssueUnusedTokenFromAFastClockSurvivesARemoval(t *testing.T) {
	now := time.Now()
	claims := auth.Claims{Identity: "alice", IssuedAt: now.Add(30 * time.Second), ExpiresAt: now.Add(time.Hour)}
	batch := room.State{}.BeginBatch(1, now.Add(time.Second))
	batch.Moderate(room.Moderation{Action: room.ModerationRemove, Identity: claims.Identity})
	require.True(t, batch.Join(room.SecretHash{}, claims, protocol.Join{}))
}
