package forward

import (
	"errors"

	"github.com/wovenleaf/rsfu/internal/rtc/relay"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// Stats holds an Engine's counters. All but Transports, VideoReduction and LongPacketShare are totals since Start.
type Stats struct {
	// Transports is the number of transports in the current tables.
	Transports uint64 `json:"transports"`
	// PacketsIn counts all received datagrams, and PacketsOut all SRTP and SRTCP datagrams sent.
	PacketsIn  uint64 `json:"packets_in"`
	PacketsOut uint64 `json:"packets_out"`
	// Retransmissions counts the packets sent in response to subscribers' NACKs.
	Retransmissions uint64 `json:"retransmissions"`
	// HedgedPackets counts the copies of audio packets that were forwarded in place of another node.
	HedgedPackets uint64 `json:"hedged_packets"`
	// NACKs and KeyframeRequests count the messages sent to publishers.
	NACKs             uint64 `json:"nacks"`
	KeyframeRequests  uint64 `json:"keyframe_requests"`
	Handshakes        uint64 `json:"handshakes"`
	HandshakeFailures uint64 `json:"handshake_failures"`
	AddressChanges    uint64 `json:"address_changes"`
	// VideoPauses counts the video streams paused for a congested link or an overloaded node.
	VideoPauses uint64 `json:"video_pauses"`
	// AudioPauses counts the audio streams paused for the same reasons.
	AudioPauses uint64 `json:"audio_pauses"`
	// VideoReduction is the fraction of its bitrate that each camera gives up now, because the node is overloaded.
	VideoReduction float64 `json:"video_reduction"`
	// LongPacketShare is the fraction of the rooms whose microphones are asked for long packets, for the same reason.
	LongPacketShare float64 `json:"long_packet_share"`
	// LayerSwitches counts the moves of a subscriber to another spatial layer.
	LayerSwitches uint64 `json:"layer_switches"`
	// Panics counts the internal errors that each ended one transport or dropped one datagram.
	Panics uint64 `json:"panics"`
	Drops  Drops  `json:"drops"`
	// Relay counts what the engine passes on for other nodes.
	Relay relay.Stats `json:"relay"`
}

// Drops counts dropped datagrams by cause.
type Drops struct {
	Malformed uint64 `json:"malformed"`
	// Unauthenticated datagrams match no transport's credentials or keys.
	Unauthenticated uint64 `json:"unauthenticated"`
	// Replayed includes redundant retransmissions, which a browser also sends to probe its link.
	Replayed uint64 `json:"replayed"`
	// UnknownSSRC datagrams come from a client's address but belong to none of its uplinks.
	UnknownSSRC uint64 `json:"unknown_ssrc"`
	Muted       uint64 `json:"muted"`
	// RateLimited datagrams exceed their sender's bitrate or feedback limit, its share of the room's queue or the node's inputBudget.
	RateLimited uint64 `json:"rate_limited"`
	// Overload datagrams waited too long in a room that has already shed all its video.
	Overload uint64 `json:"overload"`
	// NotPermitted datagrams arrived or were queued while the deadline of PermitForwardingUntil had passed.
	NotPermitted uint64 `json:"not_permitted"`
	// TCPBacklog datagrams exceeded the size or the age limit of a TCP connection's queue.
	TCPBacklog uint64 `json:"tcp_backlog"`
	// SendFailed datagrams could not be encrypted, or the system refused them.
	SendFailed uint64 `json:"send_failed"`
}

// counter indexes Engine.counters.
type counter int

const (
	openTransports counter = iota
	packetsIn
	packetsOut
	retransmissions
	hedgedPackets
	nacks
	keyframeRequests
	handshakes
	handshakeFailures
	addressChanges
	videoPauses
	audioPauses
	layerSwitches
	panics
	malformedDrops
	unauthenticatedDrops
	replayedDrops
	unknownSSRCDrops
	mutedDrops
	rateLimitedDrops
	overloadDrops
	notPermittedDrops
	sendFailures
	counterCount
)

var (
	errUnknownSSRC = errors.New("the SSRC is not an uplink of the transport")
	errQueueFull   = errors.New("the sender has too many datagrams in the queue")
)

// Stats returns the current counters.
func (e *Engine) Stats() Stats {
	var stats Stats
	fields := [counterCount]*uint64{
		openTransports:       &stats.Transports,
		packetsIn:            &stats.PacketsIn,
		packetsOut:           &stats.PacketsOut,
		retransmissions:      &stats.Retransmissions,
		hedgedPackets:        &stats.HedgedPackets,
		nacks:                &stats.NACKs,
		keyframeRequests:     &stats.KeyframeRequests,
		handshakes:           &stats.Handshakes,
		handshakeFailures:    &stats.HandshakeFailures,
		addressChanges:       &stats.AddressChanges,
		videoPauses:          &stats.VideoPauses,
		audioPauses:          &stats.AudioPauses,
		layerSwitches:        &stats.LayerSwitches,
		panics:               &stats.Panics,
		malformedDrops:       &stats.Drops.Malformed,
		unauthenticatedDrops: &stats.Drops.Unauthenticated,
		replayedDrops:        &stats.Drops.Replayed,
		unknownSSRCDrops:     &stats.Drops.UnknownSSRC,
		mutedDrops:           &stats.Drops.Muted,
		rateLimitedDrops:     &stats.Drops.RateLimited,
		overloadDrops:        &stats.Drops.Overload,
		notPermittedDrops:    &stats.Drops.NotPermitted,
		sendFailures:         &stats.Drops.SendFailed,
	}
	for i, field := range fields {
		*field = uint64(e.counters[i].Load())
	}
	stats.Drops.TCPBacklog, stats.Relay = e.tcpGroup.DropCount.Load(), e.relay.flows.Stats()
	reduction := e.overload.getDirective().Reduction
	stats.VideoReduction, stats.LongPacketShare = reduction.VideoReduction, reduction.LongPacketShare
	return stats
}

func (e *Engine) incrementCounter(c counter) { e.counters[c].Add(1) }

// countDrop counts an incoming datagram that was rejected with err.
func (e *Engine) countDrop(err error) {
	switch {
	case errors.Is(err, transport.ErrUnauthenticated):
		e.incrementCounter(unauthenticatedDrops)
	case errors.Is(err, transport.ErrReplayed):
		e.incrementCounter(replayedDrops)
	case errors.Is(err, errUnknownSSRC):
		e.incrementCounter(unknownSSRCDrops)
	case errors.Is(err, errQueueFull), errors.Is(err, transport.ErrRateLimited):
		e.incrementCounter(rateLimitedDrops)
	default:
		e.incrementCounter(malformedDrops)
	}
}
