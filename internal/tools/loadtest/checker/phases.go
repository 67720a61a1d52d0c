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
	// Audio and Changes are the participant's samples of Measurements.RestoreAudio and RestoreChange.
	Audio, Changes []time.Duration
}

// measureRestore adds the samples of one recovery.
func (k *meter) measureRestore(c *client, fault history.Fault, recovered recovery, media mediaRestore) {
	start, restored := getRestoreStart(fault), max(recovered.resumed, media.all)
	if restored >= c.end {
		return
	}
	var audio []time.Duration
	if media.audio >= start {
		audio = append(audio, media.audio-start)
	}
	changes := c.listChangeRestores(fault, max(restored, recovered.attached))
	m := &k.findings.result.Measurements
	m.Restore.add(fault.Action, restored-start)
	k.measureInterruption(c, fault, restored)
	m.RestoreAudio.add(fault.Action, audio...)
	m.RestoreChange.add(fault.Action, changes...)
	if fault.Client == 0 {
		m.NodeRestores.add(fault.Action, NodeRestore{
			ScheduledAt: fault.ScheduledAt, Group: c.Group, Phases: k.splitRestore(c, recovered, restored), Audio: audio, Changes: changes,
		})
		return
	}
	m.RestoreSignaling.add(fault.Action, recovered.resumed-start)
	if media.all >= start {
		m.RestoreMedia.add(fault.Action, media.withoutAbsences-start)
	}
}

// getRestoreStart returns the start of a node fault, or when the network worked again after a client fault.
func getRestoreStart(fault history.Fault) history.Time {
	if fault.Client == 0 {
		return fault.Start
	}
	return fault.End
}

// listChangeRestores returns the time from the start of the restore until the acknowledgement, for each
// change that c made between the fault and end. A planned restart keeps serving changes for a while
// after its start, so its samples run from the call.
func (c *client) listChangeRestores(fault history.Fault, end history.Time) (samples []time.Duration) {
	period := intervalSet{{fault.Start, end}}
	if history.IsPlannedRestart(fault.Action) {
		return c.listAckTimes(period)
	}
	for _, q := range c.listAcknowledged(period) {
		samples = append(samples, max(q.completed.Time-getRestoreStart(fault), 0))
	}
	return samples
}

// splitRestore divides the time from the start of a node fault until restored. If the connection
// survived, the whole fault counts as detection.
func (k *meter) splitRestore(c *client, recovered recovery, restored history.Time) (phases RestorePhases) {
	ends := [len(phases)]history.Time{recovered.resumed, 0, 0, 0, restored}
	if selected := recovered.selection; selected != nil {
		var claimed history.Time
		if selected.attachment != nil {
			claimed = k.findClaim(selected.attachment)
		}
		detected := selected.getStart()
		if selected.attachment != nil && detected == selected.attachment.welcome.Time {
			detected = 0 // the client waited for a promotion
		}
		ends = [...]history.Time{detected, claimed, recovered.resumed, c.signaling.findFirstAnswer(selected.transport.id, restored), restored}
	}
	start := recovered.start
	for i, end := range ends {
		phases[i] = max(end-start, 0)
		start += phases[i]
	}
	return phases
}

// findClaim returns when any client first saw the epoch of attachment.
func (k *meter) findClaim(attachment *attachment) history.Time {
	return getTime(k.room.findLaterEpoch(attachment.getEpoch() - 1))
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
