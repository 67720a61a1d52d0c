package checker

import (
	"testing"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestReportedOutageExcusesNoGapInAFailover(t *testing.T) {
	invalidHistory{checks: []int{8}, detail: "of track microphone", build: func(b *builder) {
		b.crashInStoreOutage(func() {
			b.activateAll()
			b.advance(3 * time.Second)
			b.bob.record.RecordState(history.StateReconnecting, nil)
			b.bob.droppedTrackID = "microphone"
			b.advance(4 * time.Second)
			b.bob.record.RecordState(history.StateConnected, nil)
			b.bob.droppedTrackID = ""
			b.advance(time.Second)
		})
	}}.runTest(t)
}
