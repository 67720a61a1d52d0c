package cluster

import (
	"maps"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// The resume that cancels a join can overtake it. Anyone can send such a resume, so it is not committed. Its node
// remembers it, and publishes it in its record, because the join of a room without an owner can arrive at any node.
const (
	// minCancellationRetention covers the 5 s in which an open connection may send its Hello, and holdTimeout.
	minCancellationRetention = 10 * time.Second
	// maxPublishedCancellations bounds their part of a node record, which every node watches, to 3 kB.
	maxPublishedCancellations = 64
	// minJoinTimeout is how long an SDK waits for the reply to a join before it cancels it elsewhere.
	minJoinTimeout = 1500 * time.Millisecond
)

// Cancellations has, by session id, the generation below which joins are refused.
type Cancellations map[string]uint64

type publishedCancellation struct {
	generation uint64
	expiresAt  time.Duration
	// isStored tells that the watch has delivered a record with it.
	isStored bool
}

type canceledJoins struct {
	// current and previous have the recent cancellations of all nodes, and published those of this one.
	current, previous Cancellations
	rotateAt          time.Duration
	published         map[string]*publishedCancellation
}

func (c *canceledJoins) recordResume(uptime time.Duration, sessionID string, generation uint64) {
	if uptime >= c.rotateAt {
		c.previous, c.current, c.rotateAt = c.current, Cancellations{}, uptime+minCancellationRetention
	}
	c.current[sessionID] = max(c.current[sessionID], generation)
}

func (c *canceledJoins) containsHello(held *heldHello) bool {
	if held.Hello.Join == nil {
		return false
	}
	sessionID := held.secretHash.DeriveSessionID()
	return held.Hello.Generation < max(c.current[sessionID], c.previous[sessionID])
}

// listPublished drops the expired cancellations, and returns the others' element of the node record, if any.
func (c *canceledJoins) listPublished(uptime time.Duration) []WaitingRoom {
	maps.DeleteFunc(c.published, func(_ string, entry *publishedCancellation) bool { return uptime >= entry.expiresAt })
	if len(c.published) == 0 {
		return nil
	}
	cancellations := Cancellations{}
	for sessionID, entry := range c.published {
		cancellations[sessionID] = entry.generation
	}
	return []WaitingRoom{{Cancellations: cancellations}}
}

// publishCancellation reports whether the store has the cancellation of held, which every later claim then follows.
func (r *reporter) publishCancellation(held *heldHello) (isStored bool) {
	c, sessionID := &r.canceledJoins, held.secretHash.DeriveSessionID()
	c.recordResume(r.uptime, sessionID, held.Hello.Generation)
	entry := c.published[sessionID]
	if entry == nil && len(c.published) < maxPublishedCancellations {
		c.published[sessionID] = &publishedCancellation{generation: held.Hello.Generation, expiresAt: r.uptime + minCancellationRetention}
		r.nextReportAt = r.uptime
	}
	return entry != nil && entry.isStored
}

// recordPublished applies the cancellations in the node records that the watch has delivered.
func (c *canceledJoins) recordPublished(uptime time.Duration, published map[string][]WaitingRoom) {
	for _, elements := range published {
		for _, element := range elements {
			for sessionID, generation := range element.Cancellations {
				c.recordResume(uptime, sessionID, generation)
				if entry := c.published[sessionID]; entry != nil {
					entry.isStored = true
				}
			}
		}
	}
}

// routeJoinAheadOfWatch takes a join for a room whose claim the watch has not reached, so a cancellation may be unread.
func (r *router) routeJoinAheadOfWatch(entry ownerEntry, held *heldHello) (done bool) {
	switch {
	case r.uptime-entry.seenAt < maxDirectoryAge:
		return false
	case r.now.Sub(held.AcceptedAt) < minJoinTimeout:
		r.deliverHello(r.running[entry.Room], held.Attach)
	default:
		r.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "join is older than %s, and may have been canceled", minJoinTimeout))
	}
	return true
}
