package cluster

import (
	"math"
	"time"
)

// A link to a new standby costs a TLS and a DTLS handshake. After the loss of a zone, two thirds of all clients need
// one. All at once, they would delay the owners' messages until the clients reconnect, which costs more handshakes.
// An owner therefore names new standbys to its clients at a rate that rises while its feeds are answered promptly.
// journal/decisions/standby-link-pace.md has the measurements.
const (
	// linkBurst is the number of clients that may link without a wait.
	linkBurst = 100
	// These rates are in clients per second.
	minLinkRate     = 25
	initialLinkRate = 100
	maxLinkRate     = 2000
	// linkRateDoublingTime is about the time from the naming of a standby to the handshakes.
	linkRateDoublingTime = 500 * time.Millisecond
	// slowFeedDuration halves the rate. A call takes that long if either node's goroutines wait for a core.
	slowFeedDuration = 50 * time.Millisecond
)

// linkPacer is a token bucket of clients, with the standbys that wait for it.
type linkPacer struct {
	queue        []*follower
	tokens, rate float64
	updatedAt    time.Duration
	nextPollAt   time.Duration
}

func newLinkPacer() linkPacer {
	return linkPacer{tokens: linkBurst, rate: initialLinkRate}
}

// recordFeedDuration takes the duration of a feed call, which may still be in flight.
func (p *linkPacer) recordFeedDuration(duration time.Duration) {
	if duration >= slowFeedDuration && len(p.queue) > 0 {
		p.rate = max(p.rate/2, minLinkRate)
	}
}

// takeDue removes the standbys to which clients may link at the time now.
func (p *linkPacer) takeDue(now time.Duration) (due []*follower) {
	elapsed := now - p.updatedAt
	p.updatedAt, p.tokens = now, min(p.tokens+p.rate*elapsed.Seconds(), linkBurst)
	for len(p.queue) > 0 && p.tokens > 0 {
		first := p.queue[0]
		if p.queue = p.queue[1:]; first.isAwaitingLinks() {
			p.tokens -= float64(first.room.size.ParticipantCount)
			first.mayLink, due = true, append(due, first)
		}
	}
	if len(p.queue) == 0 {
		p.rate = initialLinkRate
	} else {
		p.rate = min(p.rate*math.Exp2(float64(elapsed)/float64(linkRateDoublingTime)), maxLinkRate)
	}
	return due
}

func (f *follower) isAwaitingLinks() bool {
	return f.room.standby == f && f.isFollowing && !f.mayLink
}

// getFeedDelay returns how much longer than a round trip the last call to target has taken.
func (a *Agent) getFeedDelay(target *feedTarget) time.Duration {
	return a.uptime - target.sentAt - a.regions.getRoundTrip(a.directory.nodes[target.node.Incarnation])
}

// paceLinks names the standbys that are due to their clients, and measures the delay at the next one.
func (a *Agent) paceLinks() {
	for _, f := range a.links.takeDue(a.uptime) {
		a.sendStatus(f.room)
	}
	if len(a.links.queue) == 0 || a.uptime < a.links.nextPollAt {
		return
	}
	a.links.nextPollAt = a.uptime + slowFeedDuration
	if target := a.links.queue[0].target; target.call.inFlight {
		a.links.recordFeedDuration(a.getFeedDelay(target))
	} else {
		target.isPollDue = true
	}
}
