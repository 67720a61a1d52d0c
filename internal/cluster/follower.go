package cluster

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// minReversalInterval limits the claims that the reports of a room's clients can cause.
const minReversalInterval = 3 * time.Second

// unverifiedReversalInterval limits those of them that no follower has confirmed, because a report may be false.
const unverifiedReversalInterval = time.Minute

// RoomCommitted is the Input that carries a replica.Effects.Committed.
type RoomCommitted struct {
	Room      string
	Committed replica.Committed
}

// ReverseActivation is the Input that carries a replica.Effects.NeedsReclaim.
type ReverseActivation struct{ Room string }

// follower is an owner's record of another node's replica under its epoch.
type follower struct {
	room   *runningRoom
	target *feedTarget
	// number is FeedRoom.Number. It is 0 from the release until the replica has stopped.
	number uint64
	// sentIndex is the position of the last feed, or 0 if the next one needs a snapshot. unsent follow it.
	sentIndex       uint64
	unsent          [][]byte
	unsentByteCount int
	// sentQuality is the last replica.Follow.Quality.
	sentQuality []byte
	// wasSent tells that the node may have a replica, and isFollowing that it has confirmed one.
	wasSent, isFollowing bool
	// mayLink tells that the pace of new links allows the clients to link to the node.
	mayLink                    bool
	isActivated, needsReversal bool
	installedIndex             uint64
	polledAt                   time.Duration
	// firstSequence is the last event of the first feed. The replica has no earlier state of this epoch.
	firstSequence uint64
	// sentOrder is the last replica.Follow.SpeakerOrder.
	sentOrder []string
}

func (f *follower) markDue() {
	f.target.due[f.room.id.Name] = f
}

// takeFeed returns what the follower has not been sent.
func (f *follower) takeFeed() FeedRoom {
	committed := f.room.committed
	follow := replica.Follow{Position: committed.Position, Instance: committed.State.Instance, LinkLimits: f.room.linkLimits}
	switch {
	case f.number == 0:
	case f.sentIndex != 0 && f.sentIndex+uint64(len(f.unsent)) == committed.Position.Index:
		follow.Batches = f.unsent
	default:
		follow.Snapshot = committed.State.EncodeSnapshot()
	}
	// A periodic refresh repeats the order, which a late feed or the standby's own activation may have replaced.
	if follow.Batches == nil || !slices.Equal(f.sentOrder, f.room.speakerOrder) {
		follow.SpeakerOrder, f.sentOrder = f.room.speakerOrder, f.room.speakerOrder
	}
	if follow.Snapshot != nil || !bytes.Equal(f.sentQuality, f.room.quality) {
		follow.Quality, f.sentQuality = f.room.quality, f.room.quality
	}
	if !f.wasSent {
		f.firstSequence = committed.State.Sequence
	}
	f.sentIndex, f.unsent, f.unsentByteCount, f.wasSent = committed.Position.Index, nil, 0, true
	fed := FeedRoom{Room: f.room.id.Name, Reason: f.room.reason, HomeRegion: f.room.homeRegion, Number: f.number, Follow: follow, Load: f.room.load, IsReversal: f.needsReversal}
	f.needsReversal = false
	return fed
}

func (input RoomCommitted) applyTo(a *Agent) {
	running := a.findRunning(RoomID{Name: input.Room, Epoch: input.Committed.Position.Epoch})
	if running == nil {
		return
	}
	running.committed = input.Committed
	for _, f := range running.followers {
		if f.number == 0 {
			continue
		}
		// A gap makes the next feed a snapshot.
		if batch := input.Committed.Batch; batch != nil && f.sentIndex != 0 && f.unsentByteCount < maxFeedBytes {
			f.unsent, f.unsentByteCount = append(f.unsent, batch), f.unsentByteCount+len(batch)
		}
		f.markDue()
	}
}

func (r *runningRoom) setLinkLimits(limits replica.LinkLimits) {
	if r.standby != nil && !maps.Equal(limits, r.linkLimits) {
		r.standby.markDue()
	}
	r.linkLimits = limits
}

func (r *runningRoom) setSpeakerOrder(order []string) {
	if r.standby != nil && !slices.Equal(order, r.speakerOrder) {
		r.standby.markDue()
	}
	r.speakerOrder = order
}

// updateStandby feeds the target of the room's handover, or else the node that placement has chosen.
func (a *Agent) updateStandby(running *runningRoom) {
	standby := running.handoverTarget
	if chosen := a.peersByURL[running.standbyURL]; chosen != nil && standby == nil {
		standby = &chosen.Node
	}
	a.assignFollower(running, standby)
	// A handover waits for the links, and has its own pace.
	for _, f := range running.followers {
		f.mayLink = f.mayLink || running.handoverTarget != nil
	}
	if url := running.standby.getLinkURL(); url != "" {
		a.replicas[running.id.Name].linkedURL = url
	}
}

// assignFollower makes the node expected the standby of running, or none if that is nil.
func (a *Agent) assignFollower(running *runningRoom, expected *store.Node) {
	if previous := running.standby; previous != nil && (expected == nil || previous.target.node != *expected) {
		a.releaseFollower(previous)
	}
	if running.standby != nil || expected == nil {
		return
	}
	target := a.getFeedTarget(*expected)
	named := cmp.Or(target.followers[running.id.Name], &follower{room: running, target: target})
	if target.followers[running.id.Name] == nil {
		target.followers[running.id.Name], running.followers = named, append(running.followers, named)
	}
	running.standbyCount++
	running.standby, named.number, named.sentIndex, named.isFollowing = named, running.standbyCount, 0, false
	named.mayLink = expected.URL == a.replicas[running.id.Name].linkedURL
	named.markDue()
}

func (f *follower) clearRole() {
	if f.room.standby == f {
		f.room.standby = nil
	}
}

// getLinkURL returns the node of f, which may be nil, once clients may link to it. Otherwise it returns "".
func (f *follower) getLinkURL() string {
	if f == nil || !f.isFollowing || !f.mayLink {
		return ""
	}
	return f.target.node.URL
}

func (a *Agent) recordProgress(f *follower, progress FeedProgress) {
	f.isActivated = progress.IsActivated
	if f.installedIndex = 0; progress.Installed.Epoch == f.room.id.Epoch {
		f.installedIndex = progress.Installed.Index
	}
	switch isFollowing := progress.ReceivedIndex == f.sentIndex && f.sentIndex != 0; {
	case f.number == 0:
		if !progress.HasReplica {
			a.removeFollower(f)
		}
	case isFollowing != f.isFollowing:
		if f.isFollowing = isFollowing; !isFollowing {
			f.sentIndex = 0
			f.markDue()
		} else if f.isAwaitingLinks() {
			a.links.queue = append(a.links.queue, f)
		}
		a.sendStatus(f.room)
	case !isFollowing:
		f.sentIndex = 0
	}
}

// loseFollower follows a failed call, which may still arrive, so this epoch can never be sure of that node's replica.
func (a *Agent) loseFollower(f *follower) {
	if f.wasSent {
		f.room.hasLostFollower = true
		a.releaseFollower(f)
		a.sendStatus(f.room)
	}
}

func (a *Agent) releaseFollower(f *follower) {
	f.number = 0
	f.clearRole()
	if f.markDue(); !f.wasSent {
		a.removeFollower(f)
	}
}

func (a *Agent) removeFollower(f *follower) {
	delete(f.target.followers, f.room.id.Name)
	delete(f.target.due, f.room.id.Name)
	f.room.followers = slices.DeleteFunc(f.room.followers, func(other *follower) bool { return other == f })
	f.clearRole()
}

// pollFollowers asks the followers that may not enforce request, and returns their nodes' names.
func (a *Agent) pollFollowers(running *runningRoom, request ConfirmRoom) (names []string) {
	for _, f := range running.followers {
		if !f.wasSent || f.installedIndex >= request.Index || f.firstSequence >= request.Sequence {
			continue
		}
		names = append(names, f.target.node.Name)
		if a.uptime-f.polledAt >= feedPollInterval {
			f.polledAt = a.uptime
			f.markDue()
		}
	}
	return names
}

func (input ReverseActivation) applyTo(a *Agent) {
	running, local := a.running[input.Room], a.replicas[input.Room]
	if running == nil || a.uptime < local.reclaimableAt {
		return
	}
	if a.uptime < local.trustsReportsAt && !running.mayHaveActivatedFollower() {
		// The room repeats this input, so the replies decide the next one.
		for _, f := range running.followers {
			f.markDue()
		}
		return
	}
	local.reclaimableAt, local.trustsReportsAt = a.uptime+minReversalInterval, a.uptime+unverifiedReversalInterval
	if !a.degraded {
		a.reclaimRoom(running)
	} else if running.standby != nil && a.permit.IsValid(a.now) {
		running.standby.needsReversal = true
		running.standby.markDue()
	}
}

func (r *runningRoom) mayHaveActivatedFollower() bool {
	return r.hasLostFollower || slices.ContainsFunc(r.followers, func(f *follower) bool { return f.isActivated })
}

// reclaimRoom starts a new epoch on this node, which retires every replica that it does not feed.
func (a *Agent) reclaimRoom(running *runningRoom) {
	a.router.requestClaim(a.buildClaim(running.id, store.ClaimReclaim, nil))
}
