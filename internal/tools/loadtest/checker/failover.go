package checker

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// A failover is the time in which the standby must forward because the owner has crashed while the store has no quorum.
// Neither those two faults nor anything that an SDK reports exempts a gap in it.

// isGapInFailover reports whether missing has audio of a failover, or all video of one that lasts observationMargin.
func (k *packetChecker) isGapInFailover(s *stream, missing gap) bool {
	return slices.ContainsFunc(k.room.faults, func(crash history.Fault) bool {
		period, found := k.faultModel.findFailover(crash, s.subscriber, s.track.publisher)
		// The standby has had observationMargin to negotiate the stream.
		required := interval{crash.Start - observationMargin, period.end + observationMargin}
		if !found || s.declined.overlaps(required) || s.pauses.expand(observationMargin).overlaps(period) ||
			!slices.ContainsFunc(s.subscriptions, func(subscribed subscription) bool { return subscribed.active.contains(required) }) {
			return false
		}
		lost := period.intersect(missing.sent)
		if s.track.isVideo {
			return lost == period && period.duration() >= observationMargin && s.track.sending.contains(period)
		}
		return s.track.sending.intersect(lost).sumDurations() > 0
	})
}

// findFailover returns the time from settleTimeout after crash until the store's return, the next move, or another fault
// of a node or of clients. There is none unless crash hit their owner while they had links to one standby.
func (m *faultModel) findFailover(crash history.Fault, clients ...*client) (period interval, found bool) {
	crashTime := interval{crash.Start, crash.Start}
	outageIndex := slices.IndexFunc(m.quorumLosses, func(loss interval) bool { return loss.contains(crashTime) })
	if crash.Action != history.KillNode || outageIndex < 0 {
		return period, false
	}
	var disturbances []interval
	var standbyName string
	for _, c := range clients {
		link := c.findLink(c.findNamedStandby(crash.Start), crash.Start-observationMargin)
		if c.Lossy || link == nil || getTime(link.closed) < crash.Start || c.findOwnerName(crash.Start) != crash.Node {
			return period, false
		}
		if standbyName = cmp.Or(standbyName, link.getNode().Name); standbyName != link.getNode().Name {
			return period, false
		}
		disturbances = append(disturbances, m.findClientFaultPeriods(c)...)
	}
	for _, rise := range m.room.epochRises {
		disturbances = append(disturbances, interval{rise.Time, rise.Time + observationMargin})
	}
	for _, other := range m.room.faults {
		if other.Node != "" && (other.Node != crash.Node || other.Start != crash.Start) {
			disturbances = append(disturbances, interval{other.Start, other.End + observationMargin})
		}
	}
	end := m.quorumLosses[outageIndex].end
	for _, disturbance := range disturbances {
		if disturbance.end >= crash.Start {
			end = min(end, disturbance.start)
		}
	}
	period = interval{crash.Start + settleTimeout, end - observationMargin}
	return period, period.duration() > 0
}

// findOwnerName returns the node of the last attachment of c until the given time, or "".
func (c *client) findOwnerName(at history.Time) string {
	for _, attachment := range slices.Backward(c.attachments) {
		if attachment.attached.Time <= at {
			return attachment.getWelcome().Node.Name
		}
	}
	return ""
}
