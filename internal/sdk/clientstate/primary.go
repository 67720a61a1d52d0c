package clientstate

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

// attachment is the session's state at the owner. It exists while the owner's link has a connection that was
// welcomed under the highest known epoch. That link is then the primary one.
type attachment struct {
	// isDegraded and searchURL are those of the last heartbeat. isIsolated adds that media has stopped since.
	isDegraded, isIsolated bool
	searchURL              string
	// predatesProbe is set by a NetworkChanged.
	predatesProbe bool
	// lastSentID is the last request sent since the Welcome.
	lastSentID uint64
	// resendAt, if not 0, is when the pending requests are sent again after a retry outcome.
	resendAt time.Duration
	// nextDirectDialAt is set only on a relayed connection.
	nextDirectDialAt time.Duration
}

func (c *Client) isPrimary(l *link) bool {
	return c.primary != nil && l == c.ownerLink
}

// acceptOwner makes l the primary link. The Hello that welcome answers, if any, had the requests up to lastSentID.
func (c *Client) acceptOwner(l *link, epoch int64, welcome protocol.Welcome, lastSentID uint64) {
	// A later Hello at the same node may already have displaced this connection, so it runs to its end.
	c.closeAttempts(func(other *attempt) bool {
		return other.url != l.node.URL || !other.sentHello() || other.generation < l.connection.generation
	})
	if c.welcome == nil {
		c.roster = roster.New(welcome.Sequence, welcome.Participants)
		c.roster.Room = welcome.RoomInfo
	}
	if c.welcome == nil && !c.isJoinCanceled() {
		c.reportModeratedJoin()
	}
	c.welcome, c.epoch, c.search, c.promotionDeadline = &welcome, epoch, nil, 0
	for _, other := range c.links {
		if other.activation == (protocol.Activation{Epoch: epoch}) {
			other.activation = protocol.Activation{} // It has arrived from this owner, on a transport that has left it.
		}
	}
	c.primary, l.activation = &attachment{lastSentID: lastSentID}, protocol.Activation{Epoch: epoch}
	l.connection.nextPingAt = min(l.connection.nextPingAt, c.uptime+protocol.PingInterval)
	c.messenger.recordCapabilities(c, welcome.Capabilities)
	c.emit(Attached{Generation: l.connection.generation, Epoch: epoch, Welcome: welcome})
	c.ownerLink = l
	c.setOwnerTransport(l.transport)
	c.nameStandby(welcome.Link)
}

// observeEpoch ends the attachment to an owner that is known to be stale. Its link stays, for media.
func (c *Client) observeEpoch(epoch int64) {
	if epoch > c.epoch {
		c.epoch, c.primary = epoch, nil
	}
}

// handleOwnerMessage handles what counts only on the primary link.
func (c *Client) handleOwnerMessage(message protocol.ServerMessage) {
	switch {
	case message.Events != nil && !c.isJoinCanceled(): // A canceled join may have no roster.
		c.applyEvents(message.Events)
	case message.Outcome != nil:
		c.handleOutcome(*message.Outcome)
	case message.Heartbeat != nil:
		c.messenger.recordCapabilities(c, message.Heartbeat.Capabilities)
		c.handleHeartbeat(*message.Heartbeat)
	case message.Lossy != nil:
		c.messenger.handleLossy(c, message.Lossy)
	case message.History != nil:
		c.messenger.handlePage(c, *message.History)
	case message.Error != nil && message.Error.IsFinal():
		c.handleFinalError(message.Error)
	case message.Error != nil:
		c.closeConnection(c.ownerLink)
	}
}

func (c *Client) applyEvents(events []protocol.Event) {
	for _, event := range events {
		if event.Sequence <= c.roster.Sequence {
			continue
		}
		var err error
		before := c.roster
		if !event.Type.IsKnown() && event.Sequence == before.Sequence+1 {
			c.roster.Sequence = event.Sequence
		} else if c.roster, err = before.Apply(event); err != nil {
			c.endSession(fmt.Errorf("node %s broke the protocol: %w", c.welcome.Node.Name, err))
			return
		}
		c.reportModeration(before, event)
		c.emit(Applied{Event: event})
	}
}

func (c *Client) handleHeartbeat(heartbeat protocol.Heartbeat) {
	// A node of the previous release is degraded whenever its store is late, which says nothing about the other nodes.
	// The first such heartbeat only makes a driver report the age of the media.
	// A node that also sends CannotCommit is degraded only while it forwards nothing, although its RTCP still arrives.
	hasMedia := c.uptime < c.mediaDeadline+mediaSilenceTimeout && !heartbeat.CannotCommit
	c.primary.isIsolated = c.primary.isDegraded && heartbeat.Degraded && heartbeat.SearchURL == "" && (c.primary.isIsolated || !hasMedia)
	c.primary.isDegraded, c.primary.searchURL = heartbeat.Degraded, heartbeat.SearchURL
	if len(heartbeat.FallbackURLs) > 0 {
		c.welcome.FallbackURLs = heartbeat.FallbackURLs
	}
	c.welcome.RecoveryURL = cmp.Or(heartbeat.RecoveryURL, c.welcome.RecoveryURL)
	if heartbeat.Link != nil {
		c.nameStandby(heartbeat.Link)
	}
}

// hasUsableOwner reports whether the client need not look for another owner.
func (c *Client) hasUsableOwner() bool {
	return c.isOwnerResponsive() && !c.primary.isIsolated && !c.isProbing()
}

// isOwnerResponsive reports whether the primary link works, even if the owner cannot commit. While media
// arrives, a short silence is only a TCP retransmission.
func (c *Client) isOwnerResponsive() bool {
	timeout := silenceTimeout
	if c.activeLink == c.ownerLink && c.isMediaFlowing() {
		timeout = reconnectingTimeout
	}
	return c.primary != nil && c.hasReceivedWithin(c.ownerLink, timeout)
}

func (c *Client) isMediaFlowing() bool {
	return c.uptime < c.mediaDeadline
}
