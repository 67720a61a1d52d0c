package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestRoomSummaryShowsTheOwnersFaultAndTheMove(t *testing.T) {
	for crashCount := range 2 {
		b := newBuilder(t)
		b.advance(time.Second)
		for range crashCount {
			b.killOwner()
			b.advance(500 * time.Millisecond)
			b.resumeAll()
		}
		measured := measureRun(b)
		require.Len(t, measured.Rooms, 1)
		summary := measured.Rooms[0]
		assert.Equal(t, []any{roomName, 2, crashCount > 0, crashCount, measured.PacketsLost},
			[]any{summary.Name, summary.Participants, summary.HasOwnerFault, summary.MoveCount, summary.PacketsLost})
		assert.Len(t, measured.Exposures[history.KillNode], 2*crashCount)
	}
}
