package clientstate

import (
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wovenleaf/rsfu/protocol"
)

// leaveTimeout is how long the client tries to deliver a leave. It equals the default resume window,
// after which the cluster removes an absent session by itself.
const leaveTimeout = 30 * time.Second

// leavingLinkTimeout is the silence after which a leaving client closes a link. The checks on its transport
// would otherwise keep the session present. An owner closes its end after the same silence.
const leavingLinkTimeout = 3 * time.Second

// leave is the state of a client whose application has submitted protocol.ActionLeave.
type leave struct {
	deadline time.Duration
	// cancelsJoin is set if the leave preceded the first Welcome. The client then sends no further join,
	// which could replace a later session of its identity. It resumes instead, which cannot create a
	// session, to remove the one that an earlier join may have created.
	cancelsJoin bool
}

func (c *Client) startLeave() {
	if c.leave != nil {
		return
	}
	c.leave = &leave{deadline: c.uptime + leaveTimeout, cancelsJoin: c.welcome == nil}
	if c.leave.cancelsJoin {
		c.closeAttempts(func(attempt *attempt) bool { return !attempt.sentHello() })
	}
}

func (c *Client) isJoinCanceled() bool {
	return c.leave != nil && c.leave.cancelsJoin
}

// isCanceledJoinPending reports whether a node has yet to answer a Hello of a canceled join. A resume must
// wait for that answer, because it could overtake the join and find no session to remove.
func (c *Client) isCanceledJoinPending() bool {
	return c.isJoinCanceled() && slices.ContainsFunc(c.attempts, func(attempt *attempt) bool { return attempt.isJoin })
}

// advanceLeave ends a client that has no session to remove, or no time left to remove it.
func (c *Client) advanceLeave() {
	c.closeSilentLinksIfLeaving()
	if c.isJoinCanceled() && (!c.hasSentJoin || c.getRoomName() == "" && !c.isCanceledJoinPending()) {
		c.endSession(&protocol.Error{Code: protocol.CodeSessionLeft})
	} else if c.leave != nil && c.uptime >= c.leave.deadline {
		c.endSession(protocol.Errorf(protocol.CodeLeaveTimeout, "no node confirmed the leave within %.0f s", leaveTimeout.Seconds()))
	}
}

func (c *Client) closeSilentLinksIfLeaving() {
	if c.leave == nil || c.uptime < c.leave.deadline-leaveTimeout+leavingLinkTimeout {
		return
	}
	for _, l := range slices.Clone(c.links) {
		if !c.hasReceivedWithin(l, leavingLinkTimeout) {
			c.closeLink(l)
		}
	}
}

// handleFinalError ends the session. A canceled join that created no session has reached its goal.
func (c *Client) handleFinalError(err *protocol.Error) {
	if c.isJoinCanceled() && err.Code == protocol.CodeSessionNotFound {
		err = &protocol.Error{Code: protocol.CodeSessionLeft}
	}
	c.endSession(err)
}

// getRoomName returns the room of the Welcome, or before it the token's unverified claim. It returns ""
// for a malformed token, with which no join can have succeeded.
func (c *Client) getRoomName() string {
	if c.welcome != nil {
		return c.welcome.Room
	}
	segments := strings.Split(c.config.Join.Token, ".")
	if len(segments) < 2 {
		return ""
	}
	var claims struct {
		Room string `json:"room"`
	}
	payload, err := base64.RawURLEncoding.DecodeString(segments[1])
	if err != nil || json.Unmarshal(payload, &claims) != nil {
		return ""
	}
	return claims.Room
}
