package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestPermanentWriteErrorStopsTheOwner(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.writesBlocked = true
	f.stepOwner(alice.buildMute(1))
	effects := f.owner.Step(f.now, replica.WriteResult{Epoch: f.epoch, Err: store.ErrInvalidCommit})
	require.ErrorIs(t, effects.Failure, store.ErrInvalidCommit)
	require.True(t, effects.Stopped)
	require.Len(t, effects.Sends, 1)
	require.Equal(t, protocol.CodeRetry, effects.Sends[0].Message.Error.Code)
}
