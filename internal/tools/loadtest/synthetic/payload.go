// Package synthetic generates, paces and verifies numbered RTP packets that stand in for Opus and
// VP8 media. A payload is a valid codec header, filler, and a trailer that describes the packet.
package synthetic

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// Offsets of the trailer's fields.
const (
	trackOffset  = 0
	numberOffset = 4
	sentOffset   = 12
	indexOffset  = 20
	countOffset  = 24
	// The flags are the keyframe bit, and above it the height in units of minLayerHeight.
	flagsOffset    = 28
	checksumOffset = 29
	trailerBytes   = checksumOffset + crc32.Size
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// trackHashSeed limits verification to the process that sent a packet, as does its send time.
	trackHashSeed = maphash.MakeSeed()
)

// writeTrailer overwrites the end of payload. The checksum covers all that precedes it.
func writeTrailer(payload []byte, trackID string, content history.Packet) {
	trailer := payload[len(payload)-trailerBytes:]
	binary.BigEndian.PutUint32(trailer[trackOffset:], hashTrackID(trackID))
	binary.BigEndian.PutUint64(trailer[numberOffset:], content.Number)
	binary.BigEndian.PutUint64(trailer[sentOffset:], uint64(content.Sent))
	binary.BigEndian.PutUint32(trailer[indexOffset:], uint32(content.Index))
	binary.BigEndian.PutUint32(trailer[countOffset:], uint32(content.Count))
	trailer[flagsOffset] = byte(content.Height/minLayerHeight) << 1
	if content.Keyframe {
		trailer[flagsOffset] |= 1
	}
	binary.BigEndian.PutUint32(trailer[checksumOffset:], computeChecksum(payload))
}

// ParsePayload verifies that payload is intact and belongs to trackID, and returns its content.
func ParsePayload(trackID string, payload []byte) (history.Packet, error) {
	if len(payload) < trailerBytes {
		return history.Packet{}, fmt.Errorf("payload has %d bytes, expected at least %d", len(payload), trailerBytes)
	}
	trailer := payload[len(payload)-trailerBytes:]
	if binary.BigEndian.Uint32(trailer[checksumOffset:]) != computeChecksum(payload) {
		return history.Packet{}, fmt.Errorf("payload of %d bytes has an invalid checksum", len(payload))
	}
	if binary.BigEndian.Uint32(trailer[trackOffset:]) != hashTrackID(trackID) {
		return history.Packet{}, errors.New("payload belongs to another track")
	}
	return history.Packet{
		Number:   binary.BigEndian.Uint64(trailer[numberOffset:]),
		Sent:     history.Time(binary.BigEndian.Uint64(trailer[sentOffset:])),
		Index:    int(binary.BigEndian.Uint32(trailer[indexOffset:])),
		Count:    int(binary.BigEndian.Uint32(trailer[countOffset:])),
		Keyframe: trailer[flagsOffset]&1 == 1,
		Height:   int(trailer[flagsOffset]>>1) * minLayerHeight,
	}, nil
}

func hashTrackID(trackID string) uint32 {
	return uint32(maphash.String(trackHashSeed, trackID))
}

// computeChecksum omits the descriptor of a simulcast layer, whose picture id the node rewrites.
func computeChecksum(payload []byte) uint32 {
	start := 0
	if payload[len(payload)-trailerBytes+flagsOffset] > 1 {
		start = layerDescriptorBytes
	}
	return crc32.Checksum(payload[start:len(payload)-crc32.Size], checksumTable)
}
