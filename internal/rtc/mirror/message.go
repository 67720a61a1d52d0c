// Package mirror copies the state of a room's transports from its active replica to its standby, which can then continue
// them: keys, index grants, the numbering of each uplink and the mapping of each downlink. It is pure, and no type
// is safe for concurrent use. docs/media-failover.md describes a move.
package mirror

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// Source identifies an uplink by the ID of its Transport and its SSRC.
type Source struct {
	TransportID uint64
	SSRC        uint32
}

// Mapping derives a downlink's packets from one uplink. The zero value stands for any other output.
type Mapping struct {
	Source
	rtpstream.Offsets
}

// Stream is the right to send on one SSRC.
type Stream = indexgrant.Stream[Mapping]

// Association is what a transport's handshake has established.
type Association struct {
	// Keys is the result of transport.Session.ExportKeys.
	Keys                                        []byte
	UsesPacketIDs, UsesParity, RepeatsDatagrams bool
}

// Binding has the SSRCs of an uplink that the SDP identifies by Label. RTXSSRC is 0 while it is unknown.
type Binding struct {
	Label         table.Label
	SSRC, RTXSSRC uint32
}

// UplinkState is the state of an incoming stream, in parts that change at different rates.
type UplinkState struct {
	Uplink
	Progress     Progress
	Measurements Measurements
}

// Uplink is the part of an incoming stream's state that rarely changes. Its SSRC is set even if it has a label.
type Uplink struct {
	table.Stream
	Muted bool
	// FirstIndex is the first packet that may be forwarded.
	FirstIndex uint64
	// Rank is the position of a simulcast layer by its size, which may differ from Stream.Layer.
	Rank uint8
}

// Progress changes with every packet.
type Progress struct {
	// NextIndex is the lowest index that the replica still expects.
	NextIndex uint64
	// RepairCount is how many packets below NextIndex a subscriber may still request.
	RepairCount uint8
	// FrameNumbers are those of the newest packet.
	FrameNumbers codec.FrameNumbers
}

// Measurements are sent at most every refreshInterval, unless a layer's height or liveness has changed.
type Measurements struct {
	Clock rtpstream.ClockSnapshot
	Layer layers.Layer
	// Bitrate is in bits per second.
	Bitrate float64
}

// Position is the end of a downlink's output, from which a standby starts a segment if it cannot continue the pinned one.
type Position struct {
	// Position.FrameNumbers is outdated while IsFlowing. The source's numbers plus Shift replace it.
	rtpstream.Position
	Source Source
	Shift  codec.FrameNumbers
	// IsPaused tells that the subscriber's link or the node had no capacity for the downlink.
	IsFlowing, IsPaused bool
}

// message goes from a Sender to a Receiver. It is repeated until it has a reply. Its times are ages.
type message struct {
	// release, if set, asks for the Outcome of that token, which is the whole reply. isReleaseForced first ends a standby
	// that is still passive. The message then has no other field.
	release         *indexgrant.Token
	isReleaseForced bool
	// session identifies the Sender's standby, and sequence counts its messages from 1. The first one is empty, and the
	// reply to it has the token without which no keys are sent.
	session, sequence uint64
	// tableSequence is the table.Table.Sequence under which the state was recorded.
	tableSequence uint64
	changes       []transportChange
	closedIDs     []uint64
}

type transportChange struct {
	id           uint64
	association  *Association
	signaling    *[]byte
	link         *transport.Link
	bindings     []Binding
	uplinks      []Uplink
	progress     []streamValue[Progress]
	measurements []streamValue[Measurements]
	closedSSRCs  []uint32
	update       *indexgrant.Update[Mapping]
	positions    []streamValue[agedPosition]
}

type streamValue[T any] struct {
	ssrc  uint32
	value T
}

// agedPosition has age in place of SentAt. It is negative if the stream has sent nothing.
type agedPosition struct {
	Position
	age time.Duration
}

type reply struct {
	// isRefused tells that the Receiver lacks the session's earlier messages.
	isRefused        bool
	token            *indexgrant.Token
	acknowledgements []acknowledgement
}

type acknowledgement struct {
	transportID uint64
	indexgrant.Acknowledgement
}
