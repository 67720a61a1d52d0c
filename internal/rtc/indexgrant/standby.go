package indexgrant

import (
	"maps"
	"slices"
)

// Standby receives one grant of one transport. Activate and Release end it. It must not be copied or restored from a copy.
type Standby[M comparable] struct {
	layout *layout
	token  Token
	// grant is that of the first update, and sequence is that of the last.
	grant       Grant
	sequence    uint64
	checkpoints map[uint32]Checkpoint[M]
	hasEnded    bool
}

// NewStandby returns a Standby without a grant. The caller sends token to the Holder, which opens one.
func NewStandby[M comparable](token Token) *Standby[M] {
	return &Standby[M]{layout: wireLayout, token: token, checkpoints: map[uint32]Checkpoint[M]{}}
}

// ReceiveUpdate applies update if it is the next one. It returns false if update is not for s, or s has ended.
func (s *Standby[M]) ReceiveUpdate(update Update[M]) (acknowledgement Acknowledgement, isAccepted bool) {
	if s.hasEnded || update.Grant.Token != s.token || s.sequence > 0 && update.Grant != s.grant {
		return acknowledgement, false
	}
	if update.Sequence == s.sequence+1 {
		s.grant, s.sequence = update.Grant, update.Sequence
		for _, checkpoint := range update.Checkpoints {
			s.checkpoints[checkpoint.SSRC] = checkpoint
		}
		for _, ssrc := range update.ClosedSSRCs {
			delete(s.checkpoints, ssrc)
		}
	}
	return Acknowledgement{s.grant, s.sequence}, s.sequence > 0
}

// GetGrant returns the grant, and the start of its block of SSRCs. found is false before the first update.
func (s *Standby[M]) GetGrant() (grant Grant, firstSSRC uint32, found bool) {
	return s.grant, s.grant.SSRCOffset + s.grant.Serial*ssrcBlockSize, s.sequence > 0
}

// Activate ends s and returns its ranges. It returns nil, and changes nothing, if s has no grant or has ended.
func (s *Standby[M]) Activate() *Holder[M] {
	if s.hasEnded || s.sequence == 0 {
		return nil
	}
	s.hasEnded = true
	holder := &Holder[M]{layout: s.layout, blockSerial: s.grant.Serial, allocatedCount: ballotSSRCCount, grant: s.grant, role: activatedStandby}
	for _, ssrc := range slices.Sorted(maps.Keys(s.checkpoints)) {
		holder.streams = append(holder.streams, newInheritedStream(s.layout, s.checkpoints[ssrc]))
	}
	return holder
}

// Release ends s, and returns the message that gives its ranges back. It returns false if s has ended before.
func (s *Standby[M]) Release() (release Release, isReleased bool) {
	if s.hasEnded {
		return release, false
	}
	s.hasEnded = true
	return Release{s.token}, true
}

// CountPins returns how many streams have a pin.
func (s *Standby[M]) CountPins() (count int) {
	for _, checkpoint := range s.checkpoints {
		if !isZero(checkpoint.Pin) {
			count++
		}
	}
	return count
}
