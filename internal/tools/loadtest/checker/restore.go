package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// recovery describes how a client's session came through a fault, or how it joined.
type recovery struct {
	// start is the start of the fault. resumed is when a replica served the session again, and attached when an owner did.
	start, resumed, attached history.Time
	// sentAfter is the earliest send time of a packet that proves delivery.
	sentAfter history.Time
	// selection served the session again, and attachment is the first with an owner. Both are nil if the connection survived.
	selection  *selection
	attachment *attachment
	// oldNode is the node from which the client moved, or "". Its packets prove nothing if they were sent before oldNodeEnd.
	oldNode    string
	oldNodeEnd history.Time
}

// restoreChecker checks that a client has its session and its media again in time after each fault.
type restoreChecker struct {
	room       *room
	findings   *findings
	faultModel *faultModel
	meter      *meter
}

// checkRestores checks and times the recovery of c from each fault that affected it. checkSession
// reports a session that never resumed.
func (k *restoreChecker) checkRestores(c *client) {
	for _, fault := range k.room.faults {
		recovered, found := c.findRecovery(fault)
		neverResumed := recovered.selection == nil && c.mediaOutages.contains(interval{fault.End, c.end})
		if !found || neverResumed || recovered.resumed >= c.end {
			continue
		}
		k.checkResumeDeadline(c, fault, recovered)
		var media mediaRestore
		for _, s := range c.listAffectedStreams(fault) {
			if restored := k.checkStreamRestored(s, fault, recovered); restored != 0 {
				media.addStream(c, s, interval{fault.End, restored})
			}
		}
		k.meter.measureRestore(c, fault, recovered, media)
	}
}

// mediaRestore has the times at which a client stopped waiting for media, or 0 if it waited for none.
type mediaRestore struct {
	audio, all history.Time
	// withoutAbsences is all, less the time for which the other end of a stream was offline too.
	withoutAbsences history.Time
}

// addStream takes the period from the end of the fault until s was restored. For a track of c, it deducts the
// time for which the subscriber had no network.
func (m *mediaRestore) addStream(c *client, s *stream, waiting interval) {
	restored, withoutAbsence := waiting.end, waiting.end-s.getOtherEnd(c).offline.intersect(waiting).sumDurations()
	if s.subscriber != c && restored != never {
		restored = withoutAbsence
	}
	m.all, m.withoutAbsences = max(m.all, restored), max(m.withoutAbsences, withoutAbsence)
	if !s.track.isVideo {
		m.audio = max(m.audio, restored)
	}
}

// listAffectedStreams returns the streams that c receives. After a fault of c alone it adds those that c
// sends, because their subscribers have no restore of their own that would cover them.
func (c *client) listAffectedStreams(fault history.Fault) []*stream {
	streams := c.listStreams()
	if fault.Client == 0 {
		return streams
	}
	for _, subscriber := range c.log.clients {
		for _, s := range subscriber.listStreams() {
			if s.track.publisher == c {
				streams = append(streams, s)
			}
		}
	}
	return streams
}

// getOtherEnd takes the publisher or the subscriber of s.
func (s *stream) getOtherEnd(c *client) *client {
	if c == s.subscriber {
		return s.track.publisher
	}
	return s.subscriber
}

// findRecovery returns false if fault did not affect c or c never resumed. While c is offline, only
// the client fault that ends last affects it.
func (c *client) findRecovery(fault history.Fault) (recovery, bool) {
	index := c.findSelection(fault.Start)
	if index < 0 {
		return recovery{}, false
	}
	current, later := c.selections[index], c.selections[index+1:]
	switch {
	case fault.Client == c.number && !c.offline.contains(interval{fault.End, fault.End + 1}):
		recovered := findResume(fault, later)
		return recovered, recovered.selection != nil || !isLastingPathChange(fault)
	case fault.Node == current.getNode().Name && !c.offline.contains(interval{fault.Start, fault.Start}):
		return findNodeRecovery(fault, current, later)
	default:
		return recovery{}, false
	}
}

// findNodeRecovery finds the move to another replica, a later epoch or a relay. A paused or partitioned node may keep its room.
func findNodeRecovery(fault history.Fault, current *selection, later []*selection) (recovery, bool) {
	maySurvive := fault.Action == history.PauseNode || fault.Action == history.PartitionNode || history.IsSlowdown(fault.Action)
	for i, next := range later {
		hasMoved := next.getNode() != current.getNode()
		hasLaterEpoch := current.attachment != nil && next.attachment != nil && next.attachment.getEpoch() != current.attachment.getEpoch()
		if (hasMoved || hasLaterEpoch) && (!maySurvive || next.getReconnectStart() <= fault.End+observationMargin) {
			recovered := recovery{start: fault.Start, sentAfter: fault.Start, oldNode: fault.Node, oldNodeEnd: fault.End}
			recovered.setSelections(later[i:])
			return recovered, true
		}
		if isClientPartition(fault) && next.attachment != nil && next.attachment.getWelcome().RelayURL != "" && next.record.Time < fault.End {
			recovered := recovery{start: fault.Start, sentAfter: fault.Start}
			recovered.setSelections(later[i:])
			return recovered, true
		}
	}
	return findResume(fault, later), fault.Action == history.PauseNode || isClientPartition(fault)
}

// isLastingPathChange reports whether the connections that fault affects stay broken after its end.
func isLastingPathChange(fault history.Fault) bool {
	return fault.Action == history.SwitchNetwork || fault.Action == history.BlockNode
}

// findResume describes the recovery from a fault that blocked the client's traffic until it ended.
func findResume(fault history.Fault, later []*selection) recovery {
	recovered := recovery{start: fault.Start, resumed: fault.End, attached: fault.End, sentAfter: fault.End}
	for i, next := range later {
		if next.record.Time >= fault.End && (isLastingPathChange(fault) || next.getReconnectStart() <= fault.End+observationMargin) {
			recovered.setSelections(later[i:])
			break
		}
	}
	return recovered
}

// setSelections takes the selections from the one that served the session again.
func (r *recovery) setSelections(selections []*selection) {
	r.selection, r.resumed, r.attached = selections[0], selections[0].record.Time, never
	for _, selected := range selections {
		if r.attachment = selected.owner; r.attachment != nil {
			r.attached = selected.record.Time
			return
		}
	}
}

// checkStreamRestored returns when the subscriber stopped waiting for s: 0 if it did not wait, and
// never after a violation.
func (k *restoreChecker) checkStreamRestored(s *stream, fault history.Fault, recovered recovery) (restored history.Time) {
	for _, subscription := range s.subscriptions {
		if !subscription.active.overlaps(interval{recovered.resumed, recovered.resumed}) {
			continue
		}
		k.findings.countCase(checkMediaRestored)
		usable := s.findUsableMedia(subscription, recovered)
		connected := s.findConnectedPeriods(interval{recovered.resumed, subscription.active.end})
		if usable == never && connected.intersect(s.track.sending...).reachesSettleTimeout() {
			s.subscriber.unrecovered = true
			records := evidence{s.getLastRun(), s.subscriber.roster}
			if recovered.selection != nil {
				records = evidence{s.getLastRun(), recovered.getEvidence(s.subscriber)}
			}
			k.findings.reportViolation(checkMediaRestored, s.subscriber, records, "track %s from %s delivered no usable media after %s at %v",
				s.track.id, s.track.publisher.Identity, fault.Action, fault.Start)
			return never
		}
		waitEnd := min(usable, s.findDeliveryEnd(subscription, recovered.resumed))
		k.checkStreamDeadline(s, subscription, fault, recovered, waitEnd)
		restored = max(restored, waitEnd)
	}
	return restored
}

// findDeliveryEnd returns when delivery was no longer due: at the end of subscription, or at the start
// of the first period beyond since in which the publisher was offline or the link could not carry the stream.
func (s *stream) findDeliveryEnd(subscription subscription, since history.Time) history.Time {
	pauses := s.pauses.intersect(s.subscriber.saturated...)
	for _, undeliverable := range mergeIntervals(slices.Concat(s.track.publisher.offline, pauses)...) {
		if undeliverable.end > since {
			return min(undeliverable.start, subscription.active.end)
		}
	}
	return subscription.active.end
}

// findUsableMedia returns the first arrival of a packet that proves delivery, or never. For video,
// every packet before it must have arrived too, back to a complete keyframe or to the fault.
func (s *stream) findUsableMedia(subscription subscription, recovered recovery) history.Time {
	sentAfter := max(recovered.sentAfter, subscription.start.requested)
	usable := never
	var decodable history.Time // when everything that the current run depends on had arrived
	var previous *history.PacketRun
	for _, record := range s.runs {
		run := record.Packets
		if s.track.isVideo && (previous == nil || run.First > previous.Last+1 || isUndecodableSwitch(previous, run)) && run.FirstArrival >= recovered.start {
			decodable = never
		}
		if run.KeyframeArrival != 0 {
			decodable = min(decodable, run.KeyframeArrival)
		}
		if run.LastSent >= sentAfter && !s.isFromOldNode(run, recovered) {
			arrival := run.FirstArrival
			if run.FirstSent < sentAfter {
				arrival = getArrivalBound(run, s.track.findNextSend(sentAfter))
			}
			usable = min(usable, max(arrival, decodable))
		}
		if s.track.isVideo {
			decodable = max(decodable, run.LastArrival)
		}
		previous = run
	}
	return usable
}

// getArrivalBound bounds the arrival of the packet of run that was sent at the given time. It is needed
// only where the recorder did not end the run, as at a mute or a switch too short to drop a packet.
func getArrivalBound(run *history.PacketRun, sent history.Time) history.Time {
	delay := max(run.FirstArrival-run.FirstSent, run.LastArrival-run.LastSent)
	return min(run.LastArrival, sent+delay)
}

// isFromOldNode reports whether run came through the node that the client left, during the fault of that
// node and before the subscriber selected it again. Such a packet passed before the fault took effect.
func (s *stream) isFromOldNode(run *history.PacketRun, recovered recovery) bool {
	return recovered.oldNode != "" && run.Node == recovered.oldNode && run.FirstSent < recovered.oldNodeEnd &&
		!slices.ContainsFunc(s.subscriber.selections, func(selected *selection) bool {
			return selected.getNode().Name == run.Node && recovered.resumed <= selected.record.Time && selected.record.Time <= run.FirstArrival
		})
}
