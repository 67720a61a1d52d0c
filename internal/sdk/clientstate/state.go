package clientstate

import "time"

// reconnectingTimeout is the silence after which the application is told, so that a false suspicion or a move
// to the standby shows nothing.
const reconnectingTimeout = time.Second

// State is what the application sees of the connection.
type State string

// States.
const (
	// StateConnecting lasts until the first StateConnected.
	StateConnecting State = "connecting"
	// StateConnected means that a replica serves the session: it responds, and media works if there is any to carry.
	StateConnected    State = "connected"
	StateReconnecting State = "reconnecting"
	StateEnded        State = "ended"
)

func (c *Client) publishState() {
	state := c.state
	if c.hasReceivedWithin(c.activeLink, reconnectingTimeout) && c.activeLink.activation.Epoch == c.epoch && c.activeLink.isReady() {
		state, c.servedAt = StateConnected, max(c.servedAt, c.activeLink.connection.receivedAt)
	} else if state == StateConnected && !c.isChangingLinks() && !c.isProbeRecent() {
		state = StateReconnecting
	}
	if state != c.state && !c.isJoinCanceled() {
		c.state = state
		c.emit(StateChanged{State: state})
	}
}

// isChangingLinks reports whether the client was served a moment ago and has a link that can take over.
func (c *Client) isChangingLinks() bool {
	return c.uptime-c.servedAt < reconnectingTimeout && c.findLink((*link).isReady) != nil
}

// isReady reports whether l, which may be nil, has a connection and a transport that carries packets or
// has none to carry.
func (l *link) isReady() bool {
	return l != nil && l.connection != nil && l.transport.ready
}
