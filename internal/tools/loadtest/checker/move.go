package checker

import (
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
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
