package checker

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// recovery describes how a client's session came through a fault, or how it joined.
type recovery struct {
	// start is the start of the fault, and resumed is when the session worked again.
	start, resumed history.Time
	// sentAfter is the earliest send time of a packet that proves delivery.
	sentAfter history.Time
	// attachment resumed the session. It is nil if the connection survived.
	attachment *connection
	// oldNode is the owner from which the room moved, or "". Its packets prove nothing.
	oldNode string
}

// checkRestores checks and times the recovery of c from each fault that affected it. checkSession
// reports a session that never resumed.
func (r *room) checkRestores(c *client) {
	for _, fault := range r.faults {
		recovered, found := c.findRecovery(fault)
		neverResumed := recovered.attachment == nil && c.outages.contains(interval{fault.End, c.end})
		if !found || neverResumed || recovered.resumed >= c.end {
			continue
		}
		r.checkResumeDeadline(c, fault, recovered)
		var media mediaRestore
		for _, s := range c.listAffectedStreams(fault) {
			if restored := r.checkStreamRestored(s, fault, recovered); restored != 0 {
				media.addStream(s, restored, s.getOtherEnd(c).offline.intersect(interval{fault.End, restored}).sumDurations())
			}
		}
		r.measureRestore(c, fault, recovered, media)
	}
}

// mediaRestore has the times at which a client stopped waiting for media, or 0 if it waited for none.
type mediaRestore struct {
	audio, all history.Time
	// withoutAbsences is all, less the time for which the other end of a stream was offline too.
	withoutAbsences history.Time
}

func (m *mediaRestore) addStream(s *stream, restored history.Time, absence time.Duration) {
	m.all, m.withoutAbsences = max(m.all, restored), max(m.withoutAbsences, restored-absence)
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
	index := slices.IndexFunc(c.attachments, func(a *connection) bool { return a.attached.Time > fault.Start })
	if index < 0 {
		index = len(c.attachments)
	}
	if index == 0 {
		return recovery{}, false
	}
	current, later := c.attachments[index-1], c.attachments[index:]
	switch {
	case fault.Client == c.number && !c.offline.contains(interval{fault.End, fault.End + 1}):
		recovered := findResume(fault, later)
		return recovered, recovered.attachment != nil || fault.Action != history.SwitchNetwork
	case fault.Node == current.getWelcome().Node.Name && !c.offline.contains(interval{fault.Start, fault.Start}):
		return findNodeRecovery(fault, current, later)
	default:
		return recovery{}, false
	}
}

// findNodeRecovery finds the move to a later epoch. A paused or partitioned node may keep its room.
func findNodeRecovery(fault history.Fault, current *connection, later []*connection) (recovery, bool) {
	maySurvive := fault.Action == history.PauseNode || fault.Action == history.PartitionNode
	for _, next := range later {
		if next.getEpoch() != current.getEpoch() && (!maySurvive || next.reconnectStart <= fault.End+observationMargin) {
			return recovery{start: fault.Start, resumed: next.attached.Time, sentAfter: fault.Start, attachment: next, oldNode: fault.Node}, true
		}
	}
	return findResume(fault, later), fault.Action == history.PauseNode || isClientPartition(fault)
}

// findResume describes the recovery from a fault that blocked the client's traffic until it ended.
func findResume(fault history.Fault, later []*connection) recovery {
	recovered := recovery{start: fault.Start, resumed: fault.End, sentAfter: fault.End}
	for _, next := range later {
		if next.attached.Time >= fault.End && (fault.Action == history.SwitchNetwork || next.reconnectStart <= fault.End+observationMargin) {
			recovered.resumed, recovered.attachment = next.attached.Time, next
			break
		}
	}
	return recovered
}

// checkStreamRestored returns when the subscriber stopped waiting for s: 0 if it did not wait, and
// never after a violation.
func (r *room) checkStreamRestored(s *stream, fault history.Fault, recovered recovery) (restored history.Time) {
	for _, subscription := range s.subscriptions {
		if !subscription.active.overlaps(interval{recovered.resumed, recovered.resumed}) {
			continue
		}
		r.countCase(checkMediaRestored)
		usable := s.findUsableMedia(subscription, recovered)
		connected := s.findConnectedPeriods(interval{recovered.resumed, subscription.active.end})
		if usable == never && connected.intersect(s.track.sending...).reachesSettleTimeout() {
			s.subscriber.unrecovered = true
			records := evidence{s.getLastRun(), s.subscriber.roster}
			if recovered.attachment != nil {
				records = evidence{s.getLastRun(), recovered.attachment.welcome}
			}
			r.reportViolation(checkMediaRestored, s.subscriber, records, "track %s from %s delivered no usable media after %s at %v",
				s.track.id, s.track.publisher.Identity, fault.Action, fault.Start)
			return never
		}
		waitEnd := min(usable, s.findDeliveryEnd(subscription, recovered.resumed))
		r.checkStreamDeadline(s, subscription, fault, recovered, waitEnd)
		restored = max(restored, waitEnd)
	}
	return restored
}

// findDeliveryEnd returns when delivery was no longer due: at the end of subscription, or at the start
// of the first period beyond since in which either end was offline or the link could not carry the stream.
func (s *stream) findDeliveryEnd(subscription subscription, since history.Time) history.Time {
	pauses := s.pauses.intersect(s.subscriber.congested...)
	for _, undeliverable := range mergeIntervals(slices.Concat(s.track.publisher.offline, s.subscriber.offline, pauses)...) {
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
		if s.track.isVideo && (previous == nil || run.First > previous.Last+1) && run.FirstArrival >= recovered.start {
			decodable = never
		}
		if run.KeyframeArrival != 0 {
			decodable = min(decodable, run.KeyframeArrival)
		}
		if run.LastSent >= sentAfter && !s.isFromOldOwner(run, recovered) {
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

// isFromOldOwner reports whether run came through the node that lost the room, before the subscriber
// attached to that node again.
func (s *stream) isFromOldOwner(run *history.PacketRun, recovered recovery) bool {
	return recovered.oldNode != "" && run.Node == recovered.oldNode &&
		!slices.ContainsFunc(s.subscriber.attachments, func(a *connection) bool {
			return a.getWelcome().Node.Name == run.Node && recovered.resumed <= a.attached.Time && a.attached.Time <= run.FirstArrival
		})
}
