package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// findHedgedFault returns the fault in which the audio of s must lose nothing, if missing lies in one. That is a failure of
// the owner that both ends of a lossless stream leave within observationMargin, over standby links to one node.
func (k *packetChecker) findHedgedFault(s *stream, missing gap, active intervalSet) (_ history.Fault, found bool) {
	if !k.room.run.Settings.HedgesAudio || s.track.isVideo || s.subscriber.Lossy || s.track.publisher.Lossy {
		return history.Fault{}, false
	}
	// The standby negotiates a track, and learns of an unmute, after the owner.
	paddedPeriod := missing.dropped.expand(2 * observationMargin)
	faults := k.room.listFaults(paddedPeriod)
	if len(faults) != 1 || faults[0].Node == "" || !active.contains(paddedPeriod) || s.withheld.overlaps(paddedPeriod) {
		return history.Fault{}, false
	}
	fault := faults[0]
	// A publisher whose uplink appears congested sends no copies.
	mayLackCopies := slices.ContainsFunc(k.room.delayed, interval{fault.Start - settleTimeout, fault.Start}.overlaps)
	standbyName := k.findUsedStandby(s.subscriber, fault)
	return fault, !mayLackCopies && standbyName != "" && standbyName == k.findUsedStandby(s.track.publisher, fault)
}

func (r *room) listFaults(period interval) []history.Fault {
	return slices.DeleteFunc(slices.Clone(r.faults), func(fault history.Fault) bool { return !period.overlaps(interval{fault.Start, fault.End}) })
}

// findUsedStandby returns the node of the standby link to which c moved within observationMargin of fault, or "".
func (k *packetChecker) findUsedStandby(c *client, fault history.Fault) string {
	link := k.faultModel.findStandbyLink(c, fault.Start)
	recovered, hasMoved := c.findRecovery(fault)
	if link == nil || !hasMoved || recovered.selection == nil || recovered.selection.connection != link || recovered.resumed > fault.Start+observationMargin {
		return ""
	}
	return link.getNode().Name
}

// checkHedgedAudio reports a gap that hedged audio should have filled.
func (k *packetChecker) checkHedgedAudio(s *stream, missing gap, active intervalSet) {
	if fault, found := k.findHedgedFault(s, missing, active); found {
		k.findings.reportViolation(checkPackets, s.subscriber, evidence{missing.previous, missing.next},
			"numbers %d to %d of the audio track %s are missing after %s at %v, although both ends had a standby link",
			missing.first, missing.last, s.track.id, fault.Action, fault.Start)
	}
}
