package forward

import (
	"sync/atomic"
	"unsafe"
)

const (
	// uncountedInputBytes of each batch are exempt from the budget, so that a flood in other rooms does not stop a room's
	// audio, and an ordinary batch needs no atomic operation.
	uncountedInputBytes = 32 << 10
	// maxCountedInputBytes is half a second of a 1 Gbit/s link.
	maxCountedInputBytes = 64 << 20
	// datagramOverheadBytes keeps tiny datagrams from exceeding the budget.
	datagramOverheadBytes = int(unsafe.Sizeof(datagram{}))
)

// inputBudget bounds the sum of the rooms' queued datagrams. It is safe for concurrent use.
type inputBudget struct{ countedBytes atomic.Int64 }

// tryReserve adds the cost of d to batch, or reports that the budget is exhausted.
func (b *inputBudget) tryReserve(batch *inputBatch, d *datagram) bool {
	sizeBytes := batch.sizeBytes + len(d.data) + datagramOverheadBytes
	if added := getCountedBytes(sizeBytes) - getCountedBytes(batch.sizeBytes); added > 0 && b.countedBytes.Add(added) > maxCountedInputBytes {
		b.countedBytes.Add(-added)
		return false
	}
	batch.sizeBytes = sizeBytes
	return true
}

// releaseBatch must be called once, before batch is reset.
func (b *inputBudget) releaseBatch(batch *inputBatch) {
	if counted := getCountedBytes(batch.sizeBytes); counted > 0 {
		b.countedBytes.Add(-counted)
	}
}

func getCountedBytes(sizeBytes int) int64 { return int64(max(sizeBytes-uncountedInputBytes, 0)) }
