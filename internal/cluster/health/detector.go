// Package health detects failed nodes by heartbeats between partner nodes, sooner than a lease or a client can.
// A suspicion is a guess, and a wrong one costs a move. journal/decisions/failure-detection.md has the measurements.
//
// It is pure. In every Interval a driver calls Step with all datagrams that have arrived, and sends one Heartbeat.
package health

import (
	"slices"
	"time"
)

const (
	// Interval is the time between two heartbeats of a node.
	Interval = 20 * time.Millisecond
	// SilenceTimeout is how long no new heartbeat of a node may be known before it is suspected. A busy host
	// delays a process by over 100 ms, which is no reason to move its rooms.
	SilenceTimeout = 260 * time.Millisecond
	// A node is also suspected at the last of stallLimit silences of minStallDuration within stallWindow.
	minStallDuration = 100 * time.Millisecond
	stallLimit       = 5
	stallWindow      = 2 * time.Second
	// maxCountedStep is the most silence that one Step counts. The rest is a stall of this node or its machine.
	maxCountedStep = Interval * 3 / 2
	// connectivityTimeout is how long a heartbeat from a third node shows that this node's network works.
	connectivityTimeout = 2 * Interval

	// A node sends to a former partner for lingerDuration, and is monitored for monitorDuration from the timestamp
	// that it has echoed. Monitoring therefore ends before the heartbeats do, whichever datagrams are lost or late.
	monitorDuration = time.Second
	lingerDuration  = 2 * monitorDuration

	// A suspected node must be heard without a silence for a backoff before it can be suspected again. The backoff
	// doubles from minBackoff to maxBackoff, and starts again after backoffRetention without a suspicion.
	minBackoff       = time.Second
	maxBackoff       = time.Minute
	backoffRetention = 5 * maxBackoff
)

// Member is another node of the cluster.
type Member struct {
	Incarnation string
	// PeerURL has the host and the port number at which the node receives heartbeats.
	PeerURL   string
	IsPartner bool
	// IsRemote tells that the node is in another region. Only then is its round trip measured.
	IsRemote bool
}

// Verdict is what an Event says about a node.
type Verdict int

// Verdicts.
const (
	// Silent means that neither this node nor any that it hears has received a heartbeat for SilenceTimeout.
	Silent Verdict = iota
	// Refused means that the node's host has reported its port closed.
	Refused
	// Stuttering means that the node has had stallLimit short silences within stallWindow. Silent or Refused may follow.
	Stuttering
	// Recovered follows any of those, once the node has been heard for its backoff.
	Recovered
	// Heard means that a new heartbeat of the node has been known within SilenceTimeout. It alternates with
	// Unheard, independently of the other verdicts. Unheard alone is no suspicion: the cause may be at this node.
	Heard
	Unheard
	// Measured means that Event.RoundTrip is the first or a new round trip to a remote node.
	Measured
)

// IsSuspicion reports whether v is Silent, Refused or Stuttering.
func (v Verdict) IsSuspicion() bool {
	return v == Silent || v == Refused || v == Stuttering
}

// Event reports a change. A suspicion alternates with Recovered, and needs earlier heartbeats in both directions.
type Event struct {
	Incarnation string
	Verdict     Verdict
	RoundTrip   time.Duration
}

// Detector monitors the nodes that exchange heartbeats with one incarnation. Its times are on a
// monotonic clock that keeps running while the process is paused.
type Detector struct {
	self      NodeID
	now       time.Duration
	peers     []*peer
	peersByID map[NodeID]*peer
	stalls    shortStallHistory
}

type peer struct {
	Member
	id NodeID
	// received is the timestamp of the last heartbeat from the node, and latest the highest that anyone has reported.
	received, latest time.Duration
	// The node counts as heard, is sent heartbeats and is monitored until these times.
	heardUntil, sendUntil, monitorUntil time.Duration
	// silence is the counted time since latest rose, and hasProgressed tells that it did since the last Step.
	silence       time.Duration
	hasProgressed bool
	isRefusing    bool
	// progressedAt is when latest last rose. isHeard is the state of the last Heard or Unheard.
	progressedAt time.Duration
	isHeard      bool
	// stallTimes are when the recent silences reached minStallDuration. isStalled tells that the current one has.
	stallTimes []time.Duration
	isStalled  bool
	lateness   lateness
	roundTrip  roundTrip

	isSuspected bool
	// suspicion is the last verdict that IsSuspicion.
	suspicion            Verdict
	suspectedAt, backoff time.Duration
	// recoversAt is when a suspected node will have been heard for backoff.
	recoversAt time.Duration
}

// NewDetector returns the detector of a node that has just started.
func NewDetector(incarnation string) *Detector {
	return &Detector{self: ComputeNodeID(incarnation)}
}

// SetMembers replaces the list of the other nodes. Heartbeats of any other sender are ignored.
func (d *Detector) SetMembers(members []Member) {
	previous := d.peersByID
	d.peers, d.peersByID = nil, make(map[NodeID]*peer, len(members))
	for _, member := range members {
		id := ComputeNodeID(member.Incarnation)
		p := previous[id]
		if p == nil {
			p = &peer{id: id}
		}
		p.Member = member
		d.peers, d.peersByID[id] = append(d.peers, p), p
	}
}

// RecordRefusal notes for the next Step that a heartbeat to incarnation was answered with "port unreachable".
func (d *Detector) RecordRefusal(incarnation string) {
	if p := d.peersByID[ComputeNodeID(incarnation)]; p != nil {
		p.isRefusing = true
	}
}

// Step applies heartbeats, which must be all that have arrived by the time now, and returns the changes.
func (d *Detector) Step(now time.Duration, heartbeats []Heartbeat) (events []Event) {
	countedStep := min(now-d.now, maxCountedStep)
	if d.now > 0 {
		d.stalls.recordSilence(now, now-d.now-Interval)
	}
	d.now = now
	for _, heartbeat := range heartbeats {
		d.applyHeartbeat(heartbeat)
	}
	for _, p := range d.peers {
		if p.IsPartner {
			p.sendUntil = now + lingerDuration
		}
		if p.hasProgressed {
			d.stalls.recordSilence(now, p.silence)
			p.silence, p.progressedAt = 0, now
		} else if (now < p.monitorUntil || p.isSuspected) && d.hearsOtherNode(p) {
			p.silence += countedStep
		}
		if verdict, hasChanged := p.updateHeard(now); hasChanged {
			events = append(events, Event{Incarnation: p.Incarnation, Verdict: verdict})
		}
		if verdict, hasChanged := p.updateSuspicion(now); hasChanged {
			events = append(events, Event{Incarnation: p.Incarnation, Verdict: verdict})
		}
		if value, hasChanged := p.roundTrip.takeChange(now); hasChanged {
			events = append(events, Event{Incarnation: p.Incarnation, Verdict: Measured, RoundTrip: value})
		}
		p.lateness.recordStep(countedStep, p.hasProgressed, p.isRefusing)
		p.hasProgressed, p.isRefusing = false, false
	}
	return events
}

func (d *Detector) applyHeartbeat(heartbeat Heartbeat) {
	sender := d.peersByID[heartbeat.Sender]
	if sender == nil || heartbeat.Timestamp <= sender.received {
		return
	}
	sender.received, sender.heardUntil = heartbeat.Timestamp, d.now+connectivityTimeout
	sender.recordTimestamp(heartbeat.Timestamp)
	sender.lateness.isMediaSilent = heartbeat.IsMediaSilent
	for _, report := range heartbeat.Reports {
		if report.Node == d.self {
			sender.applyEcho(d.now, report)
		} else if reported := d.peersByID[report.Node]; reported != nil {
			reported.recordTimestamp(report.Timestamp)
		}
	}
}

func (d *Detector) hearsOtherNode(excluded *peer) bool {
	return slices.ContainsFunc(d.peers, func(p *peer) bool { return p != excluded && d.now < p.heardUntil })
}

func (p *peer) recordTimestamp(timestamp time.Duration) {
	if timestamp > p.latest {
		p.latest, p.hasProgressed = timestamp, true
	}
}

// applyEcho applies the report of p about this node.
func (p *peer) applyEcho(now time.Duration, echo Report) {
	if echo.IsPartner {
		p.sendUntil = now + lingerDuration
	}
	if (echo.IsPartner || p.IsPartner) && echo.Timestamp > 0 {
		p.monitorUntil = echo.Timestamp + monitorDuration
	}
	// An echo that is older than monitorDuration follows a pause or a cut.
	if p.IsRemote && now < p.monitorUntil {
		p.roundTrip.recordEcho(now, echo.Timestamp)
	}
}

func (p *peer) updateHeard(now time.Duration) (verdict Verdict, hasChanged bool) {
	wasHeard := p.isHeard
	p.isHeard = p.latest > 0 && now-p.progressedAt < SilenceTimeout
	if p.isHeard {
		return Heard, !wasHeard
	}
	return Unheard, wasHeard
}

func (p *peer) updateSuspicion(now time.Duration) (verdict Verdict, hasChanged bool) {
	// Silence grows in steps of about Interval, so it is rounded to the nearest.
	silence := p.silence + Interval/2
	stallCount := p.countStalls(now, silence >= minStallDuration)
	switch {
	case p.isRefusing:
		verdict = Refused
	case silence >= SilenceTimeout:
		verdict = Silent
	case stallCount >= stallLimit:
		verdict = Stuttering
	case p.isSuspected && p.hasProgressed && now >= p.recoversAt:
		p.isSuspected = false
		return Recovered, true
	default:
		return 0, false
	}
	if p.isSuspected {
		p.recoversAt, hasChanged = now+p.backoff, p.suspicion == Stuttering && verdict != Stuttering
	} else if hasChanged = now < p.monitorUntil; hasChanged {
		p.startSuspicion(now)
	}
	if hasChanged {
		p.suspicion = verdict
	}
	return verdict, hasChanged
}

// countStalls returns the number of stalls within stallWindow, or 0 unless the node isStalled now.
func (p *peer) countStalls(now time.Duration, isStalled bool) int {
	if isStalled && !p.isStalled {
		p.stallTimes = append(slices.DeleteFunc(p.stallTimes, func(at time.Duration) bool { return now-at > stallWindow }), now)
	}
	if p.isStalled = isStalled; !isStalled {
		return 0
	}
	return len(p.stallTimes)
}

func (p *peer) startSuspicion(now time.Duration) {
	if now-p.suspectedAt > backoffRetention {
		p.backoff = 0
	}
	p.backoff = min(max(2*p.backoff, minBackoff), maxBackoff)
	p.isSuspected, p.suspectedAt, p.recoversAt = true, now, now+p.backoff
}

// BuildHeartbeat returns the heartbeat that is sent until the next Step, without its Timestamp, and its receivers.
func (d *Detector) BuildHeartbeat() (heartbeat Heartbeat, receivers []Member) {
	capacity := min(len(d.peers), 2*PartnerCount)
	heartbeat, receivers = Heartbeat{Sender: d.self, Reports: make([]Report, 0, capacity)}, make([]Member, 0, capacity)
	for _, p := range d.peers {
		if d.now >= p.sendUntil {
			continue
		}
		receivers = append(receivers, p.Member)
		if len(heartbeat.Reports) < maxReportCount {
			heartbeat.Reports = append(heartbeat.Reports, Report{Node: p.id, Timestamp: p.received, IsPartner: p.IsPartner})
		}
	}
	return heartbeat, receivers
}
