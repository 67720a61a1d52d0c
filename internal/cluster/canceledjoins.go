package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

// minCancellationRetention covers the 5 s in which an open connection may send its Hello, and holdTimeout.
const minCancellationRetention = 10 * time.Second

// canceledJoins has the generation of each recent resume that canceled a join, which it may have overtaken.
// Anyone can send such a resume, so it is not committed.
type canceledJoins struct {
	current, previous map[room.SecretHash]uint64
	rotateAt          time.Duration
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
