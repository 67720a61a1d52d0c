// Package parity recovers up to two lost SRTP datagrams of a group without a round trip. It is a Reed-Solomon
// code over the encrypted datagrams, so a parity datagram reveals nothing, and SRTP authenticates what it
// recovers. No type is safe for concurrent use.
package parity

import "encoding/binary"

// A parity datagram has this header, followed by the weighted sum of the group's datagrams.
const (
	// typeByte is the first byte. RFC 7983 assigns it to no protocol.
	typeByte  = 8
	rowOffset = 1
	// The group's first sequence number and its SSRC have the offsets that they have in RTP.
	sequenceOffset = 2
	ssrcOffset     = 8
	// Bit i of the 32-bit mask is set if the group has the datagram with the first sequence number plus i.
	maskOffset = 4
	// The weighted sum of the datagrams' lengths is at lengthOffset.
	lengthOffset = 12
	headerBytes  = 14
)

const (
	// groupSize is the most sequence numbers that a group spans.
	groupSize = 32
	// rowCount is the number of parity datagrams per group.
	rowCount = 2
	// maxDatagramBytes is that of package udp.
	maxDatagramBytes = 1500
)

// IsParity reports whether datagram starts with a valid parity header.
func IsParity(datagram []byte) bool {
	return len(datagram) > headerBytes && len(datagram) <= maxDatagramBytes && datagram[0] == typeByte && datagram[rowOffset] < rowCount
}

func readUint16(datagram []byte, offset int) uint16 {
	return binary.BigEndian.Uint16(datagram[offset:])
}

// getWeight returns the factor of a group's datagram at position. Any two columns of weights are independent.
func getWeight(row, position int) byte { return byte(1 + row*position) }

// addDatagram adds datagram, multiplied by weight, to the sums in parity, which must be longer by headerBytes.
func addDatagram(parity, datagram []byte, weight byte) {
	addMultiple(parity[lengthOffset:], []byte{byte(len(datagram) >> 8), byte(len(datagram))}, weight)
	addMultiple(parity[headerBytes:], datagram, weight)
}
