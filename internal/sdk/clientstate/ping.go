package clientstate

import "github.com/wovenleaf/rsfu/protocol"

// passiveSilenceTimeout is the silence after which a standby has missed a heartbeat.
const passiveSilenceTimeout = protocol.PassiveInterval + silenceTimeout

// sendPings does not wait for the interval with a change, for which a move may be waiting.
func (c *Client) sendPings() {
	for _, l := range c.links {
		if l.connection == nil {
			continue
		}
		ping := c.buildPing(l)
		if ping == l.connection.reported && c.uptime < l.connection.nextPingAt {
			continue
		}
		l.connection.reported, l.connection.nextPingAt = ping, c.uptime+protocol.PassiveInterval
		if c.isPrimary(l) || l == c.activeLink || ping.NeedsOwner {
			l.connection.nextPingAt = c.uptime + protocol.PingInterval
		}
		if ping.NeedsOwner && l.connection.replyDeadline == 0 {
			// A replica answers at once, so silence shows that the connection was lost with the client's address.
			l.connection.replyDeadline = c.uptime + minHelloTimeout
		}
		if !c.hasResumePending() { // Otherwise the owner could trim the events that a pending Hello asks for.
			ping.Sequence = c.roster.Sequence
		}
		c.sendOnLink(l, protocol.ClientMessage{Ping: &ping})
	}
}

// buildPing returns the ping for l, without its sequence.
func (c *Client) buildPing(l *link) (ping protocol.Ping) {
	if !c.isPrimary(l) {
		ping.NeedsOwner = c.needsOwner()
		ping.OwnerSilent = ping.NeedsOwner && !c.isOwnerResponsive() && !c.isMediaFlowing()
		ping.Movable = c.describeMovable(l)
		return ping
	}
	ping.MediaSilent = l.transport.isSilent
	if c.isStandbyUrgent() {
		if target := c.findLinkByURL(c.welcome.Link.URL); target.isReady() && target.hasCurrentConnection() && c.hasReceivedWithin(target, passiveSilenceTimeout) {
			ping.ReadyURL = target.node.URL
		}
	}
	if c.activeLink != nil && c.activeLink != l {
		ping.Activation = c.activeLink.activation
	}
	return ping
}
