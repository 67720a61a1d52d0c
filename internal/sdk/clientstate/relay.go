package clientstate

import "time"

// A client whose connection passes through a relay keeps dialing the owner itself, so that it needs two nodes no longer than necessary.
const (
	// firstDirectDialDelay follows the Welcome, and directDialInterval each dial. Both have jitter.
	firstDirectDialDelay = 2 * time.Second
	directDialInterval   = 4 * time.Second
)

// dialOwnerDirectlyIfDue gives each dial dialTimeout, because no ping confirms events while one is pending.
func (c *Client) dialOwnerDirectlyIfDue() {
	if c.primary == nil || c.welcome.RelayURL == "" || c.search != nil {
		return
	}
	c.closeAttempts(func(a *attempt) bool { return !a.isPassive && !a.sentHello() && c.uptime-a.receivedAt >= dialTimeout })
	if c.primary.nextDirectDialAt == 0 {
		c.primary.nextDirectDialAt = c.uptime + c.addJitter(firstDirectDialDelay)
	}
	if c.uptime >= c.primary.nextDirectDialAt && !c.hasResumePending() && c.leave == nil {
		c.primary.nextDirectDialAt = c.uptime + c.addJitter(directDialInterval)
		c.startAttempt(c.welcome.Node.URL)
	}
}
