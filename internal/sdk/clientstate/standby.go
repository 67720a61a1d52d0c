package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// The standby is dialed minStandbyDelay plus up to standbyJitter after it was named or lost, so that its
// handshake does not compete with the restore of the client's own room.
const (
	minStandbyDelay = 400 * time.Millisecond
	standbyJitter   = 800 * time.Millisecond
)

// MovePlanned is the Effect that announces a move in which the current replica keeps forwarding without a stall.
type MovePlanned struct{}

func (MovePlanned) isEffect() {}

func (c *Client) nameStandby(named *protocol.Link) {
	if c.welcome.Link = named; named != nil && named.URL == "" {
		c.welcome.Link = nil
	}
	c.scheduleStandby(0)
	if c.isStandbyUrgent() {
		c.emit(MovePlanned{})
	}
}

func (c *Client) isStandbyUrgent() bool {
	return c.welcome != nil && c.welcome.Link != nil && c.welcome.Link.Urgent
}

// isStandbyExpected reports whether the client keeps a link to the node that the owner has named.
func (c *Client) isStandbyExpected() bool {
	return c.isStandbyUrgent() || c.welcome != nil && c.welcome.Link != nil && !c.config.NoStandby
}

func (c *Client) scheduleStandby(urgentDelay time.Duration) {
	c.nextStandbyAt = c.uptime + urgentDelay
	if !c.isStandbyUrgent() {
		c.nextStandbyAt = c.uptime + minStandbyDelay + time.Duration(c.config.Random.Int64N(int64(standbyJitter)))
	}
}

// keepsStandbyInSearch reports whether the owner responds but is degraded. The standby would hold an ordinary
// Hello without making a link.
func (c *Client) keepsStandbyInSearch() bool {
	return c.isOwnerResponsive() && c.primary.isDegraded
}

// dialStandbyIfDue leaves the standby to a search for an owner that does not respond.
func (c *Client) dialStandbyIfDue() {
	if c.search != nil && !c.keepsStandbyInSearch() || c.primary == nil || !c.isStandbyExpected() || c.isJoinCanceled() {
		return
	}
	url := c.welcome.Link.URL
	if c.uptime < c.nextStandbyAt && url != c.mover.leftURL {
		return
	}
	if c.search != nil {
		c.closeAttempts(func(held *attempt) bool { return held.url == url && !held.isPassive && held.replied })
	}
	isInProgress := func(a *attempt) bool { return a.url == url && !c.isSlowStandbyDial(a) }
	if !c.findLinkByURL(url).hasCurrentConnection() && !slices.ContainsFunc(c.attempts, isInProgress) {
		c.startAttempt(url).isPassive, c.mover.leftURL = true, ""
	}
}

// isSlowStandbyDial reports whether a may have stalled. It continues beside the next dial, in case the link is only slow.
func (c *Client) isSlowStandbyDial(a *attempt) bool {
	return a.isPassive && !a.sentHello() && c.uptime-a.receivedAt >= dialTimeout
}
