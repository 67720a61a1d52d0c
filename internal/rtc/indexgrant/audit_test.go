package indexgrant

import (
	"errors"
	"fmt"
	"maps"
)

var (
	errNonceReused   = errors.New("two datagrams share a nonce")
	errTwoContents   = errors.New("the receiver has accepted two contents for one number")
	errDuplicate     = errors.New("the application has got a packet twice")
	errStreamStalled = errors.New("the receiver rejects the newest replica's packets")
)

// position names a nonce by its index, or a packet by its number.
type position struct {
	ssrc  uint32
	value uint64
}

// content stands for an RTP packet without its transport-wide number. Every replica derives the same one from a mapping
// other than 0. The output of the mapping 0 differs by author.
type content struct {
	mapping, author int
	number          uint64
}

// datagram stands for the bytes of an SRTP or SRTCP packet. An advance packet has only ssrc and index. All others also
// differ by sender, because each replica has its own transport-wide numbers.
type datagram struct {
	ssrc   uint32
	index  uint64
	isRTCP bool
	sender int
	content
}

func (d datagram) isAdvance() bool { return d.sender == 0 }

// audit records every datagram that a replica encrypts, and is the client that receives some of them. It knows nothing of grants.
type audit struct {
	newReceiver receiverModel
	// filtersByIndex makes the application drop duplicates by their SRTP index instead of their number.
	filtersByIndex bool
	// ignoresContents limits the audit to nonces.
	ignoresContents bool

	encrypted map[datagram]bool
	nonces    map[datagram]bool
	accepted  map[position]bool
	contents  map[position]content
	receivers map[uint32]streamReceiver
}

type streamReceiver struct {
	receiverModel
	// newestIndex is that of the last media packet that was accepted.
	newestIndex, highestNumber uint64
	hasMedia                   bool
}

func newAudit(receiver receiverModel) audit {
	return audit{
		newReceiver: receiver, encrypted: map[datagram]bool{}, nonces: map[datagram]bool{}, accepted: map[position]bool{},
		contents: map[position]content{}, receivers: map[uint32]streamReceiver{},
	}
}

func (a audit) clone() audit {
	a.encrypted, a.nonces, a.accepted = maps.Clone(a.encrypted), maps.Clone(a.nonces), maps.Clone(a.accepted)
	a.contents, a.receivers = maps.Clone(a.contents), maps.Clone(a.receivers)
	return a
}

func (a *audit) recordEncryption(d datagram) error {
	nonce := datagram{ssrc: d.ssrc, index: d.index, isRTCP: d.isRTCP}
	if a.nonces[nonce] && !a.encrypted[d] {
		return fmt.Errorf("%w: %+v", errNonceReused, d)
	}
	a.nonces[nonce], a.encrypted[d] = true, true
	return nil
}

func (a *audit) receiveDatagram(d datagram) (isAccepted bool, err error) {
	receiver, exists := a.receivers[d.ssrc]
	if !exists {
		receiver.receiverModel = a.newReceiver
	}
	if !receiver.acceptIndex(d.index, a.accepted[position{d.ssrc, d.index}]) {
		return false, nil
	}
	a.accepted[position{d.ssrc, d.index}] = true
	if !d.isAdvance() {
		err = a.receiveMedia(&receiver, d)
	}
	a.receivers[d.ssrc] = receiver
	return true, err
}

// receiveMedia extends the sequence number as an RTP receiver does, which does not know the SRTP index.
func (a *audit) receiveMedia(receiver *streamReceiver, d datagram) error {
	unwrapper := receiverModel{rollover: receiver.rollover, highestIndex: receiver.highestNumber}
	packet := position{d.ssrc, unwrapper.estimateIndex(d.index % receiver.rollover)}
	previous, isRepeated := a.contents[packet]
	switch {
	case a.ignoresContents:
	case isRepeated && previous != d.content, packet.value != d.number:
		return fmt.Errorf("%w: %+v as number %d, which had %+v", errTwoContents, d, packet.value, previous)
	case isRepeated && a.filtersByIndex:
		return fmt.Errorf("%w: %+v", errDuplicate, d)
	}
	a.contents[packet] = d.content
	receiver.newestIndex, receiver.highestNumber, receiver.hasMedia = d.index, max(receiver.highestNumber, packet.value), true
	return nil
}
