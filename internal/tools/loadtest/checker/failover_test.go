package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestReportedOutageExemptsNoGapInAFailover(t *testing.T) {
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

func TestReturnFromAPausedStandbyToTheAttachedOwnerRestoresTheOwner(t *testing.T) {
	for isStillAttached, expectedCount := range map[bool]int{true: 0, false: 2} {
		b := newBuilder(t)
		b.linkAll()
		b.activateAll()
		endPause := b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: b.getNextNode().Name})
		for _, m := range b.members {
			if !isStillAttached {
				m.receive(protocol.ServerMessage{NewOwner: &protocol.Redirect{Epoch: b.epoch}})
			}
			m.record.RecordActivated(m.transportID, b.node.URL, protocol.Activation{Epoch: b.epoch})
			m.standby.isActive = false
		}
		b.advance(time.Second)
		endPause()
		b.advance(10 * time.Second)
		b.promoteAll()
		assert.Equal(t, expectedCount, b.finishRun().Checks[checkMediaRestored-1].ViolationCount, "isStillAttached %t", isStillAttached)
	}
}
