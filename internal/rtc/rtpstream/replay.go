package rtpstream

// replayWindowSize is how far behind the newest packet a retransmission is still accepted. It is the
// capacity of a Cache.
const replayWindowSize = maxCachedPackets

// ReplayWindow records which packet indexes of one stream were accepted. The zero value has seen none.
type ReplayWindow struct {
	nextIndex uint64
	// accepted is a ring with one bit per index.
	accepted [replayWindowSize / 64]uint64
}

// NextIndex returns the lowest index above all accepted ones.
func (w *ReplayWindow) NextIndex() uint64 { return w.nextIndex }

// EstimateIndex returns the index with this sequenceNumber that is nearest to NextIndex.
func (w *ReplayWindow) EstimateIndex(sequenceNumber uint16) uint64 {
	index := int64(w.nextIndex) + int64(int16(sequenceNumber-uint16(w.nextIndex)))
	if index < 0 {
		return uint64(sequenceNumber)
	}
	return uint64(index)
}

// Accept records the index of an authenticated packet. It returns false if index was accepted before,
// or is too old to tell.
func (w *ReplayWindow) Accept(index uint64) bool {
	if index+replayWindowSize < w.nextIndex {
		return false
	}
	if index >= w.nextIndex+replayWindowSize {
		clear(w.accepted[:])
		w.nextIndex = index
	}
	for ; w.nextIndex <= index; w.nextIndex++ {
		word, mask := w.locateBit(w.nextIndex)
		*word &^= mask
	}
	word, mask := w.locateBit(index)
	isNew := *word&mask == 0
	*word |= mask
	return isNew
}

func (w *ReplayWindow) locateBit(index uint64) (word *uint64, mask uint64) {
	return &w.accepted[index%replayWindowSize/64], 1 << (index % 64)
}
