// Package reachability records when a node has last heard from its clients. From that it answers the probes of other nodes,
// at which those clients wait: which of them need a relay, and whether any client still reaches the node.
//
// The owner decides this, because a client's own report cannot tell a broken path from its lack of CPU time.
// journal/decisions/relay.md has the design.
//
// It is pure. The caller serializes the calls, and passes the time of a monotonic clock.
package reachability

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// NodeSilenceTimeout is the time without input from any client after which the node may be unreachable for all.
	NodeSilenceTimeout = 250 * time.Millisecond
	// sessionSilenceTimeout is the silence in which a client has missed a ping.
	sessionSilenceTimeout = protocol.PingInterval + 100*time.Millisecond
	// relayDelay is how long a client must wait at another node. It covers one repeated SYN to this one.
	relayDelay = 200 * time.Millisecond
	// silentNodeDelay replaces relayDelay after NodeSilenceTimeout, so that the standbys take the rooms first.
	silentNodeDelay = 500 * time.Millisecond
	// dialDelay replaces it for a client that joins, or has been silent for slowClientTimeout, and may still be dialing this node.
	// It also follows a late TLS handshake.
	dialDelay = 2 * time.Second
	// slowClientTimeout replaces sessionSilenceTimeout for a client whose message or packet has reached this node while it
	// waited at another. It is more likely slow, or on a lossy link, than cut off.
	slowClientTimeout = 3 * time.Second
	// overloadDelay is the least wait and silence within slowClientTimeout of an overload. A full link loses the client's own
	// packets, and a relay would use the same link.
	overloadDelay = 2 * slowClientTimeout
	// OverloadHoldDuration is how long after an overload a node's clients more likely lose packets than lack a path.
	// A node that sheds media alternates between both states, and its link stays nearly full in between.
	OverloadHoldDuration = 30 * time.Second
	// Within OverloadHoldDuration, the node grants overloadGrantBurst relays at once, and then one per overloadGrantInterval.
	overloadGrantBurst    = 4
	overloadGrantInterval = 3 * time.Second
	// reportGap ends a client's wait. It exceeds the time in which a client replaces its Hello.
	reportGap = 1500 * time.Millisecond
)

// Reply answers a probe.
type Reply struct {
	// NodeSilence is the time since any client's message or datagram has arrived without a relay.
	NodeSilence time.Duration `json:"node_silence"`
	// Unheard are the probe's sessions that need a relay.
	Unheard []room.SecretHash `json:"unheard,omitempty"`
}

// Monitor is the record of one node. The zero value has heard nothing.
type Monitor struct {
	sessions                                          map[room.SecretHash]sessionRecord
	heardAt, handshakeLateAt, overloadedAt, trimmedAt time.Time
	// overloadGrants is nil until the first overload.
	overloadGrants *rate.Limiter
}

type sessionRecord struct {
	// heardAt is the time of the last message. RecordPacket has been called without a reportGap from packetsSince to packetAt.
	heardAt, packetsSince, packetAt time.Time
	// Other nodes have reported the session from waitingSince to reportedAt.
	waitingSince, reportedAt time.Time
	// isGranted tells that the session has been granted a relay since waitingSince and heardAt.
	isGranted bool
}

// RecordMessage takes a message of the session with hash. isTunneled tells that another node has relayed it.
func (m *Monitor) RecordMessage(now time.Time, hash room.SecretHash, isTunneled bool) {
	m.trimSessions(now)
	record := m.sessions[hash]
	if isTunneled && record.isGranted {
		// This is the Hello that has waited. If its client must send another, that does not show it to be slow.
		record.reportedAt = time.Time{}
	}
	record.heardAt, record.isGranted = now, false
	if m.sessions[hash] = record; !isTunneled {
		m.heardAt = now
	}
}

// RecordPacket notes that the media of the session with hash still arrives, although its messages have stopped.
func (m *Monitor) RecordPacket(now time.Time, hash room.SecretHash) {
	m.trimSessions(now)
	record := m.sessions[hash]
	if now.Sub(record.packetAt) >= reportGap {
		record.packetsSince = now
	}
	record.packetAt = now
	m.sessions[hash] = record
}

// RecordDatagram takes the time at which the media port has last read a datagram.
func (m *Monitor) RecordDatagram(readAt time.Time) {
	if readAt.After(m.heardAt) {
		m.heardAt = readAt
	}
}

// RecordLateHandshake notes that a client's TLS handshake has waited for CPU time. It may belong to any session.
func (m *Monitor) RecordLateHandshake(now time.Time) {
	m.handshakeLateAt, m.heardAt = now, now
}

// RecordOverload notes that the node withholds media for lack of CPU time or bandwidth.
func (m *Monitor) RecordOverload(now time.Time) {
	if m.overloadedAt = now; m.overloadGrants == nil {
		m.overloadGrants = rate.NewLimiter(rate.Every(overloadGrantInterval), overloadGrantBurst)
	}
}

// TryGrantRelay reports whether one more client may get a tunnel or a transport with relays, and charges the budget if so.
// Only a recently overloaded node limits that, because relayed media and its handshakes add to the load of the same link.
func (m *Monitor) TryGrantRelay(now time.Time) bool {
	return now.Sub(m.overloadedAt) >= OverloadHoldDuration || m.overloadGrants.AllowN(now, 1)
}

// AnswerProbe takes the sessions that wait at the probe's sender.
func (m *Monitor) AnswerProbe(now time.Time, waiting []room.SecretHash) Reply {
	m.trimSessions(now)
	reply := Reply{NodeSilence: min(now.Sub(m.heardAt), time.Hour)}
	for _, hash := range waiting {
		record := m.sessions[hash]
		if now.Sub(record.reportedAt) >= reportGap {
			record.waitingSince, record.isGranted = now, false
		}
		record.reportedAt = now
		isPostponed := now.Sub(m.handshakeLateAt) < dialDelay ||
			now.Sub(m.overloadedAt) < slowClientTimeout && min(now.Sub(record.heardAt), now.Sub(record.waitingSince)) < overloadDelay
		if record.needsRelay(now, reply.NodeSilence) && !isPostponed && (record.isGranted || m.TryGrantRelay(now)) {
			record.isGranted, reply.Unheard = true, append(reply.Unheard, hash)
		}
		m.sessions[hash] = record
	}
	return reply
}

func (r sessionRecord) needsRelay(now time.Time, nodeSilence time.Duration) bool {
	silence, wait := now.Sub(r.heardAt), now.Sub(r.waitingSince)
	switch {
	case silence-wait >= slowClientTimeout:
		// A client has been dialing for at least as long as its packets have arrived. No other client's handshake delays it at a silent node.
		dialDuration := wait
		if now.Sub(r.packetAt) < reportGap {
			dialDuration = max(wait, now.Sub(r.packetsSince))
		}
		return dialDuration >= dialDelay && wait >= relayDelay || min(wait, nodeSilence) >= dialDelay/2
	case silence < wait || r.packetAt.After(r.heardAt):
		return silence >= slowClientTimeout
	case nodeSilence >= NodeSilenceTimeout:
		return silence >= sessionSilenceTimeout && wait >= silentNodeDelay
	default:
		return silence >= sessionSilenceTimeout && wait >= relayDelay
	}
}

// trimSessions deletes the records that no longer differ in effect from an absent one.
func (m *Monitor) trimSessions(now time.Time) {
	if m.sessions == nil {
		m.sessions = map[room.SecretHash]sessionRecord{}
	}
	if now.Sub(m.trimmedAt) < slowClientTimeout {
		return
	}
	m.trimmedAt = now
	maps.DeleteFunc(m.sessions, func(_ room.SecretHash, record sessionRecord) bool {
		return now.Sub(record.heardAt) >= slowClientTimeout && min(now.Sub(record.reportedAt), now.Sub(record.packetAt)) >= reportGap
	})
}
