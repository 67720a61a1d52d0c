package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// packetChecker checks and counts the packets of each stream.
type packetChecker struct {
	room       *room
	findings   *findings
	faultModel *faultModel
}

// checkStreams checks and counts the packets that c received or should have received.
func (k *packetChecker) checkStreams(c *client) {
	for _, record := range c.corruptPackets {
		k.findings.reportViolation(checkPackets, c, evidence{record}, "a packet of track %s is corrupt or repeated", record.TrackID)
	}
	for _, s := range c.listStreams() {
		k.findings.countCase(checkPackets)
		k.checkDuplicates(s)
		k.checkPacketOrigins(s)
		if len(s.subscriptions) == 0 {
			continue
		}
		k.checkLayerSwitches(s)
		k.checkRTPContinuity(s)
		var active, connected intervalSet
		for _, subscription := range s.subscriptions {
			if subscription.active.duration() > 0 {
				active = append(active, subscription.active)
				connected = append(connected, s.findConnectedPeriods(subscription.active)...)
			}
		}
		for _, missing := range s.listGaps() {
			k.checkGap(s, missing, active, connected)
		}
		reachable := active.intersect(interval{0, never}.subtract(c.mediaOutages, s.track.publisher.mediaOutages)...)
		k.checkPauses(s, reachable)
		if reachable.contains(k.room.quiet) {
			k.checkQuietDelivery(s)
		}
	}
}

func (k *packetChecker) checkDuplicates(s *stream) {
	var highest *history.Record
	for _, record := range s.runs {
		run := record.Packets
		var duplicateCount uint64
		if highest != nil && run.First <= highest.Packets.Last {
			last := min(run.Last, highest.Packets.Last)
			duplicateCount = last - run.First + 1
			k.findings.reportViolation(checkPackets, s.subscriber, evidence{highest, record}, "numbers %d to %d of track %s were delivered twice", run.First, last, s.track.id)
		}
		if highest == nil || run.Last > highest.Packets.Last {
			highest = record
		}
		if k.room.isMeasured(run) {
			k.findings.countPackets(s.track, run.Last-run.First+1-duplicateCount, 0)
			k.findings.result.Measurements.PacketsDuplicated += duplicateCount
		}
	}
}

// checkPacketOrigins checks that each received run was sent and lies within a subscription. A lagging
// replica may forward for observationMargin after its end, but not past a confirmed mute or command.
func (k *packetChecker) checkPacketOrigins(s *stream) {
	periods := make([]interval, len(s.subscriptions))
	for i, subscription := range s.subscriptions {
		periods[i] = interval{subscription.start.requested, subscription.end.seen + observationMargin}
		if confirmation := subscription.end.confirmation; confirmation != nil {
			periods[i].end = max(periods[i].end, confirmation.Time)
		}
	}
	permitted := mergeIntervals(periods...)
	for _, record := range s.runs {
		run := record.Packets
		if !s.track.hasSent(run.First, run.FirstSent) || !s.track.hasSent(run.Last, run.LastSent) || s.track.hasRejected(run) {
			k.findings.reportViolation(checkPackets, s.subscriber, evidence{record}, "numbers %d to %d of track %s were not all sent", run.First, run.Last, s.track.id)
		} else if confirmation := s.findIgnoredConfirmation(run); confirmation != nil && confirmation.Command != nil {
			k.findings.reportViolation(checkModeration, s.subscriber, evidence{confirmation, record},
				"%s forwarded a packet of track %s that was sent after the command %s had been confirmed", run.Node, s.track.id, confirmation.Command.Kind)
		} else if confirmation != nil {
			k.findings.reportViolation(checkPackets, s.subscriber, evidence{confirmation, record},
				"%s forwarded a packet of track %s that was sent after its mute had been confirmed", run.Node, s.track.id)
		} else if !permitted.contains(interval{run.FirstArrival, run.LastSent}) {
			k.findings.reportViolation(checkPackets, s.subscriber, evidence{record},
				"numbers %d to %d of track %s extend beyond its unmuted subscription", run.First, run.Last, s.track.id)
		}
	}
}

// findIgnoredConfirmation returns the confirmation of a subscription's end such that a packet of run was sent after it, and arrived
// before the request that started the next subscription, or nil. Only the times of the first and the last packet are recorded.
func (s *stream) findIgnoredConfirmation(run *history.PacketRun) *history.Record {
	for i, subscription := range s.subscriptions {
		forbidden := interval{getTime(subscription.end.confirmation), never}
		if i+1 < len(s.subscriptions) {
			forbidden.end = s.subscriptions[i+1].start.requested
		}
		if forbidden.contains(interval{run.FirstSent, run.FirstArrival}) || forbidden.contains(interval{run.LastSent, run.LastArrival}) ||
			forbidden.intersect(interval{run.FirstSent, run.LastSent}).duration() > 2*history.MaxPacketGap {
			return subscription.end.confirmation
		}
	}
	return nil
}

// checkGap judges and counts one gap. active is when the stream was subscribed, and connected is the
// part of that without outages and pauses.
func (k *packetChecker) checkGap(s *stream, missing gap, active, connected intervalSet) {
	subscriber, publisher := s.subscriber, s.track.publisher
	tolerance := observationMargin + subscriber.RTT + publisher.RTT
	paddedPeriod := missing.dropped.expand(tolerance)
	// A gap before the first packet is the edge of the subscription, however late the publisher began.
	isInterior := missing.previous != nil && active.contains(paddedPeriod) && k.faultModel.isUninterrupted(s, paddedPeriod)
	isTooLong := connected.intersect(missing.sent).intersect(s.track.sending...).reachesSettleTimeout()
	lostCount := k.room.countMissing(s.track, missing, active)
	switch {
	case !isInterior && !isTooLong && !k.isGapUnexplained(s, missing) && !k.isGapInFailover(s, missing):
		k.checkHedgedAudio(s, missing, active)
		k.checkMovedVideo(s, missing, active)
		missingCount := lostCount
		if lostCount = k.countOutageLoss(s, missing, paddedPeriod); lostCount > 0 {
			k.findings.countExemption(exemptGapInOutage)
		}
		if s.pauses.overlaps(missing.dropped) && missingCount > lostCount {
			k.findings.result.Measurements.PacketsPaused += missingCount - lostCount
		}
	case subscriber.Lossy || publisher.Lossy:
		k.findings.countExemption(exemptGapOnLossyLink)
	default:
		k.findings.reportViolation(checkPackets, subscriber, evidence{missing.previous, missing.next},
			"numbers %d to %d of track %s from %s, sent between %v and %v, are missing on a lossless link",
			missing.first, missing.last, s.track.id, publisher.Identity, missing.sent.start, missing.sent.end)
	}
	k.findings.countPackets(s.track, 0, lostCount)
}

// isReceiving reports whether the track was negotiated toward the client throughout period.
func (s *signaling) isReceiving(trackID string, period interval) bool {
	return !slices.ContainsFunc(s.descriptions.listInEffect(period), func(d description) bool {
		return !slices.Contains(d.tracks[serverSide], trackID)
	})
}

func (k *packetChecker) checkQuietDelivery(s *stream) {
	if k.isQuietPauseExempt(s) {
		k.findings.countExemption(exemptQuietPause)
		return
	}
	k.findings.countCase(checkQuiet)
	if !slices.ContainsFunc(s.runs, func(record *history.Record) bool { return record.Packets.LastSent >= k.room.quiet.start }) {
		k.findings.reportViolation(checkQuiet, s.subscriber, evidence{s.getLastRun(), s.subscriber.roster},
			"track %s from %s is unmuted and subscribed, but delivered nothing in the quiet period", s.track.id, s.track.publisher.Identity)
	}
}

// getLastRun returns the record of the run with the highest first number, or nil.
func (s *stream) getLastRun() *history.Record {
	if len(s.runs) == 0 {
		return nil
	}
	return s.runs[len(s.runs)-1]
}
