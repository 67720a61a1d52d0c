package icetcp

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// Class is the priority of a datagram. A lower class is sent first.
type Class int

// The classes. Control is STUN, DTLS and RTCP.
const (
	Control Class = iota
	Audio
	Video
	classCount
)

// ClassifyStream returns the class of the stream's RTP packets.
func ClassifyStream(stream table.Stream) Class {
	if stream.IsVideo() {
		return Video
	}
	return Audio
}

const (
	timestampBytes = 8
	// maxIdleBytes is the largest buffer that an empty queue keeps.
	maxIdleBytes = 16 << 10
)

var classLimits = [classCount]struct {
	maxBytes int
	maxAge   time.Duration
}{
	Control: {64 << 10, time.Second},
	// Older audio would miss its playout time, and delay the audio behind it.
	Audio: {128 << 10, 200 * time.Millisecond},
	// These let a keyframe of every camera in a large room pass TCP's slow start.
	Video: {512 << 10, time.Second},
}

// queue holds the framed datagrams of one class, each behind the time at which it was queued.
type queue struct {
	records bytes.Buffer
}

func (q *queue) addDatagram(queuedAt time.Duration, datagram []byte) {
	var header [timestampBytes + lengthBytes]byte
	binary.BigEndian.PutUint64(header[:], uint64(queuedAt))
	binary.BigEndian.PutUint16(header[timestampBytes:], uint16(len(datagram)))
	q.records.Write(header[:])
	q.records.Write(datagram)
}

func (q *queue) isEmpty() bool { return q.records.Len() == 0 }

func (q *queue) getOldestTime() time.Duration {
	return time.Duration(binary.BigEndian.Uint64(q.records.Bytes()))
}

// removeOldest returns a frame that is valid until the next addDatagram.
func (q *queue) removeOldest() (frame []byte) {
	q.records.Next(timestampBytes)
	frame = q.records.Next(lengthBytes + int(binary.BigEndian.Uint16(q.records.Bytes())))
	if q.isEmpty() && q.records.Cap() > maxIdleBytes {
		q.records = bytes.Buffer{}
	}
	return frame
}
