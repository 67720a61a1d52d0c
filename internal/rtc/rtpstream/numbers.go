package rtpstream

import "time"

// minNumberCount is the first size of a NumberHistory. It covers MaxRepairAge of audio.
const minNumberCount = 128

// NumberHistory holds the transport-wide sequence numbers of one stream's recent packets. A
// retransmission must repeat its original's number: it has the same AES-GCM nonce, and two headers
// under one nonce reveal the authentication key (RFC 7714, section 8.4).
//
// It grows until it covers MaxRepairAge or maxCachedPackets. The zero value is empty.
type NumberHistory struct {
	// ring holds the numbers from firstIndex up to nextIndex. Its length is a power of two.
	ring                  []uint16
	firstIndex, nextIndex uint64
	// halfStartedAt is when the current half of ring got its first number, in nanoseconds of Unix time.
	halfStartedAt int64
}

// IsNew reports whether index is above all that were added.
func (h *NumberHistory) IsNew(index uint64) bool { return index >= h.nextIndex }

// AddNumber assigns number to an index for which IsNew holds, and to the indexes that it skips.
func (h *NumberHistory) AddNumber(now time.Time, index uint64, number uint16) {
	if h.ring == nil {
		h.ring, h.firstIndex, h.nextIndex = make([]uint16, minNumberCount), index, index
	}
	for ; h.nextIndex <= index; h.nextIndex++ {
		if h.nextIndex&uint64(len(h.ring)/2-1) == 0 {
			if len(h.ring) < maxCachedPackets && time.Duration(now.UnixNano()-h.halfStartedAt) < MaxRepairAge/2 {
				h.ring = append(h.ring, h.ring...)
			}
			h.halfStartedAt = now.UnixNano()
		}
		if h.nextIndex-h.firstIndex == uint64(len(h.ring)) {
			h.firstIndex++
		}
		*h.locateNumber(h.nextIndex) = number
	}
}

// FindNumber returns the number of an index for which IsNew does not hold, unless it is too old.
// isShared is true if the number belongs to a later packet, which skipped index.
func (h *NumberHistory) FindNumber(index uint64) (number uint16, isShared, found bool) {
	if index < h.firstIndex {
		return 0, false, false
	}
	number = *h.locateNumber(index)
	return number, !h.IsNew(index+1) && number == *h.locateNumber(index + 1), true
}

func (h *NumberHistory) locateNumber(index uint64) *uint16 {
	return &h.ring[index&uint64(len(h.ring)-1)]
}
