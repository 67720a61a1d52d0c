// Package indexgrant lets successive replicas send on one SRTP transport without ever sharing a nonce, and without
// giving one sequence number two contents. It is pure, and no type is safe for concurrent use. No decision in it
// depends on time. journal/decisions/index-grants.md has the safety argument.
//
// A packet's number is its RTP sequence number, extended to 64 bits. Its index is the number plus a multiple of 65,536
// that depends on the replica, and is part of the nonce. A replica that continues a stream therefore keeps the numbers,
// and changes only the rollover counter. Advance packets, which SRTP accepts and RTP discards, take the receiver there.
//
// A Holder sends. It opens a grant for one Standby, which can become a Holder too. A grant leaves each of the two a
// finite range of every stream. The remainder, which is all higher indexes and the right to open the next grant, goes to
// the one that wins both the store's claim on the grant's epoch and the client's vote. Either of them alone has one winner:
// the claim while the store is not restored, and the vote while the client follows AcceptsBallot or keeps its SRTCP
// replay windows.
package indexgrant

import "math"

// unlimited is the end of a range that includes the remainder.
const unlimited = math.MaxUint64

// layout has the distances from a checkpoint's base. Only tests use another layout than wireLayout.
type layout struct {
	// rollover is the count of sequence numbers. A receiver estimates an index correctly within half of it.
	rollover uint64
	// slide is how far one update moves a base. A standby's base therefore exceeds the acknowledged one by 0 or slide.
	slide uint64
	// history is how far below the base a replica may still retransmit after it has changed the rollover counter.
	history uint64
	// pinEnd, grantorEnd and standbyEnd are the ends of the pinned numbers, of the grantor's and of the standby's.
	pinEnd, grantorEnd, standbyEnd uint64
	// takeoverAdvances lead a receiver from the grantor's indexes to the standby's, one rollover higher. reclaimAdvances
	// lead it from either to the remainder, two rollovers higher. No range of the grant contains one of them.
	takeoverAdvances, reclaimAdvances []uint64
}

// wireLayout is part of the peer protocol: both replicas of a grant must have the same.
var wireLayout = newLayout(2048)

func newLayout(unit uint64) *layout {
	return &layout{
		rollover: 32 * unit, slide: unit, history: unit,
		pinEnd: 4 * unit, grantorEnd: 8 * unit, standbyEnd: 12 * unit,
		takeoverAdvances: []uint64{8 * unit, 19 * unit, 30 * unit},
		reclaimAdvances:  []uint64{8 * unit, 19 * unit, 30 * unit, 45 * unit, 54 * unit, 62 * unit},
	}
}
