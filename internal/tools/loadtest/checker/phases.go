package checker

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// PhaseNames are the consecutive phases of a restore after a node fault. docs/checks.md defines them.
var PhaseNames = [...]string{"detection", "claim", "resume", "negotiation", "media"}

// RestorePhases has one duration per element of PhaseNames.
type RestorePhases [len(PhaseNames)]time.Duration

// Sum returns the restore time.
func (p RestorePhases) Sum() (total time.Duration) {
	for _, duration := range p {
		total += duration
	}
	return total
}

// SumUntilNegotiated returns the restore time without the wait for media.
func (p RestorePhases) SumUntilNegotiated() time.Duration {
	return p.Sum() - p[len(p)-1]
}

// NodeRestore is one participant's restore after a node fault.
type NodeRestore struct {
	// ScheduledAt is that of the history.Fault, and Group that of the history.ClientInfo.
	ScheduledAt time.Duration
	Group       string
	Phases      RestorePhases
}

// measureRestore adds the samples of one recovery. usable is when c stopped waiting for media.
// ownUsable is usable without the time for which a stream's publisher was offline too.
func (r *room) measureRestore(c *client, fault history.Fault, recovered recovery, usable, ownUsable history.Time) {
	restored := max(recovered.resumed, usable)
	if restored >= c.end {
		return
	}
	m := &r.result.Measurements
	if fault.Client == 0 {
		m.Restore.add(fault.Action, restored-fault.Start)
		m.NodeRestores.add(fault.Action, NodeRestore{ScheduledAt: fault.ScheduledAt, Group: c.Group, Phases: r.splitRestore(c, recovered, restored)})
		return
	}
	m.Restore.add(fault.Action, restored-fault.End)
	m.RestoreSignaling.add(fault.Action, recovered.resumed-fault.End)
	if usable >= fault.End {
		m.RestoreMedia.add(fault.Action, ownUsable-fault.End)
	}
}

// splitRestore divides the time from the start of a node fault until restored. If the connection
// survived, the whole fault counts as detection.
func (r *room) splitRestore(c *client, recovered recovery, restored history.Time) (phases RestorePhases) {
	ends := [len(phases)]history.Time{recovered.resumed, 0, 0, 0, restored}
	if attachment := recovered.attachment; attachment != nil {
		claimed := r.findClaim(attachment)
		answered := c.signaling.findFirstAnswer(attachment.getWelcome().TransportID, restored)
		ends = [...]history.Time{attachment.hello.Time, claimed, recovered.resumed, answered, restored}
	}
	start := recovered.start
	for i, end := range ends {
		phases[i] = max(end-start, 0)
		start += phases[i]
	}
	return phases
}

// findClaim returns when any client first saw the epoch of attachment.
func (r *room) findClaim(attachment *connection) history.Time {
	return getTime(r.findLaterEpoch(attachment.getEpoch() - 1))
}

// findFirstAnswer returns when the client sent its first answer on the transport, or 0 if it sent
// none until deadline.
func (s *signaling) findFirstAnswer(transportID uint64, deadline history.Time) history.Time {
	for _, o := range s.offers {
		if o.transport.id == transportID && o.side == serverSide && o.outcome == protocol.OfferAnswered && o.reply.Time <= deadline {
			return o.reply.Time
		}
	}
	return 0
}
