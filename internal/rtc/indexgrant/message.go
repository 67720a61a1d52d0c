package indexgrant

// Token names one Standby. The caller draws it at random, and never uses it for a second one.
type Token [16]byte

// Grant identifies a grant of one transport.
type Grant struct {
	// Serial counts the transport's grants from 1, and selects the standby's block of SSRCs.
	Serial uint32
	Token  Token
	// Epoch is the room's epoch whose successor gets the remainder.
	Epoch int64
	// SSRCOffset is added to every SSRC of the transport.
	SSRCOffset uint32
}

// Checkpoint is what a standby holds of one stream.
//
// M identifies a mapping: a function from numbers to RTP packets that either replica can evaluate, such as a source with
// constant offsets. The zero M stands for any output that another replica cannot reproduce.
type Checkpoint[M comparable] struct {
	SSRC uint32
	// Base is the number from which the grant's ranges are measured.
	Base uint64
	// RolloverOffset is the difference between the grantor's indexes and numbers.
	RolloverOffset uint64
	// Pin, unless it is zero, is the only mapping that either replica uses from FirstPinnedNumber up to the layout's pinEnd.
	Pin               M
	FirstPinnedNumber uint64
}

// Update goes from a grantor to its standby. Like the other messages, it may be lost, delayed and repeated.
type Update[M comparable] struct {
	Grant Grant
	// Sequence counts the grant's updates from 1. The grantor builds the next one only after an acknowledgement.
	Sequence uint64
	// Checkpoints has the streams that are new or have changed.
	Checkpoints []Checkpoint[M]
	ClosedSSRCs []uint32
}

// Acknowledgement tells that the standby of Grant has applied all updates up to Sequence.
type Acknowledgement struct {
	Grant    Grant
	Sequence uint64
}

// Release tells that the standby with Token has not been activated, and never will be.
type Release struct {
	Token Token
}

// Report is a receiver's feedback on one stream. A false report can give a number two contents at that receiver, but
// cannot make a replica reuse a nonce.
type Report struct {
	// AcceptedIndex is the index of a media packet that the receiver has accepted.
	AcceptedIndex uint64
	// HighestNumber is the highest number that it had accepted from any replica, at that time or later.
	HighestNumber uint64
}
