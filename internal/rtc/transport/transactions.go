package transport

import (
	"hash/crc32"
	"slices"
)

// transactionsPerGeneration exceeds one check a second for 24 hours, the default limit on a session's age.
const transactionsPerGeneration = 96 << 10

// transactionSet recognizes at least the last transactionsPerGeneration STUN transactions. It stores 32-bit hashes,
// so it takes at most one new id in 20,000 for a known one, which has the effect of a lost check. The zero value is empty.
type transactionSet struct {
	// Both generations are sorted.
	current, previous []uint32
}

// addID reports whether id is new.
func (s *transactionSet) addID(id transactionID) (isNew bool) {
	hash := crc32.ChecksumIEEE(id[:])
	index, isCurrent := slices.BinarySearch(s.current, hash)
	if _, isPrevious := slices.BinarySearch(s.previous, hash); isCurrent || isPrevious {
		return false
	}
	if s.current = slices.Insert(s.current, index, hash); len(s.current) == transactionsPerGeneration {
		s.current, s.previous = s.previous[:0], s.current
	}
	return true
}
