package forward

import (
	"errors"

	"github.com/wovenleaf/rsfu/internal/transport"
)

// Stats holds an Engine's counters. All but Transports are totals since Start.
type Stats struct {
	// Transports is the number of transports in the current tables.
	Transports uint64 `json:"transports"`
	// PacketsIn counts all received datagrams, and PacketsOut all SRTP and SRTCP datagrams sent.
	PacketsIn  uint64 `json:"packets_in"`
	PacketsOut uint64 `json:"packets_out"`
	// Retransmissions counts the packets sent in response to subscribers' NACKs.
	Retransmissions uint64 `json:"retransmissions"`
	// NACKs and KeyframeRequests count the messages sent to publishers.
	NACKs             uint64 `json:"nacks"`
	KeyframeRequests  uint64 `json:"keyframe_requests"`
	Handshakes        uint64 `json:"handshakes"`
	HandshakeFailures uint64 `json:"handshake_failures"`
	AddressChanges    uint64 `json:"address_changes"`
	Drops             Drops  `json:"drops"`
}

// Drops counts dropped datagrams by cause.
type Drops struct {
	Malformed uint64 `json:"malformed"`
	// Unauthenticated datagrams match no transport's credentials or keys.
	Unauthenticated uint64 `json:"unauthenticated"`
	// Replayed includes redundant retransmissions.
	Replayed uint64 `json:"replayed"`
	// UnknownSSRC datagrams come from a client's address but belong to none of its uplinks.
	UnknownSSRC uint64 `json:"unknown_ssrc"`
	Muted       uint64 `json:"muted"`
	// SendFailed datagrams could not be encrypted, or the system refused them.
	SendFailed uint64 `json:"send_failed"`
}

// counter indexes worker.counters.
type counter int

const (
	openTransports counter = iota
	packetsIn
	retransmissions
	nacks
	keyframeRequests
	handshakes
	handshakeFailures
	addressChanges
	malformedDrops
	unauthenticatedDrops
	replayedDrops
	unknownSSRCDrops
	mutedDrops
	sendFailures
	counterCount
)

var errUnknownSSRC = errors.New("the SSRC is not an uplink of the transport")

// Stats returns the sums over all workers.
func (e *Engine) Stats() Stats {
	var stats Stats
	fields := [counterCount]*uint64{
		openTransports:       &stats.Transports,
		packetsIn:            &stats.PacketsIn,
		retransmissions:      &stats.Retransmissions,
		nacks:                &stats.NACKs,
		keyframeRequests:     &stats.KeyframeRequests,
		handshakes:           &stats.Handshakes,
		handshakeFailures:    &stats.HandshakeFailures,
		addressChanges:       &stats.AddressChanges,
		malformedDrops:       &stats.Drops.Malformed,
		unauthenticatedDrops: &stats.Drops.Unauthenticated,
		replayedDrops:        &stats.Drops.Replayed,
		unknownSSRCDrops:     &stats.Drops.UnknownSSRC,
		mutedDrops:           &stats.Drops.Muted,
		sendFailures:         &stats.Drops.SendFailed,
	}
	for _, w := range e.workers {
		for i, field := range fields {
			*field += uint64(w.counters[i].Load())
		}
		flushedCount, failedCount := w.batch.Counts()
		stats.PacketsOut += flushedCount
		stats.Drops.SendFailed += failedCount
	}
	return stats
}

func (w *worker) incrementCounter(c counter) { w.counters[c].Add(1) }

// countDrop counts an incoming datagram that was rejected with err.
func (w *worker) countDrop(err error) {
	switch {
	case errors.Is(err, transport.ErrUnauthenticated):
		w.incrementCounter(unauthenticatedDrops)
	case errors.Is(err, transport.ErrReplayed):
		w.incrementCounter(replayedDrops)
	case errors.Is(err, errUnknownSSRC):
		w.incrementCounter(unknownSSRCDrops)
	default:
		w.incrementCounter(malformedDrops)
	}
}
