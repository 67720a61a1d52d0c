package clientstate

// handleNetworkChanged starts a probe: a search for the owner beside the primary connection, which may
// still work. The primary connection ends only when the owner has accepted its replacement.
func (c *Client) handleNetworkChanged() {
	if c.isOwnerResponsive() {
		c.probeStartedAt, c.primary.predatesProbe = new(c.uptime), true
	}
	for _, l := range c.links {
		if l.connection != nil && !c.isPrimary(l) {
			l.connection.predatesNetworkChange = true
		}
	}
	c.closeAttempts(func(*attempt) bool { return true })
	c.search, c.promotionDeadline = nil, 0
	c.emit(RebindTransport{})
}

// isProbing reports whether the primary connection has yet to prove that it survived a network change.
// A message in the first silenceTimeout is no proof, because it may have been in a buffer.
func (c *Client) isProbing() bool {
	return c.primary != nil && c.primary.predatesProbe && c.ownerLink.connection.receivedAt-*c.probeStartedAt < silenceTimeout
}

// isProbeRecent reports whether a probe may be replacing a working connection, which the application
// need not know.
func (c *Client) isProbeRecent() bool {
	return c.probeStartedAt != nil && c.uptime-*c.probeStartedAt < reconnectingTimeout
}
