package indexgrant

import (
	"errors"
	"slices"
)

const (
	// ssrcBlockSize exceeds the streams that a negotiator opens in the lifetime of a transport.
	ssrcBlockSize = 1 << 17
	maxSerial     = 1<<32/ssrcBlockSize - 1
)

// Errors of a Holder.
var (
	ErrNoRemainder = errors.New("the remainder of the previous grant is not with this replica")
	ErrExhausted   = errors.New("the transport has no unused SSRC left for this purpose")
)

// Holder is one replica's right to send under one transport's key. It must not be copied or restored from a copy.
type Holder[M comparable] struct {
	layout  *layout
	streams []*Stream[M]
	// The holder allocates from the block blockSerial, of which allocatedCount SSRCs are in use.
	blockSerial, allocatedCount uint32
	// chosenSSRCs are those of OpenStreamAt.
	chosenSSRCs map[uint32]bool
	// grant is the newest one that this replica has opened or received. It has no Token before the first.
	grant Grant
	role  role
	// hasWonClaim tells that only the client's vote separates this replica from the remainder of grant.
	hasWonClaim bool
	challenger  challenger

	// The remaining fields are a grantor's. pendingUpdate is nil once the update with sequence is acknowledged.
	sequence      uint64
	pendingUpdate *Update[M]
	closedSSRCs   []uint32
}

// role is a Holder's relation to its grant.
type role uint8

const (
	// remainderOwner has no open grant.
	remainderOwner role = iota
	grantor
	activatedStandby
)

// NewHolder returns the Holder of the replica that has completed the handshake. A key must get only one. ssrcOffset is random.
func NewHolder[M comparable](ssrcOffset uint32) *Holder[M] {
	return &Holder[M]{layout: wireLayout, grant: Grant{SSRCOffset: ssrcOffset}}
}

// AllocateSSRC returns an SSRC that no replica has got before, from the end of the block. It is never granted. SRTCP needs
// no grant if all of a replica's packets have such an SSRC as their sender.
func (h *Holder[M]) AllocateSSRC() (uint32, error) {
	if h.allocatedCount == ssrcBlockSize {
		return 0, ErrExhausted
	}
	h.allocatedCount++
	if ssrc := h.GetFirstSSRC() + ssrcBlockSize - h.allocatedCount; !h.chosenSSRCs[ssrc] {
		return ssrc, nil
	}
	return h.AllocateSSRC()
}

// GetFirstSSRC returns the start of this replica's block.
func (h *Holder[M]) GetFirstSSRC() uint32 { return h.grant.SSRCOffset + h.blockSerial*ssrcBlockSize }

// GetOpenGrant returns the grant that this replica has opened and not closed.
func (h *Holder[M]) GetOpenGrant() (grant Grant, isOpen bool) { return h.grant, h.role == grantor }

// HasRemainder reports whether no grant limits this replica.
func (h *Holder[M]) HasRemainder() bool { return h.role == remainderOwner }

// ListStreams returns the open streams. The caller must not modify the slice.
func (h *Holder[M]) ListStreams() []*Stream[M] { return h.streams }

// OpenStreamAt is OpenStream for an SSRC that the caller has chosen. It returns nil unless that is an unused one of this
// replica's block.
func (h *Holder[M]) OpenStreamAt(ssrc uint32) *Stream[M] {
	if position := ssrc - h.GetFirstSSRC(); position >= ssrcBlockSize-h.allocatedCount || h.chosenSSRCs[ssrc] {
		return nil
	}
	if h.chosenSSRCs == nil {
		h.chosenSSRCs = map[uint32]bool{}
	}
	stream := &Stream[M]{layout: h.layout, ssrc: ssrc, endNumber: unlimited}
	h.chosenSSRCs[ssrc], h.streams = true, append(h.streams, stream)
	return stream
}

// OpenStream returns a stream on a new SSRC, whose numbers start at 0. The nonces of an RTX SSRC would be safe too, but
// not the contents of the stream that it repairs: a receiver accepts the previous replica's RTX until that SSRC has advanced.
func (h *Holder[M]) OpenStream() (*Stream[M], error) {
	ssrc, err := h.AllocateSSRC()
	if err != nil {
		return nil, err
	}
	stream := &Stream[M]{layout: h.layout, ssrc: ssrc, endNumber: unlimited}
	h.streams = append(h.streams, stream)
	return stream, nil
}

// FindStream returns nil if this replica may not send on ssrc. That track then needs a new SSRC.
func (h *Holder[M]) FindStream(ssrc uint32) *Stream[M] {
	if i := slices.IndexFunc(h.streams, func(s *Stream[M]) bool { return s.ssrc == ssrc }); i >= 0 {
		return h.streams[i]
	}
	return nil
}

// CloseStream gives up the SSRC of stream for good.
func (h *Holder[M]) CloseStream(stream *Stream[M]) {
	if stream.isGranted {
		h.closedSSRCs = append(h.closedSSRCs, stream.ssrc)
	}
	stream.isGranted, stream.endNumber, stream.steadyEnd = false, stream.nextNumber, 0
	stream.firstNumber = stream.endNumber
	h.streams = slices.DeleteFunc(h.streams, func(s *Stream[M]) bool { return s == stream })
}

// OpenGrant starts a grant for the Standby with token. epoch is the room's current one, as far as the caller knows.
func (h *Holder[M]) OpenGrant(token Token, epoch int64) error {
	switch {
	case h.role != remainderOwner:
		return ErrNoRemainder
	case h.grant.Serial == maxSerial:
		return ErrExhausted
	}
	h.role, h.grant = grantor, Grant{Serial: h.grant.Serial + 1, Token: token, Epoch: epoch, SSRCOffset: h.grant.SSRCOffset}
	return nil
}

// GetUpdate returns the update that the standby needs, if any. It returns the same one until that is acknowledged. The
// caller must not modify its slices.
func (h *Holder[M]) GetUpdate() (update Update[M], isNeeded bool) {
	if h.role != grantor {
		return update, false
	}
	if h.pendingUpdate != nil {
		return *h.pendingUpdate, true
	}
	var checkpoints []Checkpoint[M]
	for _, stream := range h.streams {
		if checkpoint, isNeeded := stream.proposeCheckpoint(); isNeeded {
			checkpoints = append(checkpoints, checkpoint)
		}
	}
	if h.sequence > 0 && len(checkpoints) == 0 && len(h.closedSSRCs) == 0 {
		return update, false
	}
	h.sequence++
	h.pendingUpdate, h.closedSSRCs = &Update[M]{h.grant, h.sequence, checkpoints, h.closedSSRCs}, nil
	return *h.pendingUpdate, true
}

// ReceiveAcknowledgement extends the grantor's ranges, and ends the pins that the update has replaced.
func (h *Holder[M]) ReceiveAcknowledgement(acknowledgement Acknowledgement) {
	if h.pendingUpdate == nil || acknowledgement != (Acknowledgement{h.grant, h.sequence}) {
		return
	}
	h.pendingUpdate = nil
	for _, stream := range h.streams {
		stream.acknowledgeCheckpoint()
	}
}

// ReceiveRelease closes the grant of release, if that is open. The receiver notices nothing.
func (h *Holder[M]) ReceiveRelease(release Release) {
	if h.role == grantor && release.Token == h.grant.Token {
		h.closeGrant((*Stream[M]).takeRemainder)
	}
}

// ReceiveClaim tells that this replica has won the claim that ended previousEpoch. The store's compare-and-swap tells that to
// at most one replica, unless the store has been restored. The epoch 0 precedes every creation of a room, and is ignored.
func (h *Holder[M]) ReceiveClaim(previousEpoch int64) {
	h.hasWonClaim = h.hasWonClaim || h.role != remainderOwner && previousEpoch == h.grant.Epoch && previousEpoch != 0
}

// GetBallot returns the ballot that the client must accept before this replica gets the remainder, or 0.
func (h *Holder[M]) GetBallot() uint32 {
	switch {
	case !h.hasWonClaim:
		return 0
	case h.role == grantor:
		return 2 * h.grant.Serial
	}
	return 2*h.grant.Serial + 1
}

// AcceptsBallot is the client's rule. lastBallot is the last one that it has accepted for the transport, or 0. It thus accepts
// at most one of the two ballots of a grant.
func AcceptsBallot(lastBallot, ballot uint32) bool {
	return ballot == lastBallot || ballot/2 > lastBallot/2
}

// ReceiveVote takes a ballot that the client has accepted, and reports whether this replica has thereby got the remainder.
func (h *Holder[M]) ReceiveVote(ballot uint32) (hasWon bool) {
	switch {
	case ballot == 0 || ballot != h.GetBallot():
		return false
	case h.role == grantor:
		h.closeGrant((*Stream[M]).reclaimRemainder)
	default:
		h.closeGrant((*Stream[M]).takeRemainder)
	}
	return true
}

func (h *Holder[M]) closeGrant(extendStream func(*Stream[M])) {
	h.role, h.hasWonClaim, h.sequence, h.pendingUpdate, h.closedSSRCs = remainderOwner, false, 0, nil, nil
	h.challenger = challenger{}
	for _, stream := range h.streams {
		extendStream(stream)
	}
}
