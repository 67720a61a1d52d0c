package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// An owner sends each committed batch to the room's standby, without waiting for it. One call is in flight per
// node, and carries all the rooms that have something to send.
const (
	// feedRefreshInterval repeats every room's feed, which restores a standby that has failed.
	feedRefreshInterval = 2 * time.Second
	// feedPollInterval separates the calls that only ask for a replica's progress.
	feedPollInterval = 5 * time.Millisecond
	// feedRetryInterval separates the empty feeds to a node that has not answered.
	feedRetryInterval = 500 * time.Millisecond
	// feedFailureTimeout is how long the feeds to a node that sends heartbeats may fail before its standbys are replaced,
	// which costs each of their clients a handshake. It is well below standbyTimeout.
	feedFailureTimeout = 3 * time.Second
	// maxFeedBytes leaves further rooms to the next call.
	maxFeedBytes = 512 << 10
)

// Feed is the Input with which an owner updates its standbys on this node. It gets one SendFeedReply.
type Feed struct {
	// Incarnation is the expected receiver.
	Incarnation string     `json:"incarnation"`
	Owner       store.Node `json:"owner"`
	Rooms       []FeedRoom `json:"rooms"`
	// Tag belongs to the receiver's driver.
	Tag any `json:"-"`
}

// FeedRoom is one room's part of a Feed.
type FeedRoom struct {
	Room   string            `json:"room"`
	Reason store.ClaimReason `json:"reason"`
	// Number counts the standbys that the owner has named under its epoch. 0 releases the receiver.
	Number uint64         `json:"number"`
	Follow replica.Follow `json:"follow"`
	// HomeRegion is that of the owner record.
	HomeRegion string `json:"home_region,omitzero"`
	// Load is the room's. A node of 0.3.0 sends none.
	Load int64 `json:"load,omitzero"`
	// IsReversal stops the standby of Number if it has activated. An owner without the store cannot start a new epoch instead.
	IsReversal bool `json:"reversal,omitzero"`
	// IsCandidate is set only by the previous release. It tells that another node takes the room if the owner fails.
	IsCandidate bool `json:"candidate,omitzero"`
}

// FeedReply answers a Feed.
type FeedReply struct {
	// IsRefused tells that the node is another incarnation, or is starting. Otherwise Rooms is parallel to Feed.Rooms.
	IsRefused bool           `json:"refused"`
	Rooms     []FeedProgress `json:"rooms"`
	// CanClaim tells that the node is ready, and has had the store for lease.OutageTimeout.
	CanClaim bool `json:"can_claim"`
	// AcceptsMirrors advertises the peer call that mirrors transports. The drivers set and read it.
	AcceptsMirrors bool `json:"accepts_mirrors,omitzero"`
}

// FeedProgress describes a node's replica of one room.
type FeedProgress struct {
	HasReplica  bool `json:"has_replica"`
	IsActivated bool `json:"activated,omitzero"`
	// ReceivedIndex is the batch after which the next feed may continue, or 0.
	ReceivedIndex uint64 `json:"received_index"`
	// Installed is the position of the replica's forwarding table.
	Installed replica.Position `json:"installed"`
}

// SendFeed is the Effect that calls a peer. It needs a FeedResult within ProbeTimeout.
type SendFeed struct {
	Target store.Node
	Feed   Feed
}

// FeedResult is the Input that answers SendFeed. Reply counts only if Outcome is ProbeAlive.
type FeedResult struct {
	Incarnation string
	Outcome     ProbeOutcome
	Reply       FeedReply
}

// SendFeedReply is the Effect that answers the Feed that had Tag.
type SendFeedReply struct {
	Tag   any
	Reply FeedReply
}

func (input Feed) applyTo(a *Agent) { a.handleFeed(input) }
func (SendFeed) isEffect()          {}
func (SendFeedReply) isEffect()     {}

// feedTarget is a node that this one feeds.
type feedTarget struct {
	node store.Node
	call poll
	// isReachable tells that the last call succeeded. Until then the feeds are empty. hasFailed tells that it failed.
	isReachable, hasFailed bool
	// canClaim is FeedReply.CanClaim of the last call. isPollDue requests a call even if no room is due.
	canClaim, isPollDue bool
	// failingSince is the first result of the calls that have timed out since the last success, or 0.
	failingSince time.Duration
	// delaysConfirmation tells that a moderation has waited for the node since the last success.
	delaysConfirmation bool
	// sentAt is the start of the last call.
	sentAt, refreshAt time.Duration
	// followers and due are indexed by room. inFlight is parallel to the rooms of the call.
	followers, due map[string]*follower
	inFlight       []*follower
}

func (a *Agent) getFeedTarget(node store.Node) *feedTarget {
	if a.feedTargets[node.Incarnation] == nil {
		a.feedTargets[node.Incarnation] = &feedTarget{node: node, followers: map[string]*follower{}, due: map[string]*follower{}}
	}
	return a.feedTargets[node.Incarnation]
}

// acceptsFeeds reports whether node is not known to fail them.
func (a *Agent) acceptsFeeds(node *nodeEntry) bool {
	target := a.feedTargets[node.Incarnation]
	return target == nil || !target.hasFailed
}

func (a *Agent) sendFeeds() {
	for _, incarnation := range slices.Sorted(maps.Keys(a.feedTargets)) {
		target := a.feedTargets[incarnation]
		if a.uptime >= target.refreshAt {
			target.refreshAt = a.uptime + feedRefreshInterval
			maps.Copy(target.due, target.followers)
		}
		switch {
		case !target.call.inFlight && a.directory.nodes[incarnation] == nil && (target.hasFailed || len(target.followers) == 0):
			for _, lost := range target.followers {
				a.removeFollower(lost)
			}
			delete(a.feedTargets, incarnation)
		case !target.isReachable && target.call.tryStart(a.uptime, feedRetryInterval),
			target.isReachable && (len(target.due) > 0 || target.isPollDue) && target.call.tryStart(a.uptime, 0):
			a.sendFeed(target)
		}
	}
}

func (a *Agent) sendFeed(target *feedTarget) {
	feed, byteCount := Feed{Incarnation: target.node.Incarnation, Owner: a.self}, 0
	target.isPollDue, target.sentAt = false, a.uptime
	for _, name := range slices.Sorted(maps.Keys(target.due)) {
		if !target.isReachable || byteCount >= maxFeedBytes {
			break
		}
		due := target.due[name]
		delete(target.due, name)
		if due.room.committed.Position.Index > 0 {
			byteCount += due.unsentByteCount
			room := due.takeFeed()
			feed.Rooms, target.inFlight, byteCount = append(feed.Rooms, room), append(target.inFlight, due), byteCount+len(room.Follow.Snapshot)
		}
	}
	a.emit(SendFeed{Target: target.node, Feed: feed})
}

// tryRepeatFeed takes a call that has timed out, and reports whether the target keeps its standbys.
func (t *feedTarget) tryRepeatFeed(now time.Duration) bool {
	t.failingSince = cmp.Or(t.failingSince, now)
	if !t.isReachable || t.delaysConfirmation || now-t.failingSince >= feedFailureTimeout {
		return false
	}
	for _, f := range t.inFlight {
		if t.followers[f.room.id.Name] == f {
			// The call may still arrive, even after the follower has been released.
			f.room.hasLostFollower, f.sentIndex = true, 0
			f.markDue()
		}
	}
	t.inFlight, t.isPollDue, t.call = nil, true, poll{nextAt: now + probeInterval}
	return true
}

func (input FeedResult) applyTo(a *Agent) {
	target := a.feedTargets[input.Incarnation]
	if node := a.directory.nodes[input.Incarnation]; input.Outcome == ProbeSilent && node != nil && node.isHeard && target.tryRepeatFeed(a.uptime) {
		return
	}
	target.failingSince, target.delaysConfirmation = 0, false
	sent, hadFailed := target.inFlight, target.hasFailed
	target.inFlight, target.hasFailed = nil, input.Outcome != ProbeAlive || input.Reply.IsRefused || len(input.Reply.Rooms) != len(sent)
	target.isReachable, target.canClaim = !target.hasFailed, !target.hasFailed && input.Reply.CanClaim
	target.call.finish()
	if target.hasFailed != hadFailed {
		a.handleNodesChange()
	}
	if target.hasFailed {
		for _, name := range slices.Sorted(maps.Keys(target.followers)) {
			a.loseFollower(target.followers[name])
		}
		return
	}
	target.call.nextAt = 0
	a.links.recordFeedDuration(a.getFeedDelay(target))
	for index, follower := range sent {
		if target.followers[follower.room.id.Name] == follower {
			a.recordProgress(follower, input.Reply.Rooms[index])
		}
	}
	if target.canClaim {
		a.mover.handOverIfDegraded(target)
	}
}
