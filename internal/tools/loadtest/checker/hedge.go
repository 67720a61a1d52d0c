package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// findHedgedFault returns the fault in which the audio of s must lose nothing, if missing lies in one. That is a failure of
// the owner that both ends of a lossless stream leave within observationMargin, over standby links to one node.
func (r *room) findHedgedFault(s *stream, missing gap, active intervalSet) (_ history.Fault, found bool) {
	if !r.run.Settings.HedgesAudio || s.track.isVideo || s.subscriber.Lossy || s.track.publisher.Lossy {
		return history.Fault{}, false
	}
	// The standby negotiates a track, and learns of an unmute, after the owner.
	vicinity := missing.dropped.expand(2 * observationMargin)
	faults := slices.DeleteFunc(slices.Clone(r.faults), func(fault history.Fault) bool {
		return !vicinity.overlaps(interval{fault.Start, fault.End})
	})
	if len(faults) != 1 || faults[0].Node == "" || !active.contains(vicinity) || s.withheld.overlaps(vicinity) {
		return history.Fault{}, false
	}
	fault := faults[0]
	// A publisher whose uplink appears congested sends no copies.
	mayLackCopies := slices.ContainsFunc(r.delayed, interval{fault.Start - settleTimeout, fault.Start}.overlaps)
	standbyName := r.findUsedStandby(s.subscriber, fault)
	return fault, !mayLackCopies && standbyName != "" && standbyName == r.findUsedStandby(s.track.publisher, fault)
}

// findUsedStandby returns the node of the standby link to which c moved within observationMargin of fault, or "".
func (r *room) findUsedStandby(c *client, fault history.Fault) string {
	link := r.findStandbyLink(c, fault.Start)
	recovered, hasMoved := c.findRecovery(fault)
	if link == nil || !hasMoved || recovered.selection == nil || recovered.selection.connection != link || recovered.resumed > fault.Start+observationMargin {
		return ""
	}
	return link.getNode().Name
}

// checkHedgedAudio reports a gap that hedged audio should have filled.
func (r *room) checkHedgedAudio(s *stream, missing gap, active intervalSet) {
	if fault, found := r.findHedgedFault(s, missing, active); found {
		r.reportViolation(checkPackets, s.subscriber, evidence{missing.previous, missing.next},
			"numbers %d to %d of the audio track %s are missing after %s at %v, although both ends had a standby link",
			missing.first, missing.last, s.track.id, fault.Action, fault.Start)
	}
}
