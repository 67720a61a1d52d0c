package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// redialInterval separates the dials of a node that is silent. They overlap, so that a slow handshake can
	// finish and yet a network that has just come back is noticed at once.
	redialInterval = 500 * time.Millisecond
	// The time between two dials of a likely target doubles from firstRetryDelay to maxRetryDelay. After a
	// failure while no node of the cluster answers, it ends at redialInterval. So it does for the silent target of a join,
	// because far fewer clients join at once than can lose their connections.
	firstRetryDelay = 50 * time.Millisecond
	maxRetryDelay   = time.Second
	// maxStandbyDialCount is the number of dials after which the standby is no longer a likely target.
	maxStandbyDialCount = 4
	// maxRetryAfter limits protocol.Error.RetryAfterMilliseconds, so that a resume window has several Hellos.
	maxRetryAfter = 10 * time.Second
	// capacityRetryDelay, plus up to twice as much, follows protocol.CodeNoCapacity. Refused joins would
	// otherwise take the processors from the rooms that a full cluster has.
	capacityRetryDelay = 1500 * time.Millisecond
)

// search looks for the room's owner while the client has none that responds.
type search struct {
	targets []*target
	sweep   sweep
	// onlyURL is the protocol.Heartbeat.SearchURL for which the search runs beside a working link to the owner, or empty.
	onlyURL string
	// contactURL is a node that answers, and thus keeps the session alive. It has last done so at contactAt.
	contactURL string
	contactAt  time.Duration
	// suspects are the incarnations that failed the client, oldest first.
	suspects []string
	// hasHelloExpired selects maxHelloTimeout.
	hasHelloExpired bool
}

// target is a node, or a load balancer, to which the search sends Hellos.
type target struct {
	url                  string
	role                 targetRole
	dialCount            int
	dialedAt, nextDialAt time.Duration
	refusedToken         bool
	// incarnation is set when a redirect names the target. It becomes a suspect if it is silent from awaitedAt on.
	incarnation string
	awaitedAt   time.Duration
	// hasAnsweredAsOwner holds until the next dial.
	hasAnsweredAsOwner bool
}

type targetRole int

const (
	roleOther targetRole = iota
	// roleStandby is the standby, or the relay of the last connection.
	roleStandby
	// roleOwner is the last owner, a node that a redirect has named, or the first seed of a join.
	roleOwner
)

// getRetryDelay returns the time from the last dial of t to the next, without jitter.
func (t *target) getRetryDelay(limit time.Duration) time.Duration {
	delay := firstRetryDelay
	for count := 1; count < t.dialCount && delay < limit; count++ {
		delay *= 2
	}
	return min(delay, limit)
}

// startSearch dials the standby and the owner first, because the client cannot tell whether the owner failed or its own
// address changed. A standby with a connection is asked by a ping instead. If a redirect follows, both wait for sweepDelay.
func (c *Client) startSearch(isRedirected bool) {
	c.search = &search{sweep: c.newSweep(c.uptime)}
	urls := slices.Clone(c.config.URLs)
	c.config.Random.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	addLikelyTarget := func(url string, role targetRole, isDelayed bool) {
		target := c.search.addTarget(url)
		if target.role, target.nextDialAt = role, c.uptime; isDelayed {
			target.nextDialAt += sweepDelay
		}
	}
	if c.welcome == nil {
		addLikelyTarget(urls[0], roleOwner, isRedirected)
	} else {
		for _, url := range c.welcome.FallbackURLs[:min(len(c.welcome.FallbackURLs), 1)] {
			addLikelyTarget(url, roleStandby, isRedirected || c.hasReceivedWithin(c.findLinkByURL(url), abandonTimeout))
		}
		if c.welcome.RelayURL != "" {
			addLikelyTarget(c.welcome.RelayURL, roleStandby, isRedirected)
		}
		addLikelyTarget(c.welcome.Node.URL, roleOwner, isRedirected)
		c.search.addSuspect(c.welcome.Node.Incarnation)
		if c.promotionDeadline != 0 {
			// That node has had promotionTimeout for its Welcome, so a redirect to it would not help.
			c.search.addSuspect(c.promotedIncarnation)
		}
		urls = slices.Concat(c.welcome.FallbackURLs, urls)
		if slices.Index(c.welcome.FallbackURLs, c.welcome.RecoveryURL) == 1 && !isRedirected && !c.isProbing() {
			c.search.sweep.startWithRecoveryNode(c.primary != nil && c.primary.isIsolated)
		}
	}
	for _, url := range urls {
		c.search.addTarget(url)
	}
}

// startLimitedSearch sends Hellos only to url. That node holds them, because they suspect the owner.
func (c *Client) startLimitedSearch(url string) {
	c.search = &search{onlyURL: url, sweep: c.newSweep(c.uptime)}
	c.search.sweep.isDue = true
	c.search.addTarget(url)
	c.search.addSuspect(c.welcome.Node.Incarnation)
}

// addJitter returns delay plus up to half as much.
func (c *Client) addJitter(delay time.Duration) time.Duration {
	return delay + time.Duration(c.config.Random.Int64N(int64(delay/2)+1))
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
func (s *search) addTarget(url string) *target {
	found := s.findTarget(url)
	if found == nil {
		found = &target{url: url}
		s.targets = append(s.targets, found)
	}
	return found
}

func (s *search) isLikely(t *target) bool {
	return t.role != roleOther || t.url == s.contactURL
}

func (s *search) addSuspect(incarnation string) {
	if incarnation != "" && !slices.Contains(s.suspects, incarnation) {
		s.suspects = append(s.suspects[max(len(s.suspects)+1-protocol.MaxSuspects, 0):], incarnation)
	}
}

// needsOwner reports whether the client has a search other than a limited one.
func (c *Client) needsOwner() bool {
	return c.search != nil && c.search.onlyURL == ""
}

// isServed reports whether a replica that is neither retiring nor cut off from the cluster sends media or messages.
func (c *Client) isServed() bool {
	isRetiring := c.activeLink != nil && c.activeLink.activation.Epoch < c.epoch
	return (c.isMediaFlowing() || c.hasReceivedWithin(c.activeLink, silenceTimeout)) && !isRetiring && (c.primary == nil || !c.primary.isDegraded)
}

func (c *Client) advanceSearch() {
	if c.isServed() {
		c.keptAliveAt = c.now
	}
	hasOwner, onlyURL := c.hasUsableOwner(), ""
	if hasOwner {
		onlyURL = c.primary.searchURL
	}
	isIdle := hasOwner && onlyURL == "" || c.isAwaitingPromotion()
	if c.search != nil && (isIdle || c.search.onlyURL != onlyURL) {
		c.cancelSearch()
	}
	switch {
	case isIdle || c.search != nil:
	case hasOwner:
		c.startLimitedSearch(onlyURL)
	default:
		c.startSearch(false)
	}
	c.expireAttempts()
	if c.search != nil && !c.isCanceledJoinPending() {
		c.dialLikelyTargets()
		c.advanceSweep()
	}
}

// needsHello reports whether the node at url has neither a Hello nor a link that is known to work.
func (c *Client) needsHello(url string) bool {
	if c.keepsStandbyInSearch() && slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.isPassive && a.url == url }) {
		return false
	}
	l := c.findLinkByURL(url)
	return !c.hasHelloAt(url) && (!c.hasReceivedWithin(l, silenceTimeout) || c.isPrimary(l) && c.isProbing())
}

func (c *Client) dialLikelyTargets() {
	for _, target := range c.search.targets {
		if !c.search.isLikely(target) || !c.needsHello(target.url) {
			continue
		}
		if c.uptime-target.awaitedAt >= silenceTimeout && !target.hasAnsweredAsOwner {
			c.search.addSuspect(target.incarnation)
		}
		if c.uptime >= target.nextDialAt {
			if target.hasAnsweredAsOwner {
				target.hasAnsweredAsOwner, target.awaitedAt = false, c.uptime
			}
			target.dialCount++
			if target.dialedAt, target.nextDialAt = c.uptime, c.uptime+redialInterval; c.welcome != nil {
				target.nextDialAt = c.uptime + max(redialInterval, target.getRetryDelay(maxRetryDelay))
			}
			c.startAttempt(target.url)
		}
		if target.role == roleStandby && target.dialCount >= maxStandbyDialCount {
			target.role = roleOther
		}
	}
}

// redialOwner runs when a silent transport works again, as after an outage of the client's network. The owner then
// has a new head start, and the dials of other nodes end before they cost a handshake.
func (c *Client) redialOwner() {
	if !c.needsOwner() {
		return
	}
	c.closeAttempts(func(attempt *attempt) bool { return attempt.isSweep && !attempt.sentHello() })
	c.search.sweep = c.newSweep(c.uptime)
	for _, target := range c.search.targets {
		if target.role == roleOwner {
			target.nextDialAt = c.uptime
		}
	}
}

// cancelSearch withdraws the Hellos at other nodes. One that may have reached the owner may have
// displaced the primary connection already, so it runs to its end.
func (c *Client) cancelSearch() {
	c.search = nil
	c.closeAttempts(func(attempt *attempt) bool {
		return !attempt.isPassive && (!attempt.sentHello() || !c.isAwaitingPromotion() && (attempt.replied || c.isOtherNode(attempt.url)))
	})
}

// isOtherNode reports whether url is known not to lead to the owner. A seed may be a load balancer.
func (c *Client) isOtherNode(url string) bool {
	return slices.Contains(c.welcome.FallbackURLs, url) || c.welcome.Link != nil && c.welcome.Link.URL == url
}

// recordAnswer takes a message of the session's cluster. answered is its attempt, which has yet to handle it, or nil.
func (c *Client) recordAnswer(answered *attempt, message protocol.ServerMessage) {
	s := c.search
	if s == nil {
		return
	}
	if s.sweep.answeredUntil = c.uptime + answerRetention; answered == nil {
		return
	}
	// The recovery node waits only for the store. A second node would claim as well, and split the room's clients.
	if message.Heartbeat != nil && !message.Heartbeat.Degraded && c.welcome != nil && answered.url == c.welcome.RecoveryURL {
		s.sweep.pauseForRecoveryNode()
	}
	// A node that holds a Hello, or refuses it at once, reports the session to the owner.
	if message.Heartbeat != nil && !message.Heartbeat.Degraded || message.Error != nil && !answered.replied {
		c.keptAliveAt = c.now
	}
	if s.contactURL == "" || s.contactURL == answered.url || c.uptime-s.contactAt >= answerRetention {
		s.contactURL, s.contactAt = answered.url, c.uptime
	}
	// Only an owner sends an epoch. One that answers cannot commit yet, and another node would only redirect or hold the Hello.
	if target := s.findTarget(answered.url); target != nil && message.Epoch >= max(c.epoch, 1) {
		s.suspects = slices.DeleteFunc(s.suspects, func(incarnation string) bool { return incarnation == target.incarnation })
		for _, other := range s.targets {
			other.role = roleOther
		}
		target.role, target.hasAnsweredAsOwner, s.contactURL, s.contactAt = roleOwner, true, target.url, c.uptime
	}
}

func (c *Client) followRedirect(redirect protocol.Redirect) {
	hasNewEpoch := redirect.Epoch > c.epoch
	c.observeEpoch(redirect.Epoch)
	if hasNewEpoch {
		c.promotionDeadline = 0
	}
	if c.search != nil && c.search.onlyURL != "" && hasNewEpoch {
		c.cancelSearch()
	}
	if c.search == nil {
		c.startSearch(true)
	}
	// A repeated redirect keeps the schedule, so that nodes with outdated caches cause no tight loop.
	if target := c.search.addTarget(redirect.Node.URL); hasNewEpoch || target.incarnation != redirect.Node.Incarnation {
		target.incarnation, target.awaitedAt, target.nextDialAt = redirect.Node.Incarnation, c.uptime, c.uptime
		target.role, target.dialCount = roleOwner, 0
		// Until target is a suspect, the node that answers would only repeat the redirect.
		if contact := c.search.findTarget(c.search.contactURL); contact != nil && contact != target {
			contact.nextDialAt = max(contact.nextDialAt, c.uptime+silenceTimeout)
		}
	}
}

// recordFailure schedules the next dial of the node of failed, which refusal may have ended.
func (c *Client) recordFailure(failed *attempt, refusal *protocol.Error) {
	if c.search == nil {
		return
	}
	if target := c.search.findTarget(failed.url); target != nil {
		if refusal == nil || !target.hasAnsweredAsOwner {
			c.search.addSuspect(target.incarnation)
		}
		if c.search.isLikely(target) {
			limit := redialInterval
			if c.uptime < c.search.sweep.answeredUntil {
				limit = maxRetryDelay
			}
			target.nextDialAt = max(target.dialedAt+c.addJitter(target.getRetryDelay(limit)), c.uptime+firstRetryDelay)
		}
		if refusal != nil && refusal.RetryAfterMilliseconds > 0 {
			retryAfter := time.Duration(min(refusal.RetryAfterMilliseconds, maxRetryAfter.Milliseconds())) * time.Millisecond
			target.nextDialAt = max(target.nextDialAt, c.uptime+c.addJitter(retryAfter))
		}
	}
	// With nothing else under way, an untried node does not wait for its turn.
	hasUntriedTarget := slices.ContainsFunc(c.search.targets, func(t *target) bool { return t.role == roleOther && t.dialCount == 0 })
	if hasUntriedTarget && c.uptime >= c.search.sweep.answeredUntil && !c.hasResumePending() && c.findLink((*link).isReady) == nil {
		c.search.sweep.isDue = true
	}
}

// postponeSearch starts again with one node, after capacityRetryDelay.
func (c *Client) postponeSearch() {
	c.closeAttempts(func(*attempt) bool { return true })
	c.startSearch(false)
	delay := capacityRetryDelay + time.Duration(c.config.Random.Int64N(int64(2*capacityRetryDelay)))
	c.search.targets[0].nextDialAt += delay
	c.search.sweep = c.newSweep(c.uptime + delay)
}
