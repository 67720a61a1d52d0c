package signaling

import (
	"context"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// ticketRetention is how long a ticket outlives its last connection.
const ticketRetention = 30 * time.Second

// ticket lets a session that this process has welcomed send an early hello. It exists only in memory, so a
// captured request means nothing to another node or after a restart.
type ticket struct {
	key protocol.EarlyKey
	// generation is the highest that was welcomed or redeemed here. An early hello needs a higher one.
	generation uint64
	// early serves the early hello of generation, until it is confirmed or has ended.
	early *earlyEndpoint
	// connectionCount includes those that closed less than ticketRetention ago.
	connectionCount int
}

// ticketTable has one ticket per session. The zero value is empty.
type ticketTable struct {
	mutex   sync.Mutex
	tickets map[protocol.EarlyKeyID]*ticket
}

// issueTicket records a connection that has presented the secret of key, and that ends with ctx.
func (t *ticketTable) issueTicket(ctx context.Context, key protocol.EarlyKey, generation uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	issued := t.tickets[key.ID]
	if issued == nil {
		issued = &ticket{key: key}
		if t.tickets == nil {
			t.tickets = map[protocol.EarlyKeyID]*ticket{}
		}
		t.tickets[key.ID] = issued
	}
	if generation >= issued.generation {
		issued.generation, issued.early = generation, nil
	}
	issued.connectionCount++
	context.AfterFunc(ctx, func() { time.AfterFunc(ticketRetention, func() { t.releaseTicket(issued) }) })
}

func (t *ticketTable) releaseTicket(released *ticket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if released.connectionCount--; released.connectionCount == 0 {
		delete(t.tickets, released.key.ID)
	}
}

func (t *ticketTable) findTicket(id protocol.EarlyKeyID) *ticket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tickets[id]
}

// redeemTicket returns the endpoint of an authentic early hello, which only the first call for a generation
// creates. It returns nil for an outdated one.
func (t *ticketTable) redeemTicket(redeemed *ticket, generation uint64, createEndpoint func() *earlyEndpoint) *earlyEndpoint {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if generation > redeemed.generation {
		redeemed.generation, redeemed.early = generation, createEndpoint()
	}
	if generation < redeemed.generation {
		return nil
	}
	return redeemed.early
}
