package planner

import (
	"maps"
	"math"
	"time"
)

const (
	// settleDuration is how long after its recovery a peer gets only the rooms that return to it. A node that goes in and out
	// of shedding is thus never a target. It is also the least time between two moves of a room for its load or its relays.
	settleDuration = 30 * time.Second
	// historyRetention exceeds the life of most rooms.
	historyRetention = 2 * time.Hour
)

// peerHistories tells when each peer has last recovered.
type peerHistories struct {
	byURL     map[string]peerHistory
	plannedAt time.Duration
}

type peerHistory struct {
	id string
	// seenAt is the last plan that had the peer. recoveredAt is the last one in which it was unhealthy, back or restarted.
	seenAt, recoveredAt time.Duration
}

func (h *peerHistories) recordPlan(now time.Duration, peers []Node) {
	for _, node := range peers {
		history, isKnown := h.byURL[node.URL]
		if !isKnown {
			history.recoveredAt = math.MinInt64
		}
		if !node.IsHealthy || isKnown && (history.seenAt < h.plannedAt || history.id != node.ID) {
			history.recoveredAt = now
		}
		h.byURL[node.URL] = peerHistory{id: node.ID, seenAt: now, recoveredAt: history.recoveredAt}
	}
	maps.DeleteFunc(h.byURL, func(_ string, history peerHistory) bool { return now-history.seenAt >= historyRetention })
	h.plannedAt = now
}

func (h *peerHistories) hasRecoveredSince(node Node, since time.Duration) bool {
	return h.byURL[node.URL].recoveredAt > since
}

func (h *peerHistories) isSettled(now time.Duration, node Node) bool {
	return !h.hasRecoveredSince(node, now-settleDuration)
}
