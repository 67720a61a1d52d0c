package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// refusalTimeouts has the codes that may come from a node of the wrong cluster, which has reused an address.
// Such a code ends the session only if it has been repeated for its timeout with no ordinary message between.
var refusalTimeouts = map[protocol.ErrorCode]time.Duration{
	// These two wait for the default resume window.
	protocol.CodeInvalidToken: 30 * time.Second,
	protocol.CodeOtherStore:   30 * time.Second,
	// The session's own cluster may only be down, so this exceeds any outage for which a user waits.
	protocol.CodeOtherCluster: time.Hour,
}

func isWrongClusterRefusal(message protocol.ServerMessage) bool {
	return message.Error != nil && refusalTimeouts[message.Error.Code] != 0
}

// handleRefusal handles the reply to refused whose code is in refusalTimeouts.
func (c *Client) handleRefusal(refused *attempt, err *protocol.Error) {
	if _, isRepeated := c.refusedSince[err.Code]; !isRepeated {
		c.refusedSince[err.Code] = c.uptime
	}
	hasTimedOut := c.uptime-c.refusedSince[err.Code] >= refusalTimeouts[err.Code]
	isTokenRefusal := err.Code == protocol.CodeInvalidToken
	if isTokenRefusal && c.search != nil {
		c.search.addTarget(refused.url).refusedToken = true
	}
	switch {
	case isTokenRefusal && (hasTimedOut || c.hasEveryTargetRefusedToken()):
		c.endSession(err)
	case hasTimedOut:
		c.endSession(protocol.Errorf(protocol.CodeStoreLost, "only nodes of another store reply"))
	default:
		c.failAttempt(refused, err)
	}
}

func (c *Client) hasEveryTargetRefusedToken() bool {
	return c.search != nil && !slices.ContainsFunc(c.search.targets, func(target *target) bool { return !target.refusedToken })
}
