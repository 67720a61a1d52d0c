package checker

import (
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// move is a standby's continuation of a client's transport.
type move struct {
	record *history.Record
	link   *connection
}

// addMoved gives the transport of record to its connection, whose previous one ends.
func (c *client) addMoved(record *history.Record) error {
	link, moved := c.connections[record.Generation], c.signaling.transports[record.TransportID]
	if link == nil || link.transport == nil || moved == nil {
		return fmt.Errorf("transport %d has moved to generation %d, but one of them has no welcome", record.TransportID, record.Generation)
	}
	for _, t := range []*transport{link.transport, moved} {
		t.links[len(t.links)-1].leftAt = record.Time
	}
	if c.signaling.primary == link.transport {
		c.signaling.setPrimary(moved, record)
	}
	moved.links, link.transport = append(moved.links, transportLink{connection: link, joinedAt: record.Time, leftAt: never}), moved
	// The SDK follows the node's message directly, or its packets before that message.
	link.awaitsMove, c.moves = !link.hasMoveMessage, append(c.moves, move{record, link})
	return nil
}

// findMove returns the move of c in period, or nil.
func (c *client) findMove(period interval) *move {
	if index := slices.IndexFunc(c.moves, func(m move) bool { return period.contains(interval{m.record.Time, m.record.Time}) }); index >= 0 {
		return &c.moves[index]
	}
	return nil
}

// precedesMove reports whether the next replica of publisher may have asked it for the first packet of run again.
func precedesMove(publisher *client, run *history.PacketRun) bool {
	return publisher != nil && publisher.findMove(interval{run.FirstSent - observationMargin, run.FirstSent + observationMargin}) != nil
}

// checkMovedVideo reports a gap in a fault of the owner from which both ends of a lossless video have moved their transports in time.
func (k *packetChecker) checkMovedVideo(s *stream, missing gap, active intervalSet) {
	subscriber, publisher, paddedPeriod := s.subscriber, s.track.publisher, missing.dropped.expand(2*observationMargin)
	if !s.track.isVideo || subscriber.Lossy || publisher.Lossy || missing.previous == nil || missing.previous.Packets.Height != 0 ||
		!active.contains(paddedPeriod) || s.withheld.overlaps(paddedPeriod) || s.pauses.overlaps(paddedPeriod) {
		return
	}
	faults := k.room.listFaults(paddedPeriod)
	if len(faults) != 1 || faults[0].Node == "" {
		return
	}
	fault := faults[0]
	period := interval{fault.Start, fault.Start + observationMargin}
	if subscriber.findMove(period) != nil && publisher.findMove(period) != nil && !subscriber.log.changesMedia(period.expand(observationMargin)) &&
		!slices.ContainsFunc(k.room.delayed, interval{fault.Start - settleTimeout, period.end}.overlaps) {
		k.findings.reportViolation(checkPackets, subscriber, evidence{missing.previous, missing.next},
			"numbers %d to %d of the video track %s are missing after %s at %v, although the transports of both ends have moved",
			missing.first, missing.last, s.track.id, fault.Action, fault.Start)
	}
}

// changesMedia reports whether an event of period may keep a standby from resending what was sent before it.
func (l *eventLog) changesMedia(period interval) bool {
	for _, entry := range l.entries {
		if entry.Type != protocol.EventPresence && entry.Type != protocol.EventMessage && period.contains(interval{entry.seen.Time, entry.seen.Time}) {
			return true
		}
	}
	return false
}
