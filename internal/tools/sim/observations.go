package sim

import (
	"context"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// minOnlineTime is how long a client's network must work for it to count as having been back.
	minOnlineTime = 3 * time.Second
	// maxLeaveTime is how long a client may take to deliver its leave while a node that it reaches can commit it.
	maxLeaveTime         = 5 * time.Second
	reachabilityInterval = 100 * time.Millisecond
)

// observations are what the oracle knows about one client.
type observations struct {
	joined    bool
	endReason protocol.ErrorCode
	requests  map[uint64]*observedRequest

	presenceEventCount int
	attachedEpoch      int64
	appliedSequence    uint64
	collisionTimer
	messageUser

	awayFor, onlineFor, longestAbsence time.Duration
	// leaveDeliverableFor is how long canReachCommittingNode has held since the leave, without interruption.
	leaveDeliverableFor, longestLeaveDeliverable time.Duration
}

type observedRequest struct {
	protocol.Request
	// appliedAtRequest is the last event that the client had applied at requestedAt.
	appliedAtRequest uint64
	requestedAt      time.Duration
	sent             bool
	epochAtFirstSend int64
	// sequence is its event in the log, or 0.
	sequence            uint64
	rejected, completed bool
}

// observeReachability measures how long the client is away. The cluster's own downtime does not count.
func (c *client) observeReachability() {
	sim := c.simulation
	anyRunning := slices.ContainsFunc(sim.hosts, (*host).isRunning)
	reachesCluster := slices.ContainsFunc(sim.hosts, func(h *host) bool {
		return h.isRunning() && c.canReach(h) && h.storePartitions == 0 && h.node.hasDirectory
	})
	blocked := slices.ContainsFunc(sim.hosts, func(h *host) bool { return !c.canReach(h) })
	if c.pauses > 0 && !c.hasMediaAtOwner() {
		reachesCluster, blocked = false, true
	}
	switch {
	case reachesCluster && !c.dead:
		if c.onlineFor += reachabilityInterval; c.onlineFor >= minOnlineTime {
			c.awayFor = 0
		}
	case anyRunning && (blocked || c.dead):
		if c.awayFor > 0 {
			c.awayFor += c.onlineFor
		}
		c.awayFor, c.onlineFor = c.awayFor+reachabilityInterval, 0
		c.longestAbsence = max(c.longestAbsence, c.awayFor)
	}
	if c.leaveDeliverableFor += reachabilityInterval; !c.leaving || !c.canReachCommittingNode() {
		c.leaveDeliverableFor = 0
	}
	c.longestLeaveDeliverable = max(c.longestLeaveDeliverable, c.leaveDeliverableFor)
	c.advanceCollisionTimer()
	if c.endReason == "" || !c.dead {
		sim.schedule(reachabilityInterval, c.observeReachability)
	}
}

// canReachCommittingNode reports whether the client reaches its room's owner and that has the store or, if there is no
// such owner, a node that can claim the room.
func (c *client) canReachCommittingNode() bool {
	sim := c.simulation
	canCommit := func(h *host) bool {
		return h.isRunning() && !sim.store.isUnreachable(h.node) && sim.store.flakyFaults+h.storeReplyLosses == 0
	}
	if c.dead || c.pauses > 0 {
		return false
	}
	if ownership, _ := sim.store.GetOwnership(context.Background(), c.claims.Room); ownership.Epoch != 0 {
		if owner := sim.findHost(ownership.Owner.URL); owner.node.self == ownership.Owner && canCommit(owner) {
			return c.canSignal(owner)
		}
	}
	return slices.ContainsFunc(sim.hosts, func(h *host) bool {
		// A node needs its watch to start, and to read the other nodes' records.
		return canCommit(h) && c.canSignal(h) && h.watchStalls == 0 && !h.node.agent.Status().Draining
	})
}

func (o *oracle) checkClientEffect(c *client, effect clientstate.Effect) {
	history := o.getRoom(c.claims.Room)
	c.checkCollision(effect)
	if o.simulation.messages != nil {
		o.simulation.messages.checkClientEffect(c, effect)
	}
	switch effect := effect.(type) {
	case clientstate.Attached:
		if effect.Epoch < c.attachedEpoch || effect.Welcome.SessionID != c.secretHash.DeriveSessionID() {
			failf("%s, last at epoch %d, accepted %+v", c, c.attachedEpoch, effect)
		}
		if c.attachedEpoch == 0 {
			c.appliedSequence = effect.Welcome.Sequence
		} else {
			o.simulation.counts["resume"]++
		}
		c.attachedEpoch, history.seenEpoch = effect.Epoch, max(history.seenEpoch, effect.Epoch)
	case clientstate.Applied:
		if c.appliedSequence++; effect.Event.Sequence != c.appliedSequence {
			failf("%s applied event %d, expected %d", c, effect.Event.Sequence, c.appliedSequence)
		}
	case clientstate.Requested:
		c.requests[effect.Request.ID] = &observedRequest{Request: effect.Request, requestedAt: o.simulation.now, appliedAtRequest: c.appliedSequence}
	case clientstate.Send:
		o.recordSend(c, effect.Message)
	case clientstate.Completed:
		request := c.requests[effect.Outcome.RequestID]
		if request.completed {
			failf("request %d of %s completed twice", effect.Outcome.RequestID, c)
		}
		request.completed = true
		if err := effect.Outcome.Error; err != nil {
			o.simulation.counts["rejected: "+string(err.Code)]++
			if request.Track != nil && err.Code == protocol.CodePermissionDenied {
				c.forgetDeniedTrack(request.Track.ID, err.Message)
			} else if request.Track != nil && err.Code == protocol.CodeRateLimited {
				o.checkRateLimited(c, request.ID)
				c.forgetTrack(request.Track.ID)
			}
		}
	case clientstate.TrackRejected:
		c.forgetDeniedTrack(effect.TrackID, effect.Reason)
	}
}

func (o *oracle) recordSend(c *client, message protocol.ClientMessage) {
	var requests []protocol.Request
	if message.Request != nil {
		requests = append(requests, *message.Request)
	} else if message.Hello != nil && message.Hello.Resume != nil {
		requests = message.Hello.Resume.Requests
	}
	for _, request := range requests {
		if observed := c.requests[request.ID]; !observed.sent {
			observed.sent, observed.epochAtFirstSend = true, o.getRoom(c.claims.Room).seenEpoch
		}
	}
}

// checkEndReason runs when a client is told that its session is over.
func (o *oracle) checkEndReason(c *client, reason *protocol.Error) {
	switch {
	case reason.Code == c.endReason:
	case reason.Code == protocol.CodeSessionNotFound && c.endReason != "":
	case reason.Code == protocol.CodeSessionLeft && c.leaving && c.attachedEpoch == 0 && (!c.joined || c.endReason != ""):
	case reason.Code == protocol.CodeLeaveTimeout && c.leaving:
		o.simulation.counts["leave timed out"]++
		if c.longestLeaveDeliverable >= maxLeaveTime {
			failf("leave of %s timed out, although it reached a node that could commit it for %s", c, c.longestLeaveDeliverable)
		}
	case reason.Code == protocol.CodeTokenExpired && !c.joined:
	case (reason.Code == protocol.CodeRoomEmpty || reason.Code == protocol.CodeRecorderPresent) && c.claims.Kind.IsHidden() && !c.joined:
		o.simulation.counts["refused: "+string(reason.Code)]++
	case reason.Code == protocol.CodeTokenRevoked && o.simulation.wasModerated(c.claims.Room, c.claims.Identity, room.ModerationRemove):
	case reason.Code == protocol.CodeBanned && o.simulation.wasModerated(c.claims.Room, c.claims.Identity, room.ModerationBan):
	default:
		failf("%s was ended with %v, but the log has %q", c, reason, c.endReason)
	}
}
