package replica

import "github.com/wovenleaf/rsfu/internal/room"

// StoreStatus is the Input that tells what the store may hold. It applies until the next one.
type StoreStatus struct {
	// IsFinalized is store.Store.IsFinalized.
	IsFinalized bool
}

func (input StoreStatus) applyTo(r *Replica) {
	r.storeStatus = input
}

// beginBatch starts the batch that follows the committed state, in the highest format that the store allows.
func (r *Replica) beginBatch() *room.BatchBuilder {
	batch := r.state.BeginBatch(r.position.Epoch, r.now)
	if r.storeStatus.IsFinalized {
		batch.MarkFinalized()
	}
	return batch
}
