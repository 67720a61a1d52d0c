package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// StoreStatus is the Input that tells what the store may hold. It applies until the next one.
type StoreStatus struct {
	// IsFinalized and IsNearlyFull are the results of the methods of store.Store.
	IsFinalized, IsNearlyFull bool
}

func (input StoreStatus) applyTo(r *Replica) {
	wasFinalized := r.isFinalized()
	r.storeStatus = input
	if r.writer != nil && r.isFinalized() != wasFinalized {
		for _, session := range r.sessions {
			r.sendHeartbeat(session, protocol.Heartbeat{Capabilities: r.listCapabilities()})
		}
	}
}

// isFinalized may know from the room's log what the node has not yet learned from the store.
func (r *Replica) isFinalized() bool {
	return r.storeStatus.IsFinalized || r.state.IsFinalized
}

// listCapabilities announces messages only after the finalization, so that no client has one pending at a node of the previous release.
func (r *Replica) listCapabilities() []string {
	if r.isFinalized() {
		return append(slices.Clip(capabilities), protocol.CapabilityMessages, protocol.CapabilityCodecs)
	}
	return capabilities
}

// beginBatch starts the batch that follows the committed state, in the highest format that the store allows.
func (r *Replica) beginBatch() *room.BatchBuilder {
	batch := r.state.BeginBatch(r.position.Epoch, r.now)
	batch.WebhookFilter = r.config.WebhookFilter
	batch.GetMeasuredQuality = r.qualityLog.getSummary
	if r.storeStatus.IsFinalized {
		batch.MarkFinalized()
	}
	return batch
}
