package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// raceDelay is the head start of the nodes that are most likely to have the room.
	raceDelay = 300 * time.Millisecond
	// raceWidth is how many more nodes join the race after each raceDelay.
	raceWidth = 3
	// redialInterval separates the dials of one node. They overlap, so that a slow handshake can
	// finish and yet a network that has just come back is noticed at once.
	redialInterval = 500 * time.Millisecond
	// firstRetryDelay doubles with each failure of a node, up to redialInterval.
	firstRetryDelay = 50 * time.Millisecond
	// capacityRetryDelay, plus up to twice as much, follows protocol.CodeNoCapacity. Refused joins would
	// otherwise take the processors from the rooms that a full cluster has.
	capacityRetryDelay = 1500 * time.Millisecond
)

// search looks for the room's owner while the client has none that responds and that can commit.
type search struct {
	targets []*target
	// suspects are the incarnations that failed the client, oldest first.
	suspects []string
	// hasHelloExpired selects maxHelloTimeout.
	hasHelloExpired bool
}

// target is a node, or a load balancer, to which the search sends Hellos.
type target struct {
	url          string
	nextDialAt   time.Duration
	retryDelay   time.Duration
	dialed       bool
	refusedToken bool
	// sweepInterval replaces redialInterval and retryDelay for an unlikely target that no redirect has named.
	sweepInterval time.Duration
	// incarnation and redirectedAt are set when a redirect names the target.
	incarnation  string
	redirectedAt time.Duration
}

// startSearch schedules the first dials: firstURLs now, and every other known node in waves.
func (c *Client) startSearch(firstURLs ...string) {
	c.search = &search{}
	otherURLs := slices.Clone(c.config.URLs)
	c.config.Random.Shuffle(len(otherURLs), func(i, j int) { otherURLs[i], otherURLs[j] = otherURLs[j], otherURLs[i] })
	if c.welcome != nil {
		c.search.addSuspect(c.welcome.Node.Incarnation)
		otherURLs = slices.Concat(c.welcome.FallbackURLs, []string{c.welcome.Node.URL}, otherURLs)
	}
	if len(firstURLs) == 0 {
		firstURLs = otherURLs[:1]
	}
	for _, url := range firstURLs {
		c.search.addTarget(url, c.uptime)
	}
	for index, url := range otherURLs {
		c.search.addTarget(url, c.uptime+time.Duration(1+index/raceWidth)*raceDelay)
	}
	c.scheduleSweep()
}

func (s *search) findTarget(url string) *target {
	for _, target := range s.targets {
		if target.url == url {
			return target
		}
	}
	return nil
}

// addTarget returns the target with url, which it creates if there is none.
func (s *search) addTarget(url string, firstDialAt time.Duration) *target {
	found := s.findTarget(url)
	if found == nil {
		found = &target{url: url, nextDialAt: firstDialAt, retryDelay: firstRetryDelay}
		s.targets = append(s.targets, found)
	}
	return found
}

func (s *search) addSuspect(incarnation string) {
	if incarnation != "" && !slices.Contains(s.suspects, incarnation) {
		s.suspects = append(s.suspects[max(len(s.suspects)+1-protocol.MaxSuspects, 0):], incarnation)
	}
}

func (c *Client) advanceSearch() {
	if c.isOwnerResponsive() && !c.primary.degraded && !c.isProbing() || c.isAwaitingPromotion() {
		c.cancelSearch()
		c.expireAttempts()
		return
	}
	if c.search == nil {
		c.startSearch(c.listFirstURLs()...)
	}
	c.expireAttempts()
	if !c.isCanceledJoinPending() {
		c.dialDueTargets()
	}
}

// listFirstURLs returns the owner and its standby, because the client cannot tell whether the owner failed or
// its own address changed. A standby with a connection is asked by a ping instead.
func (c *Client) listFirstURLs() []string {
	if c.welcome == nil {
		return nil
	}
	urls := slices.Clone(c.welcome.FallbackURLs[:min(len(c.welcome.FallbackURLs), 1)])
	urls = slices.DeleteFunc(urls, func(url string) bool { return c.hasReceivedWithin(c.findLinkByURL(url), abandonTimeout) })
	return append(urls, c.welcome.Node.URL)
}

// needsHello reports whether the node at url has neither a Hello nor a link that is known to work.
func (c *Client) needsHello(url string) bool {
	if c.keepsStandbyInSearch() && slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.isPassive && a.url == url }) {
		return false
	}
	l := c.findLinkByURL(url)
	return !c.hasHelloAt(url) && (!c.hasReceivedWithin(l, silenceTimeout) || c.isPrimary(l) && c.isProbing())
}

func (c *Client) dialDueTargets() {
	for _, target := range c.search.targets {
		if !c.needsHello(target.url) {
			continue
		}
		if c.uptime-target.redirectedAt >= silenceTimeout {
			c.search.addSuspect(target.incarnation)
		}
		if c.uptime < target.nextDialAt {
			continue
		}
		target.dialed, target.nextDialAt = true, c.uptime+max(redialInterval, target.sweepInterval)
		if target.sweepInterval == 0 {
			c.startAttempt(target.url)
		} else {
			c.startSweepAttempt(target.url)
		}
	}
}

// cancelSearch withdraws the Hellos at other nodes. One that may have reached the owner may have
// displaced the primary connection already, so it runs to its end.
func (c *Client) cancelSearch() {
	if c.search != nil {
		c.search = nil
		c.closeAttempts(func(attempt *attempt) bool {
			return !attempt.isPassive && (!attempt.sentHello() || !c.isAwaitingPromotion() && (attempt.replied || c.isOtherNode(attempt.url)))
		})
	}
}

// isOtherNode reports whether url is known not to lead to the owner. A seed may be a load balancer.
func (c *Client) isOtherNode(url string) bool {
	return slices.Contains(c.welcome.FallbackURLs, url) || c.welcome.Link != nil && c.welcome.Link.URL == url
}

func (c *Client) followRedirect(redirect protocol.Redirect) {
	hasNewEpoch := redirect.Epoch > c.epoch
	c.observeEpoch(redirect.Epoch)
	if hasNewEpoch {
		c.promotionDeadline = 0
	}
	if c.search == nil {
		c.startSearch(redirect.Node.URL)
	}
	// A repeated redirect keeps the schedule, so that nodes with outdated caches cause no tight loop.
	if target := c.search.addTarget(redirect.Node.URL, c.uptime); hasNewEpoch || target.incarnation != redirect.Node.Incarnation {
		target.incarnation, target.redirectedAt, target.nextDialAt = redirect.Node.Incarnation, c.uptime, c.uptime
		target.sweepInterval = 0
	}
}

// recordFailure schedules the next dial of the node at url, and suspects it if a redirect named it.
func (c *Client) recordFailure(url string) {
	if c.search == nil {
		return
	}
	if target := c.search.findTarget(url); target != nil && target.sweepInterval == 0 {
		c.search.addSuspect(target.incarnation)
		jitter := time.Duration(c.config.Random.Int64N(int64(target.retryDelay / 2)))
		target.nextDialAt, target.retryDelay = c.uptime+target.retryDelay+jitter, min(2*target.retryDelay, redialInterval)
	}
	// With nothing else under way, the next node does not wait for its turn.
	if index := slices.IndexFunc(c.search.targets, func(target *target) bool { return !target.dialed }); index >= 0 && !c.hasResumePending() && c.findLink((*link).isReady) == nil {
		c.search.targets[index].nextDialAt = c.uptime
	}
}

// postponeSearch starts again with one node, after capacityRetryDelay.
func (c *Client) postponeSearch() {
	c.closeAttempts(func(*attempt) bool { return true })
	c.startSearch()
	delay := capacityRetryDelay + time.Duration(c.config.Random.Int64N(int64(2*capacityRetryDelay)))
	for _, target := range c.search.targets {
		target.nextDialAt += delay
	}
}
