package indexgrant

import "slices"

// Stream is a Holder's right to send on one SSRC.
type Stream[M comparable] struct {
	// nextNumber is above all numbers that this replica has used. Those from firstRunNumber on have runMapping, which may
	// continue up to steadyEnd without further checks. ExtendRun reads only these first fields, and so one cache line.
	runMapping                            M
	nextNumber, steadyEnd, firstRunNumber uint64

	layout         *layout
	ssrc           uint32
	rolloverOffset uint64
	// The indexes of the numbers from firstNumber up to endNumber belong to this replica alone.
	firstNumber, endNumber uint64
	// firstRepeatedNumber bounds RepeatNumber. The other replica of an earlier grant may have used lower numbers.
	firstRepeatedNumber uint64
	isPinningDisabled   bool

	// reservations are the numbers that the other replica of an earlier grant may have used. They last until the
	// receiver's newest packet is this replica's, and the stream is part of no grant until then.
	reservations   []reservation[M]
	advanceIndexes []uint64

	// While isGranted, the standby holds acknowledged or proposed, or has not got the stream yet.
	isGranted              bool
	acknowledged, proposed Checkpoint[M]
}

// reservation allows only mapping for the numbers from firstNumber up to endNumber. The zero mapping allows none.
type reservation[M comparable] struct {
	firstNumber, endNumber uint64
	mapping                M
}

func (r reservation[M]) forbids(number uint64, mapping M) bool {
	return number >= r.firstNumber && number < r.endNumber && !r.allowsMapping(mapping)
}

func (r reservation[M]) allowsMapping(mapping M) bool {
	return mapping == r.mapping && !isZero(mapping)
}

func isZero[M comparable](mapping M) bool {
	var zero M
	return mapping == zero
}

// SSRC returns the stream's SSRC.
func (s *Stream[M]) SSRC() uint32 { return s.ssrc }

// NextNumber returns the lowest number above all that this replica has used.
func (s *Stream[M]) NextNumber() uint64 { return s.nextNumber }

// GetRun returns the current mapping and its first number. After an activation, that is the pin.
func (s *Stream[M]) GetRun() (mapping M, firstNumber uint64) { return s.runMapping, s.firstRunNumber }

// RolloverOffset returns the difference between this replica's indexes and numbers.
func (s *Stream[M]) RolloverOffset() uint64 { return s.rolloverOffset }

// AssignIndex returns the index under which to encrypt the packet that mapping gives number, or false if the packet must
// not be sent. A number may be repeated within the current run of one mapping. The caller must then build the same datagram.
func (s *Stream[M]) AssignIndex(number uint64, mapping M) (index uint64, isAllowed bool) {
	if usableNumber, found := s.FindUsableNumber(number, mapping); !found || usableNumber != number {
		return 0, false
	}
	if mapping != s.runMapping {
		s.runMapping, s.firstRunNumber = mapping, number
	}
	s.nextNumber, s.steadyEnd = max(s.nextNumber, number+1), s.computeSteadyEnd()
	return number + s.rolloverOffset, true
}

// computeSteadyEnd stops at the number from which the base must slide, so that ExtendRun never makes an update necessary.
func (s *Stream[M]) computeSteadyEnd() uint64 {
	switch {
	case s.reservations != nil:
		return 0
	case !s.isGranted:
		return s.endNumber
	case s.proposed != s.acknowledged, !isZero(s.proposed.Pin) && s.proposed.Pin != s.runMapping:
		return 0
	}
	return s.acknowledged.Base + s.layout.slide - 1
}

// ExtendRun is a faster AssignIndex for a new number of the current run. If it returns false, the caller uses AssignIndex.
func (s *Stream[M]) ExtendRun(number uint64, mapping M) (isAllowed bool) {
	if number < s.nextNumber || number >= s.steadyEnd || mapping != s.runMapping {
		return false
	}
	s.nextNumber = number + 1
	return true
}

// RepeatNumber is AssignIndex for a number below NextNumber, with the mapping of the run that contains it. The number must
// not be one that the caller has skipped in order to start a run.
func (s *Stream[M]) RepeatNumber(number uint64) (index uint64, isAllowed bool) {
	if number >= s.nextNumber || number < max(s.firstNumber, s.firstRepeatedNumber) {
		return 0, false
	}
	var mapping M
	if number >= s.firstRunNumber {
		mapping = s.runMapping
	}
	for r := range s.listReservations {
		if r.forbids(number, mapping) {
			return 0, false
		}
	}
	return number + s.rolloverOffset, true
}

// FirstNumber returns the lowest number that has an index under RolloverOffset.
func (s *Stream[M]) FirstNumber() uint64 { return s.firstNumber }

// IsGranted reports whether the stream is part of an open grant of this replica, whose standby can end a pin.
func (s *Stream[M]) IsGranted() bool { return s.isGranted }

// HasReservations reports whether the stream awaits a report, without which it is part of no further grant.
func (s *Stream[M]) HasReservations() bool { return s.reservations != nil }

// FindUsableNumber returns the lowest number from minNumber on that AssignIndex allows for mapping. If there is none, the
// stream needs an acknowledgement, the remainder or a new SSRC.
func (s *Stream[M]) FindUsableNumber(minNumber uint64, mapping M) (number uint64, found bool) {
	number = max(minNumber, s.firstNumber, s.firstRunNumber)
	if mapping != s.runMapping {
		number = max(number, s.nextNumber)
	}
	for previous := uint64(unlimited); number != previous; {
		previous = number
		for r := range s.listReservations {
			if r.forbids(number, mapping) {
				number = r.endNumber
			}
		}
	}
	return number, number < s.endNumber
}

func (s *Stream[M]) listReservations(yield func(reservation[M]) bool) {
	for _, r := range s.reservations {
		if !yield(r) {
			return
		}
	}
	if s.isGranted && yield(s.getPinnedRange(&s.acknowledged)) {
		yield(s.getPinnedRange(&s.proposed))
	}
}

// getPinnedRange returns an empty range if checkpoint has no pin.
func (s *Stream[M]) getPinnedRange(checkpoint *Checkpoint[M]) reservation[M] {
	if isZero(checkpoint.Pin) {
		return reservation[M]{}
	}
	return reservation[M]{checkpoint.FirstPinnedNumber, checkpoint.Base + s.layout.pinEnd, checkpoint.Pin}
}

// CountRemainingNumbers returns how many numbers follow the highest used one before the stream's range ends.
func (s *Stream[M]) CountRemainingNumbers() uint64 { return s.endNumber - s.nextNumber }

// SetPinning tells whether checkpoints pin the current mapping, as they do at first. Another mapping can continue without
// a gap in the numbers only once the standby has acknowledged a checkpoint without a pin.
func (s *Stream[M]) SetPinning(isEnabled bool) { s.isPinningDisabled = !isEnabled }

// AdvanceIndexes returns the indexes of the advance packets that must precede the next packet, in that order. The bytes of
// an advance packet must depend on nothing but its SSRC and index, because two replicas may send it.
func (s *Stream[M]) AdvanceIndexes() []uint64 { return s.advanceIndexes }

// ReceiveReport takes the receiver's feedback.
func (s *Stream[M]) ReceiveReport(report Report) {
	if report.AcceptedIndex < s.firstNumber+s.rolloverOffset || report.AcceptedIndex >= s.nextNumber+s.rolloverOffset {
		return
	}
	s.advanceIndexes = nil
	if s.endNumber != unlimited {
		return // The other replica may still win the remainder, and would then be accepted again.
	}
	// The receiver accepts nothing more from the other replica, so all higher numbers are unused.
	for i := range s.reservations {
		r := &s.reservations[i]
		r.endNumber = max(r.firstNumber, min(r.endNumber, report.HighestNumber+1))
	}
	// The next base is nextNumber, which includes the packets that the receiver rejected during the other replica's turn.
	if report.AcceptedIndex == report.HighestNumber+s.rolloverOffset && s.nextNumber <= report.HighestNumber+s.layout.pinEnd {
		s.discardReservations()
	}
}

// discardReservations requires that all reserved numbers are below nextNumber. It keeps the current run out of them.
func (s *Stream[M]) discardReservations() {
	for _, r := range s.reservations {
		if r.firstNumber < r.endNumber && !r.allowsMapping(s.runMapping) {
			s.firstRunNumber = max(s.firstRunNumber, r.endNumber)
		}
	}
	s.reservations, s.firstRepeatedNumber = nil, s.firstRunNumber
}

// proposeCheckpoint returns the checkpoint for the next update, or false if that needs none.
func (s *Stream[M]) proposeCheckpoint() (checkpoint Checkpoint[M], isNeeded bool) {
	if s.reservations != nil {
		return checkpoint, false
	}
	checkpoint = Checkpoint[M]{SSRC: s.ssrc, Base: s.nextNumber, RolloverOffset: s.rolloverOffset}
	if !s.isPinningDisabled && !isZero(s.runMapping) {
		checkpoint.Pin, checkpoint.FirstPinnedNumber = s.runMapping, max(s.firstRunNumber, s.firstNumber)
	}
	if !s.isGranted {
		s.isGranted, s.proposed, s.steadyEnd = true, checkpoint, 0
		s.acknowledgeCheckpoint() // It only restricts the grantor, so it applies before the standby has it.
		return checkpoint, true
	}
	if checkpoint.Base = s.acknowledged.Base; s.nextNumber >= checkpoint.Base+s.layout.slide {
		checkpoint.Base += s.layout.slide
	}
	if s.proposed = checkpoint; checkpoint == s.acknowledged {
		return checkpoint, false
	}
	s.steadyEnd = 0
	return checkpoint, true
}

func (s *Stream[M]) acknowledgeCheckpoint() {
	if s.isGranted {
		s.acknowledged, s.endNumber = s.proposed, s.proposed.Base+s.layout.grantorEnd
	}
}

// takeRemainder ends the stream's part in a grant whose standby has sent nothing, or is this replica.
func (s *Stream[M]) takeRemainder() {
	s.isGranted, s.endNumber, s.steadyEnd = false, unlimited, 0
	s.acknowledged, s.proposed = Checkpoint[M]{}, Checkpoint[M]{}
}

// reclaimRemainder moves a granted stream above every index that its standby may use.
func (s *Stream[M]) reclaimRemainder() {
	if !s.isGranted {
		return
	}
	base := s.acknowledged.Base
	standbyNumbers := reservation[M]{firstNumber: base + s.layout.grantorEnd, endNumber: base + s.layout.slide + s.layout.standbyEnd}
	s.reservations = append(slices.Collect(s.listReservations), standbyNumbers)
	s.advanceRollover(base, s.layout.reclaimAdvances, 2)
	s.takeRemainder()
}

// newInheritedStream returns the standby's part of the stream of checkpoint.
func newInheritedStream[M comparable](l *layout, checkpoint Checkpoint[M]) *Stream[M] {
	s := &Stream[M]{
		layout: l, ssrc: checkpoint.SSRC, rolloverOffset: checkpoint.RolloverOffset, endNumber: checkpoint.Base + l.standbyEnd,
		runMapping: checkpoint.Pin, firstRunNumber: checkpoint.FirstPinnedNumber, firstRepeatedNumber: checkpoint.FirstPinnedNumber,
	}
	pinned := s.getPinnedRange(&checkpoint)
	s.reservations = []reservation[M]{pinned, {firstNumber: pinned.endNumber, endNumber: checkpoint.Base + l.grantorEnd}}
	s.advanceRollover(checkpoint.Base, l.takeoverAdvances, 1)
	s.nextNumber = s.firstNumber
	return s
}

func (s *Stream[M]) advanceRollover(base uint64, advances []uint64, rolloverCount uint64) {
	s.advanceIndexes = make([]uint64, len(advances))
	for i, distance := range advances {
		s.advanceIndexes[i] = base + s.rolloverOffset + distance
	}
	s.rolloverOffset += rolloverCount * s.layout.rollover
	s.firstNumber = max(s.firstNumber, base-min(base, s.layout.history))
}
