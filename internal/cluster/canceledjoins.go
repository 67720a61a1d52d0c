package cluster

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// The resume that cancels a join can overtake it. Anyone can send such a resume, so it is not committed. Its node
// remembers it, and publishes it in its record, because the join of a room without an owner can arrive at any node.
const (
	// minCancellationRetention covers the 5 s in which an open connection may send its Hello, and holdTimeout.
	minCancellationRetention = 10 * time.Second
	// maxPublishedCancellations bounds their part of a node record to about 100 kB.
	maxPublishedCancellations = 256
	// minJoinTimeout is how long an SDK waits for the reply to a join before it cancels it elsewhere.
	minJoinTimeout = 1500 * time.Millisecond
)

// Cancellation refuses the joins with SecretHash below Generation.
type Cancellation struct {
	SecretHash room.SecretHash `json:"secret_hash"`
	Generation uint64          `json:"generation"`
}

type publishedCancellation struct {
	Cancellation
	expiresAt time.Duration
	// isStored tells that the watch has delivered a record with it.
	isStored bool
}

type canceledJoins struct {
	// current and previous have the generations of all nodes' recent cancellations.
	current, previous map[room.SecretHash]uint64
	rotateAt          time.Duration
	// published are those of this node.
	published []*publishedCancellation
}

func (c *canceledJoins) recordResume(uptime time.Duration, hash room.SecretHash, generation uint64) {
	if uptime >= c.rotateAt {
		c.previous, c.current, c.rotateAt = c.current, map[room.SecretHash]uint64{}, uptime+minCancellationRetention
	}
	c.current[hash] = max(c.current[hash], generation)
}

func (c *canceledJoins) containsHello(held *heldHello) bool {
	return held.Hello.Join != nil && held.Hello.Generation < max(c.current[held.secretHash], c.previous[held.secretHash])
}

func (c *canceledJoins) findPublished(hash room.SecretHash) *publishedCancellation {
	if index := slices.IndexFunc(c.published, func(entry *publishedCancellation) bool { return entry.SecretHash == hash }); index >= 0 {
		return c.published[index]
	}
	return nil
}

// listPublished drops the expired cancellations, and returns the others' element of the node record, if any.
func (c *canceledJoins) listPublished(uptime time.Duration) []WaitingRoom {
	if c.published = slices.DeleteFunc(c.published, func(entry *publishedCancellation) bool { return uptime >= entry.expiresAt }); len(c.published) == 0 {
		return nil
	}
	var element WaitingRoom
	for _, entry := range c.published {
		element.Cancellations = append(element.Cancellations, entry.Cancellation)
	}
	return []WaitingRoom{element}
}

// publishCancellation reports whether the store has the cancellation of held, which every later claim then follows.
func (a *Agent) publishCancellation(held *heldHello) (isStored bool) {
	c := &a.canceledJoins
	c.recordResume(a.uptime, held.secretHash, held.Hello.Generation)
	entry := c.findPublished(held.secretHash)
	if entry == nil && len(c.published) < maxPublishedCancellations {
		cancellation := Cancellation{SecretHash: held.secretHash, Generation: held.Hello.Generation}
		c.published = append(c.published, &publishedCancellation{Cancellation: cancellation, expiresAt: a.uptime + minCancellationRetention})
		a.unreported.nextReportAt = a.uptime
	}
	return entry != nil && entry.isStored
}

// recordCancellations applies those in the node records of update.
func (a *Agent) recordCancellations(update store.Update) {
	for _, record := range update.Nodes {
		var elements []struct {
			Cancellations []Cancellation `json:"cancellations"`
		}
		if record.WaitingSessions == "" || json.Unmarshal([]byte(record.WaitingSessions), &elements) != nil {
			continue
		}
		for _, element := range elements {
			for _, stored := range element.Cancellations {
				a.canceledJoins.recordResume(a.uptime, stored.SecretHash, stored.Generation)
				if entry := a.canceledJoins.findPublished(stored.SecretHash); entry != nil {
					entry.isStored = true
				}
			}
		}
	}
}

// routeJoinAheadOfWatch takes a join for a room whose claim the watch has not reached, so a cancellation may be unread.
func (a *Agent) routeJoinAheadOfWatch(entry ownerEntry, held *heldHello) (done bool) {
	switch {
	case a.uptime-entry.seenAt < maxDirectoryAge:
		return false
	case a.now.Sub(held.AcceptedAt) < minJoinTimeout:
		a.deliverHello(a.running[entry.Room], held.Attach)
	default:
		a.refuseHello(held, protocol.Errorf(protocol.CodeRetry, "join is older than %s, and may have been canceled", minJoinTimeout))
	}
	return true
}
