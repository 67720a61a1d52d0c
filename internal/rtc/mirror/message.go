// Package mirror copies the state of a room's transports from its active replica to its standby: keys, index grants,
// the numbering of each uplink and the mapping of each downlink. It is pure, and no type is safe for concurrent use.
//
// It runs in shadow mode: no packet is encrypted under a grant. Instead a Sender includes samples of what the replica has
// received and sent, and the Receiver checks that it would have sent the same. See journal/decisions/shadow-checkpoints.md.
package mirror

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// Mapping derives a downlink's packets from one uplink. The zero value stands for any other output.
type Mapping struct {
	// TransportID is that of the publisher's Transport, and SSRC is that of its uplink.
	TransportID uint64
	SSRC        uint32
	rtpstream.Offsets
}

// Uplink is the part of an incoming stream's state that rarely changes. Its SSRC and RTXSSRC are set even if it has a label.
type Uplink struct {
	table.Uplink
	// FirstIndex is the first packet that may be forwarded.
	FirstIndex uint64
}

// Progress is the numbering of an uplink.
type Progress struct {
	SSRC uint32
	// NextIndex is the lowest index that the replica still expects. NextRTXIndex is above all of the RTX stream's.
	NextIndex, NextRTXIndex uint64
}

// Association is what a transport's handshake has established.
type Association struct {
	// TableID is the table.Transport's ID.
	TableID uint64
	// Keys is the result of transport.Session.ExportKeys.
	Keys                                        []byte
	UsesPacketIDs, UsesParity, RepeatsDatagrams bool
}

// message goes from a Sender to a Receiver. It is repeated until it has a reply.
type message struct {
	// session identifies the Sender, and sequence counts its messages from 1.
	session, sequence uint64
	// samples precede the changes, because a standby that takes over has only the earlier messages.
	samples   []Sample
	changes   []transportChange
	closedIDs []uint64
}

// transportChange is empty for a new transport. The Receiver answers that with a token, and gets the keys only then.
type transportChange struct {
	id          uint64
	association *Association
	uplinks     []Uplink
	progress    []Progress
	closedSSRCs []uint32
	update      *indexgrant.Update[Mapping]
}

type reply struct {
	// isRefused tells that the Receiver lacks the session's earlier messages.
	isRefused        bool
	tokens           []issuedToken
	acknowledgements []acknowledgement
}

type issuedToken struct {
	transportID uint64
	token       indexgrant.Token
}

type acknowledgement struct {
	transportID uint64
	indexgrant.Acknowledgement
}

// Sample is one SRTP datagram of an uplink, and the packets that the replica has derived from it.
type Sample struct {
	transportID uint64
	isVideo     bool
	datagram    []byte
	outputs     []output
}

type output struct {
	transportID uint64
	ssrc        uint32
	number      uint64
	digest      uint32
}

// computeDigest covers the fields of a downlink's packet that do not come from its negotiation or its transport.
func computeDigest(format codec.Codec, packet rtpstream.Packet, buffer *[]byte) uint32 {
	data := (*buffer)[:0]
	data = append(data, packet.Payload...)
	if packet.Shift != (codec.FrameNumbers{}) {
		format.ShiftNumbers(data, packet.Shift)
	}
	data = binary.BigEndian.AppendUint64(data, packet.Index)
	data = binary.BigEndian.AppendUint32(data, packet.Timestamp)
	data = binary.BigEndian.AppendUint32(data, uint32(packet.ID))
	if packet.Marker {
		data = append(data, 1)
	}
	*buffer = data
	return crc32.ChecksumIEEE(data)
}
