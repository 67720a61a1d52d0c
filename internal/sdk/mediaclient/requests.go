package mediaclient

import (
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// NACKs and keyframe requests get one datagram of their own per packetsPerRequest received packets, and maxRequestBurst at
	// once. Further ones accompany the transport-wide feedback. Heavy loss would otherwise add several datagrams for each lost
	// packet, to a link of the node that may have lost it for being full.
	packetsPerRequest = 25
	maxRequestBurst   = 8
	// maxRequestDelay applies if no transport-wide feedback becomes due.
	maxRequestDelay = 150 * time.Millisecond
)

// requestBudget limits the datagrams that carry only requests. The zero value is full.
type requestBudget struct {
	// debt is the number of received packets that would fill the budget.
	debt int
}

func (b *requestBudget) recordPacket() { b.debt = max(b.debt-1, 0) }

func (b *requestBudget) recordRequests(requests []rtcp.Packet) {
	if len(requests) > 0 && !b.isExhausted() {
		b.debt += packetsPerRequest
	}
}

func (b *requestBudget) isExhausted() bool { return b.debt >= maxRequestBurst*packetsPerRequest }

// The callers of the following methods hold the mutex.

// listRequestsAtArrival returns the NACKs and keyframe requests to send after a packet of inbound.
func (c *Conn) listRequestsAtArrival(now time.Time, inbound *transport.Inbound) (requests []rtcp.Packet) {
	switch c.requestBudget.recordPacket(); {
	case c.session.IsTransportFeedbackDue() && (!c.feedbackAt.IsZero() || inbound.NeedsFeedback()):
		return c.pollReceivers(now)
	case !c.requestBudget.isExhausted():
		requests = c.session.AppendFeedback(nil, now, inbound)
		c.requestBudget.recordRequests(requests)
	}
	return requests
}

// listRequestsIfDue is listRequestsAtArrival for the control goroutine's timer.
func (c *Conn) listRequestsIfDue(now time.Time) (requests []rtcp.Packet) {
	if !c.feedbackAt.IsZero() && !now.Before(c.feedbackAt) {
		requests = c.pollReceivers(now)
		c.requestBudget.recordRequests(requests)
	}
	return requests
}

func (c *Conn) pollReceivers(now time.Time) (requests []rtcp.Packet) {
	c.feedbackAt = time.Time{}
	for _, inbound := range c.receivers {
		if inbound.SuspendRequestIfIdle(now); inbound.NeedsFeedback() {
			requests = c.session.AppendFeedback(requests, now, inbound)
			c.scheduleFeedback(now, inbound)
		}
	}
	return requests
}

// scheduleFeedback advances feedbackAt to the next request of inbound.
func (c *Conn) scheduleFeedback(now time.Time, inbound *transport.Inbound) {
	if !inbound.NeedsFeedback() {
		return
	}
	next := now.Add(maxRequestDelay)
	if !c.requestBudget.isExhausted() {
		next = inbound.FindNextFeedbackTime(now)
	}
	if c.feedbackAt.IsZero() || next.Before(c.feedbackAt) {
		c.feedbackAt = next
	}
}
