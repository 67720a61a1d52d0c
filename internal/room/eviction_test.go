package room_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestRefusedJoinsDoNotEvictAnEndedSession(t *testing.T) {
	now, hash := time.Unix(1_900_000_000, 0), room.HashSecret("secret")
	batch := room.State{}.BeginBatch(1, now)
	batch.Join(hash, auth.Claims{Identity: "student", ExpiresAt: now.Add(time.Hour)}, protocol.Join{})
	batch.EndSession(hash, protocol.CodeSessionExpired)
	for index := range 1500 {
		batch.Join(room.HashSecret(strconv.Itoa(index)), auth.Claims{Identity: "late", ExpiresAt: now}, protocol.Join{})
	}

	_, hasSession := batch.State.FindEndedSession(hash)
	_, hasFirstRefusal := batch.State.FindEndedSession(room.HashSecret("0"))
	assert.True(t, hasSession)
	assert.False(t, hasFirstRefusal)
}
