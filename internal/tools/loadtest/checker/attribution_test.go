package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestOnlyThePublishersOfflineTimeIsDeducted(t *testing.T) {
	b := newBuilder(t)
	b.bob.record.StartFault(history.SwitchNetwork)()
	b.bob.closeConnection()
	b.advance(2 * time.Second)
	end := b.alice.goOffline()
	b.advance(100 * time.Millisecond)
	end()
	b.resumeAll()
	m := measureRun(b)
	assert.InDelta(t, 2100*time.Millisecond, m.RestoreMedia[history.SwitchNetwork][0], float64(time.Millisecond))
}

func TestEventThatItsCommitterSentSecondCannotBeWithdrawn(t *testing.T) {
	b := newBuilder(t)
	staleNode := b.node
	b.alice.closeConnection()
	b.bob.isConnected = false
	b.alice.setPresence(protocol.PresenceReconnecting)
	b.changeOwner()
	b.alice.reattach()
	currentNode, events := b.node, b.events
	b.node, b.epoch, b.bob.isConnected = staleNode, 1, true
	b.bob.deliverEvents()
	b.bob.closeConnection()
	b.events = events[:2]
	b.bob.reattach()
	b.bob.closeConnection()
	b.node, b.epoch, b.events = currentNode, 2, events
	b.resumeAll()
	assert.Positive(t, b.finishRun().Checks[checkOneOrder-1].ViolationCount)
}
