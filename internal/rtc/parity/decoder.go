package parity

import (
	"bytes"
	"encoding/binary"
	"sync"
)

var decoderPool = sync.Pool{New: func() any { return new(Decoder) }}

// Decoder holds one stream's last groupSize datagrams, and recovers missing ones from the parity that follows.
type Decoder struct {
	// datagrams is indexed by the sequence number modulo groupSize.
	datagrams [groupSize][]byte
	// firstRow is the row 0 of a group that lacks two datagrams, less those that arrived. It may be empty.
	firstRow          []byte
	firstRowPositions [rowCount]int
	// attemptCount is how many more parity datagrams are examined. They are not authenticated, so it bounds their cost.
	attemptCount int
}

// NewDecoder returns an empty Decoder.
func NewDecoder() *Decoder {
	d := decoderPool.Get().(*Decoder)
	for i := range d.datagrams {
		d.datagrams[i] = d.datagrams[i][:0]
	}
	d.firstRow, d.attemptCount = nil, rowCount
	return d
}

// Release discards the datagrams. The caller must not use d again.
func (d *Decoder) Release() { decoderPool.Put(d) }

// AddDatagram stores a copy of an authentic SRTP datagram.
func (d *Decoder) AddDatagram(datagram []byte) {
	slot := &d.datagrams[readUint16(datagram, sequenceOffset)%groupSize]
	*slot, d.attemptCount = append((*slot)[:0], datagram...), 2*rowCount
}

// RecoverDatagrams takes a datagram for which IsParity holds, and returns the missing ones that it determines, in
// sending order. They are authentic only if the parity is.
func (d *Decoder) RecoverDatagrams(parity []byte) [][]byte {
	if d.attemptCount == 0 {
		return nil
	}
	d.attemptCount--
	positions, missingCount := d.findMissing(parity)
	if missingCount == 0 || missingCount > rowCount {
		return nil
	}
	row, remainder := int(parity[rowOffset]), d.subtractArrived(parity)
	switch {
	case remainder == nil:
		return nil
	case missingCount == 1:
		return appendQuotient(nil, remainder, getWeight(row, positions[0]))
	case row == 0:
		d.firstRow, d.firstRowPositions = remainder, positions
		return nil
	case len(d.firstRow) != len(remainder) || d.firstRowPositions != positions ||
		!bytes.Equal(d.firstRow[sequenceOffset:lengthOffset], remainder[sequenceOffset:lengthOffset]):
		return nil
	}
	// firstRow is x+y and remainder is ax+by. Therefore remainder + b·firstRow is (a+b)x, and likewise for y.
	a, b := getWeight(row, positions[0]), getWeight(row, positions[1])
	x, y := remainder, bytes.Clone(remainder)
	addMultiple(x, d.firstRow, b)
	addMultiple(y, d.firstRow, a)
	return appendQuotient(appendQuotient(nil, x, a^b), y, a^b)
}

// findDatagram returns the datagram at position in the group of parity, or nil. isMember tells whether the group has one.
func (d *Decoder) findDatagram(parity []byte, position int) (datagram []byte, isMember bool) {
	sequenceNumber := readUint16(parity, sequenceOffset) + uint16(position)
	isMember = binary.BigEndian.Uint32(parity[maskOffset:])>>position&1 == 1
	if datagram := d.datagrams[sequenceNumber%groupSize]; isMember && len(datagram) > 0 && readUint16(datagram, sequenceOffset) == sequenceNumber {
		return datagram, true
	}
	return nil, isMember
}

// findMissing returns the number of missing datagrams in the group of parity, and the positions of the first ones.
func (d *Decoder) findMissing(parity []byte) (positions [rowCount]int, missingCount int) {
	for position := range groupSize {
		if datagram, isMember := d.findDatagram(parity, position); isMember && datagram == nil {
			positions[min(missingCount, rowCount-1)] = position
			missingCount++
		}
	}
	return positions, missingCount
}

// subtractArrived returns a copy of parity whose sums cover only the missing datagrams, or nil if parity is too short.
func (d *Decoder) subtractArrived(parity []byte) []byte {
	remainder := bytes.Clone(parity)
	for position := range groupSize {
		if datagram, _ := d.findDatagram(parity, position); headerBytes+len(datagram) > len(parity) {
			return nil
		} else if datagram != nil {
			addDatagram(remainder, datagram, getWeight(int(parity[rowOffset]), position))
		}
	}
	return remainder
}

// appendQuotient appends the datagram whose multiple by weight is in the sums of multiple, if its length is valid.
func appendQuotient(datagrams [][]byte, multiple []byte, weight byte) [][]byte {
	quotient := make([]byte, len(multiple))
	addMultiple(quotient, multiple, invertElement(weight))
	if end := headerBytes + int(readUint16(quotient, lengthOffset)); end <= len(quotient) {
		return append(datagrams, quotient[headerBytes:end])
	}
	return datagrams
}
