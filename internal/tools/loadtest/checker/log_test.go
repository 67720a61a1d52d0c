package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// resumeAtStaleOwner commits an event in epoch 1, which alice has received by the time she is attached
// in epoch 2. The owner of epoch 1 then welcomes bob with a sequence that excludes the event.
func (b *builder) resumeAtStaleOwner() {
	staleNode := b.node
	b.bob.stayOffline(0)
	b.moveRoom()
	b.alice.resume()

	currentNode, events := b.node, b.events
	b.node, b.epoch, b.events = staleNode, 1, events[:len(events)-1]
	b.bob.reattach()
	b.bob.closeConnection()
	b.node, b.epoch, b.events = currentNode, 2, events
	b.bob.resume()
}

func TestStaleOwnerMayOmitAnEventThatOnlyItsSuccessorSent(t *testing.T) {
	b := newBuilder(t)
	b.alice.closeConnection()
	b.resumeAtStaleOwner()
	assert.Empty(t, b.finishRun().Violations)
}

func TestStaleOwnerMustNotOmitAnEventThatItSent(t *testing.T) {
	invalidHistory{
		checks: []int{11}, detail: "event 3 of epoch 1 was withdrawn: the log of epoch 1 ends at 2", build: (*builder).resumeAtStaleOwner,
	}.runTest(t)
}
