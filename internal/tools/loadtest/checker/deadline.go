package checker

import (
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// findRestoreObstacles returns the start of each process fault, the periods without a certain quorum of the
// store, and those in which every node had a fault.
func (r *room) findRestoreObstacles() intervalSet {
	var obstacles []interval
	faultsByNode := map[string][]interval{}
	for _, fault := range r.faults {
		period := interval{fault.Start, fault.End}
		switch {
		case fault.Client != 0:
			continue
		case fault.Node != "":
			faultsByNode[fault.Node] = append(faultsByNode[fault.Node], period)
		case !r.leavesQuorum(fault):
			obstacles = append(obstacles, period)
		}
		obstacles = append(obstacles, interval{fault.Start, fault.Start})
	}
	if nodeCount := r.run.Settings.NodeCount; nodeCount > 0 && len(faultsByNode) == nodeCount {
		withoutNode := intervalSet{{0, never}}
		for _, periods := range faultsByNode {
			withoutNode = withoutNode.intersect(periods...)
		}
		obstacles = append(obstacles, withoutNode...)
	}
	return mergeIntervals(obstacles...)
}

// interruptsClients excludes the faults during which a node keeps serving its clients.
func interruptsClients(fault history.Fault) bool {
	return !history.IsPlannedRestart(fault.Action) && (fault.Action != history.PartitionNode || isClientPartition(fault))
}

// checkRestoreDeadline reports whether the wait from fault until restored stayed below settleTimeout. The
// clock starts again after each of r.restoreObstacles and of excused.
func (r *room) checkRestoreDeadline(fault history.Fault, restored history.Time, excused ...intervalSet) (isMet bool) {
	waiting := interval{getRestoreStart(fault), restored}
	if !interruptsClients(fault) || waiting.duration() < settleTimeout {
		return true
	}
	if waiting.subtract(append(excused, r.restoreObstacles)...).reachesSettleTimeout() {
		return false
	}
	r.countExemption(exemptLateRestore)
	return true
}

func (r *room) checkResumeDeadline(c *client, fault history.Fault, recovered recovery) {
	if !r.checkRestoreDeadline(fault, recovered.resumed, c.offline) {
		r.reportViolation(checkMediaRestored, c, evidence{recovered.getEvidence(c)},
			"the session was served again only %v after %s at %v", recovered.resumed-getRestoreStart(fault), fault.Action, fault.Start)
	}
}

// checkStreamDeadline takes the time at which the subscriber stopped waiting for s.
func (r *room) checkStreamDeadline(s *stream, subscription subscription, fault history.Fault, recovered recovery, restored history.Time) {
	c, unsubscribed := s.subscriber, intervalSet{{0, subscription.active.start}}
	idle := interval{0, never}.subtract(s.track.sending)
	// checkSession reports an end that never resumed.
	restored = min(restored, c.findOutageStart(never), s.track.publisher.findOutageStart(never))
	if r.checkRestoreDeadline(fault, restored, c.offline, s.track.publisher.offline, s.findJustifiedPauses(), unsubscribed, idle) {
		return
	}
	c.unrecovered = c.unrecovered || restored >= r.quiet.end
	r.reportViolation(checkMediaRestored, c, evidence{s.getLastRun(), recovered.getEvidence(c)}, "track %s from %s delivered no usable media for %v after %s at %v",
		s.track.id, s.track.publisher.Identity, restored-getRestoreStart(fault), fault.Action, fault.Start)
}

// getEvidence returns the welcome that ended the outage of c, or else its first one.
func (r recovery) getEvidence(c *client) *history.Record {
	if r.attachment == nil {
		return c.attachments[0].welcome
	}
	return r.attachment.welcome
}
