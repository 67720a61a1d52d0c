package checker

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// findDeadlineResets returns the start of each fault of a node and the periods in which every node had a
// fault, and separately the start of each fault of a store member and the periods without a certain quorum.
func (m *faultModel) findDeadlineResets() (resets, quorumLosses intervalSet) {
	faultsByNode := map[string][]interval{}
	for _, fault := range m.room.faults {
		period := interval{fault.Start, fault.End}
		switch {
		case fault.Client != 0:
		case fault.Node != "":
			faultsByNode[fault.Node] = append(faultsByNode[fault.Node], period)
			resets = append(resets, interval{fault.Start, fault.Start})
		default:
			quorumLosses = append(quorumLosses, m.findQuorumLosses(fault)...)
		}
	}
	if nodeCount := m.room.run.Settings.NodeCount; nodeCount > 0 && len(faultsByNode) == nodeCount {
		withoutNode := intervalSet{{0, never}}
		for _, periods := range faultsByNode {
			withoutNode = withoutNode.intersect(periods...)
		}
		resets = append(resets, withoutNode...)
	}
	return mergeIntervals(resets...), mergeIntervals(quorumLosses...)
}

// interruptsClients excludes the faults during which a node keeps serving its clients.
func interruptsClients(fault history.Fault) bool {
	return !history.IsPlannedRestart(fault.Action) && !history.IsSlowdown(fault.Action) && (fault.Action != history.PartitionNode || isClientPartition(fault))
}

// checkRestoreDeadline reports whether the wait from fault until restored stayed below settleTimeout. The
// clock starts again after each of faultModel.deadlineResets and of exempt.
func (k *restoreChecker) checkRestoreDeadline(fault history.Fault, restored history.Time, exempt ...intervalSet) (isMet bool) {
	waiting := interval{getRestoreStart(fault), restored}
	if !interruptsClients(fault) || waiting.duration() < settleTimeout {
		return true
	}
	if waiting.subtract(append(exempt, k.faultModel.deadlineResets)...).reachesSettleTimeout() {
		return false
	}
	k.findings.countExemption(exemptLateRestore)
	return true
}

// findStoreResets returns r.quorumLosses, unless fault hit a node and all clients had a link to one standby
// that kept working. Their media needs no store then.
func (m *faultModel) findStoreResets(fault history.Fault, clients ...*client) intervalSet {
	if fault.Node == "" || len(m.quorumLosses) == 0 {
		return m.quorumLosses
	}
	var standby protocol.Node
	deadline := interval{fault.Start, fault.Start + settleTimeout}
	for _, c := range clients {
		link := m.findStandbyLink(c, fault.Start)
		if link == nil || m.findFaultsOfNode(link.getNode().Name).overlaps(deadline) || cmp.Or(standby, link.getNode()) != link.getNode() {
			return m.quorumLosses
		}
		standby = link.getNode()
	}
	return nil
}

// missesReconnectTimeout reports whether fault is a crash after which c waited for reconnectTimeout, although
// neither c nor another process had a fault then or in the settleTimeout before.
func (k *restoreChecker) missesReconnectTimeout(c *client, fault history.Fault, resumed history.Time) bool {
	if fault.Action != history.KillNode || c.RTT > maxReconnectRTT || resumed-fault.Start < reconnectTimeout {
		return false
	}
	period := interval{fault.Start - settleTimeout, fault.Start + reconnectTimeout}
	return !slices.ContainsFunc(k.room.faults, func(other history.Fault) bool {
		isSame := other.Node == fault.Node && other.Start == fault.Start
		return !isSame && (other.Client == 0 || other.Client == c.number) && period.overlaps(interval{other.Start, other.End})
	})
}

// checkResumeDeadline checks the time until a replica served c, and the time until an owner did.
func (k *restoreChecker) checkResumeDeadline(c *client, fault history.Fault, recovered recovery) {
	start := getRestoreStart(fault)
	if k.missesReconnectTimeout(c, fault, recovered.resumed) || !k.checkRestoreDeadline(fault, recovered.resumed, c.offline, k.faultModel.findStoreResets(fault, c)) {
		k.findings.reportViolation(checkMediaRestored, c, evidence{recovered.getEvidence(c)},
			"the session was served again only %v after %s at %v", recovered.resumed-start, fault.Action, fault.Start)
	} else if recovered.attached > recovered.resumed && recovered.attached < c.end && !k.checkRestoreDeadline(fault, recovered.attached, c.offline, k.faultModel.quorumLosses) {
		k.findings.reportViolation(checkMediaRestored, c, evidence{recovered.getEvidence(c), recovered.attachment.welcome},
			"the session had an owner again only %v after %s at %v", recovered.attached-start, fault.Action, fault.Start)
	}
}

// checkStreamDeadline takes the time at which the subscriber stopped waiting for s.
func (k *restoreChecker) checkStreamDeadline(s *stream, subscription subscription, fault history.Fault, recovered recovery, restored history.Time) {
	c, unsubscribed := s.subscriber, intervalSet{{0, subscription.active.start}}
	idle := interval{0, never}.subtract(s.track.sending)
	// checkSession reports an end that never resumed.
	restored = min(restored, c.findOutageStart(never), s.track.publisher.findOutageStart(never))
	if k.checkRestoreDeadline(fault, restored, c.offline, s.track.publisher.offline, s.findJustifiedPauses(), s.withheld, unsubscribed, idle, k.faultModel.findStoreResets(fault, c, s.track.publisher)) {
		return
	}
	c.unrecovered = c.unrecovered || restored >= k.room.quiet.end
	k.findings.reportViolation(checkMediaRestored, c, evidence{s.getLastRun(), recovered.getEvidence(c)}, "track %s from %s delivered no usable media for %v after %s at %v",
		s.track.id, s.track.publisher.Identity, restored-getRestoreStart(fault), fault.Action, fault.Start)
}

// getEvidence returns the welcome or the activation that ended the outage of c, or else its first welcome.
func (r recovery) getEvidence(c *client) *history.Record {
	switch {
	case r.selection == nil:
		return c.attachments[0].welcome
	case r.selection.attachment == nil:
		return r.selection.record
	default:
		return r.attachment.welcome
	}
}
