package parity

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

var encoderPool = sync.Pool{New: func() any { return new(Encoder) }}

// Encoder computes the parity of one stream's datagrams.
type Encoder struct {
	rows [rowCount][maxDatagramBytes]byte
	// These describe the open group, which is empty if mask is 0.
	firstSequenceNumber uint16
	mask                uint32
	parityBytes         int
}

// NewEncoder returns an Encoder with an empty group.
func NewEncoder() *Encoder { return encoderPool.Get().(*Encoder) }

// Release discards the open group. The caller must not use e again.
func (e *Encoder) Release() {
	e.mask = 0
	encoderPool.Put(e)
}

// AddDatagram takes an SRTP datagram that is above all earlier ones. The caller must call FinishGroup if isFull.
// A datagram beyond the open group discards that group, because the receiver no longer has all of it.
func (e *Encoder) AddDatagram(datagram []byte) (isFull bool) {
	sequenceNumber := readUint16(datagram, sequenceOffset)
	if headerBytes+len(datagram) > maxDatagramBytes {
		return false
	}
	if e.mask == 0 || sequenceNumber-e.firstSequenceNumber >= groupSize {
		*e = Encoder{firstSequenceNumber: sequenceNumber}
	}
	position := int(sequenceNumber - e.firstSequenceNumber)
	e.mask, e.parityBytes = e.mask|1<<position, max(e.parityBytes, headerBytes+len(datagram))
	for row := range e.rows {
		copy(e.rows[row][ssrcOffset:lengthOffset], datagram[ssrcOffset:])
		addDatagram(e.rows[row][:], datagram, getWeight(row, position))
	}
	return position == groupSize-1
}

// FinishGroup passes the open group's parity datagrams to write, which must not retain them.
func (e *Encoder) FinishGroup(write func(parity []byte)) {
	for row := range min(bits.OnesCount32(e.mask), rowCount) {
		parity := e.rows[row][:e.parityBytes]
		parity[0], parity[rowOffset] = typeByte, byte(row)
		binary.BigEndian.PutUint16(parity[sequenceOffset:], e.firstSequenceNumber)
		binary.BigEndian.PutUint32(parity[maskOffset:], e.mask)
		write(parity)
	}
	e.mask = 0
}
