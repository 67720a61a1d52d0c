package indexgrant

import (
	"fmt"
	"maps"
	"slices"
)

// system is one transport with its replicas, the store's epoch and the messages in flight. A message stays in flight after
// its delivery, so it may arrive late, repeatedly or never. A pause or a partition is a series of actions that omits some.
type system struct {
	layout   *layout
	unit     uint64
	defect   defect
	audit    audit
	replicas []replica
	epoch    int64
	// lastBallot is the client's. If acceptsEveryBallot, it ignores the rule.
	lastBallot         uint32
	acceptsEveryBallot bool
	// challengeWindows has the replay window of each ballot SSRC. It is nil unless the client votes by challenges.
	challengeWindows map[uint32]*challengeWindow
	// lastID is that of the newest replica.
	lastID   int
	messages []message
	// highestOffsets has, for each SSRC, the highest rollover offset under which a replica has sent.
	highestOffsets map[uint32]uint64
	// onSend, if set, gets each media packet without its index.
	onSend func(datagram)
}

// replica is the process at one address. It is a standby, a holder, or both if a defect keeps its standby.
type replica struct {
	id                      int
	standby                 *Standby[int]
	holder                  *Holder[int]
	epoch                   int64
	feedbackSSRC, rtcpIndex uint32
	// grantorAddress and standbyAddress are indexes of system.replicas.
	grantorAddress, standbyAddress int
	// deliveredNumbers bound the loss: see mayLosePacket.
	deliveredNumbers map[uint32]uint64
}

type messageKind uint8

const (
	updateMessage messageKind = iota
	acknowledgementMessage
	releaseMessage
	claimMessage
	ballotMessage
	voteMessage
	challengeMessage
	echoMessage
	reportMessage
	datagramMessage
)

// message has the fields of its kind. An update is shared, and identified by its acknowledgement.
type message struct {
	kind            messageKind
	address         int
	update          *Update[int]
	acknowledgement Acknowledgement
	release         Release
	previousEpoch   int64
	ballot          uint32
	challenge       Challenge
	// recipientID is the replica that gets the reply to its claim or ballot.
	recipientID int
	report      Report
	datagram    datagram
}

func newSystem(unit, windowSize uint64, f defect) *system {
	sys := &system{layout: newLayout(unit), unit: unit, defect: f, epoch: 1, lastID: 1, highestOffsets: map[uint32]uint64{}}
	f.changeLayout(sys.layout, unit)
	sys.audit = newAudit(receiverModel{rollover: sys.layout.rollover, windowSize: windowSize})
	sys.audit.filtersByIndex = f == filtersDuplicatesByIndex
	holder := NewHolder[int](0xFFFF0000)
	holder.layout = sys.layout
	sys.replicas = []replica{{id: 1, holder: holder, epoch: 1, deliveredNumbers: map[uint32]uint64{}}}
	sys.replicas[0].feedbackSSRC, _ = holder.AllocateSSRC()
	return sys
}

func (sys *system) clone() *system {
	c := *sys
	c.audit, c.replicas, c.messages, c.highestOffsets = sys.audit.clone(), slices.Clone(sys.replicas), slices.Clone(sys.messages), maps.Clone(sys.highestOffsets)
	for i := range c.replicas {
		r := &c.replicas[i]
		r.deliveredNumbers = maps.Clone(r.deliveredNumbers)
		if r.standby != nil {
			r.standby = new(*r.standby)
			r.standby.checkpoints = maps.Clone(r.standby.checkpoints)
		}
		if r.holder != nil {
			r.holder = new(*r.holder)
			r.holder.streams, r.holder.closedSSRCs = slices.Clone(r.holder.streams), slices.Clone(r.holder.closedSSRCs)
			for j, stream := range r.holder.streams {
				r.holder.streams[j] = new(*stream)
				r.holder.streams[j].reservations = slices.Clone(stream.reservations)
			}
		}
	}
	return &c
}

func (m message) withoutUpdate() message {
	m.update = nil
	return m
}

func (sys *system) sendMessage(m message) {
	if !slices.ContainsFunc(sys.messages, func(other message) bool { return other.withoutUpdate() == m.withoutUpdate() }) {
		sys.messages = append(sys.messages, m)
	}
}

// startStandby puts a new replica at address, which may be that of a crashed one or the next unused one.
func (sys *system) startStandby(address, grantorAddress int) {
	sys.lastID++
	token := Token{byte(sys.lastID), byte(sys.lastID >> 8)}
	if sys.defect == identifiesStandbyByNode {
		token = Token{byte(address)}
	}
	if address == len(sys.replicas) {
		sys.replicas = append(sys.replicas, replica{})
	}
	sys.replicas[address] = replica{id: sys.lastID, standby: NewStandby[int](token), grantorAddress: grantorAddress, deliveredNumbers: map[uint32]uint64{}}
	sys.replicas[address].standby.layout = sys.layout
}

func (sys *system) openGrant(address, standbyAddress int) {
	if sys.replicas[address].holder.role != remainderOwner {
		return
	}
	sys.startStandby(standbyAddress, address)
	r := &sys.replicas[address]
	r.standbyAddress = standbyAddress
	if sys.defect == grantsUnconfirmedStreams {
		for _, stream := range r.holder.streams {
			stream.reservations = nil
		}
	}
	if err := r.holder.OpenGrant(sys.replicas[standbyAddress].standby.token, r.epoch); err != nil {
		panic(err)
	}
	sys.sendUpdate(address)
}

func (sys *system) sendUpdate(address int) {
	r := &sys.replicas[address]
	update, isNeeded := r.holder.GetUpdate()
	if !isNeeded {
		return
	}
	sys.sendMessage(message{kind: updateMessage, address: r.standbyAddress, update: &update, acknowledgement: Acknowledgement{update.Grant, update.Sequence}})
	if sys.defect == changesMappingAfterDelay {
		for _, stream := range r.holder.streams {
			stream.acknowledged.Pin = stream.proposed.Pin
		}
	}
}

func (sys *system) activateStandby(address int) error {
	r := &sys.replicas[address]
	if r.holder != nil {
		return nil
	}
	if r.holder = r.standby.Activate(); r.holder == nil {
		return nil
	}
	r.epoch = r.holder.grant.Epoch
	r.feedbackSSRC, _ = r.holder.AllocateSSRC()
	for _, stream := range r.holder.streams {
		r.deliveredNumbers[stream.ssrc] = r.standby.checkpoints[stream.ssrc].Base
	}
	sys.applyActivationDefect(r)
	return sys.sendRTCP(address)
}

func (sys *system) releaseStandby(address int) {
	r := &sys.replicas[address]
	if release, isReleased := r.standby.Release(); isReleased {
		sys.sendMessage(message{kind: releaseMessage, address: r.grantorAddress, release: release})
	}
}

// claimRoom is the store's compare-and-swap, which any replica may win at any time.
func (sys *system) claimRoom(address int) {
	r := &sys.replicas[address]
	if sys.defect == takesRemainderAfterTimeout && r.holder != nil {
		r.holder.ReceiveClaim(r.holder.grant.Epoch)
		r.holder.ReceiveVote(r.holder.GetBallot())
	}
	sys.sendMessage(message{kind: claimMessage, address: address, recipientID: r.id, previousEpoch: sys.epoch})
	sys.epoch++
}

// restoreStore rolls the store back to the epoch of the grant at address. No replica notices that.
func (sys *system) restoreStore(address int) {
	sys.epoch = min(sys.epoch, max(sys.replicas[address].holder.grant.Epoch, 1))
}

func (sys *system) sendBallot(address int) {
	r := &sys.replicas[address]
	if sys.defect == trustsRestoredStore {
		r.holder.ReceiveVote(r.holder.GetBallot())
	} else if sys.challengeWindows != nil {
		sys.sendChallenge(address)
	} else if ballot := r.holder.GetBallot(); ballot != 0 {
		sys.sendMessage(message{kind: ballotMessage, address: address, recipientID: r.id, ballot: ballot})
	}
}

func (sys *system) sendReport(address int, ssrc uint32) {
	if receiver := sys.audit.receivers[ssrc]; receiver.hasMedia {
		sys.sendMessage(message{kind: reportMessage, address: address, datagram: datagram{ssrc: ssrc}, report: Report{receiver.newestIndex, receiver.highestNumber}})
	}
}

func (sys *system) deliverMessage(m message) error {
	r := &sys.replicas[m.address]
	switch {
	case m.kind == datagramMessage:
		_, err := sys.audit.receiveDatagram(m.datagram)
		return err
	case m.kind == ballotMessage:
		if sys.acceptsEveryBallot || AcceptsBallot(sys.lastBallot, m.ballot) || sys.defect == acceptsAnyHigherBallot && m.ballot > sys.lastBallot {
			sys.lastBallot, m.kind = m.ballot, voteMessage
			sys.sendMessage(m)
		}
	case m.kind == challengeMessage:
		return sys.receiveChallenge(m)
	case m.kind == updateMessage && r.standby != nil:
		if acknowledgement, isAccepted := r.standby.ReceiveUpdate(*m.update); isAccepted {
			sys.sendMessage(message{kind: acknowledgementMessage, address: r.grantorAddress, acknowledgement: acknowledgement})
		}
	case r.holder == nil:
	case m.kind == acknowledgementMessage:
		r.holder.ReceiveAcknowledgement(m.acknowledgement)
	case m.kind == releaseMessage:
		r.holder.ReceiveRelease(m.release)
	case m.kind == claimMessage && m.recipientID == r.id:
		if sys.defect == reversesTakeoverWithoutAdvance && r.holder.role == grantor && r.holder.grant.Epoch == m.previousEpoch {
			r.holder.closeGrant((*Stream[int]).takeRemainder)
		}
		r.holder.ReceiveClaim(m.previousEpoch)
		r.epoch = max(r.epoch, m.previousEpoch+1)
		sys.sendBallot(m.address)
	case m.kind == voteMessage && m.recipientID == r.id:
		r.holder.ReceiveVote(m.ballot)
	case m.kind == echoMessage:
		sys.receiveEcho(m)
	case m.kind == reportMessage && r.holder.FindStream(m.datagram.ssrc) != nil:
		r.holder.FindStream(m.datagram.ssrc).ReceiveReport(m.report)
	}
	return nil
}

func (sys *system) sendRTCP(address int) error {
	r := &sys.replicas[address]
	r.rtcpIndex++
	return sys.audit.recordEncryption(datagram{ssrc: r.feedbackSSRC, index: uint64(r.rtcpIndex), isRTCP: true, sender: r.id})
}

// mayLosePacket keeps a receiver within 3 units, which are 6,144 packets on the wire, of its sender. A longer loss can
// stall a stream with a single sender too.
func (sys *system) mayLosePacket(r *replica, ssrc uint32, number uint64) bool {
	return number <= r.deliveredNumbers[ssrc]+3*sys.unit
}

// sendPacket sends the lowest usable number from minNumber on, behind the stream's advance packets. The datagrams for which
// isDelayed holds stay in flight. It returns false if the stream has no usable number.
func (sys *system) sendPacket(address int, stream *Stream[int], minNumber uint64, mapping int, isDelayed func() bool) (isSent bool, err error) {
	r := &sys.replicas[address]
	number, found := stream.FindUsableNumber(minNumber, mapping)
	isNew := number >= stream.nextNumber
	if minNumber != number && stream.ExtendRun(minNumber, mapping) {
		return false, fmt.Errorf("ExtendRun allows the unusable number %d", minNumber)
	}
	index, isAllowed := number+stream.rolloverOffset, stream.ExtendRun(number, mapping)
	if !isAllowed {
		index, isAllowed = stream.AssignIndex(number, mapping)
	}
	if found != isAllowed {
		return false, fmt.Errorf("FindUsableNumber returned %t for number %d, and AssignIndex %t", found, number, isAllowed)
	} else if !found {
		return false, nil
	}
	return true, sys.sendFlight(r, stream, index, content{mapping: mapping, number: number}, isNew, isDelayed)
}

func (sys *system) sendFlight(r *replica, stream *Stream[int], index uint64, packet content, isNew bool, isDelayed func() bool) (err error) {
	number, mapping := packet.number, packet.mapping
	if sys.onSend != nil {
		sys.onSend(datagram{ssrc: stream.ssrc, sender: r.id, content: packet})
	}
	var flight []datagram
	for _, advanceIndex := range stream.AdvanceIndexes() {
		flight = append(flight, datagram{ssrc: stream.ssrc, index: advanceIndex})
	}
	media := datagram{ssrc: stream.ssrc, index: index, sender: r.id, content: content{mapping: mapping, number: number}}
	if mapping == 0 {
		media.author = r.id
	}
	if sys.defect == acceptsUplinkIndexTwice && !isNew {
		media.author = -1
	}
	offset := index - number
	sys.highestOffsets[stream.ssrc] = max(sys.highestOffsets[stream.ssrc], offset)
	mustBeAccepted := isNew && (offset == sys.highestOffsets[stream.ssrc] || stream.endNumber == unlimited)
	isAccepted := false
	for _, d := range append(flight, media) {
		if err := sys.audit.recordEncryption(d); err != nil {
			return err
		}
		if sys.mayLosePacket(r, stream.ssrc, number) && isDelayed() {
			sys.sendMessage(message{kind: datagramMessage, datagram: d})
			mustBeAccepted, isAccepted = false, false
		} else if isAccepted, err = sys.audit.receiveDatagram(d); err != nil {
			return err
		}
	}
	if isAccepted {
		r.deliveredNumbers[stream.ssrc] = max(r.deliveredNumbers[stream.ssrc], number)
	} else if mustBeAccepted && !sys.audit.ignoresContents {
		return fmt.Errorf("%w: %+v", errStreamStalled, media)
	}
	return nil
}
