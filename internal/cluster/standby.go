package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// standbyTimeout ends a standby that its owner no longer feeds, because the message that released it may be lost.
	standbyTimeout = 5 * feedRefreshInterval
	// minStandbyAge ignores the reports of silence that clients sent before they heard of the current owner.
	minStandbyAge = 1500 * time.Millisecond
	// yieldDelay lets a standby that was paused renew its permit, and its clients report a silent owner.
	yieldDelay = 1500 * time.Millisecond
)

// standbyRole is the state of a replica that an owner has named as its standby. It is zero for any other one.
type standbyRole struct {
	// number counts the namings of the replica's epoch, from 1.
	number uint64
	// isCandidate is FeedRoom.IsCandidate. Such a replica never activates.
	isCandidate bool
	// namedAt is the time of the first feed.
	namedAt time.Duration
	// receivedIndex is the last batch that the replica has been sent, at fedAt.
	receivedIndex uint64
	fedAt         time.Duration
	// linkLimits are the last ones that the replica has been sent.
	linkLimits replica.LinkLimits
	// claimReason is set by the activation.
	claimReason store.ClaimReason
	// yieldsAt is when an activated standby without a permit stops, or 0.
	yieldsAt time.Duration
}

func (s *standbyRole) canActivate() bool {
	return s.number != 0 && !s.isCandidate && s.claimReason == ""
}

// handleFeed answers at once, so a reply shows the installation of an earlier feed.
func (a *Agent) handleFeed(feed Feed) {
	reply := FeedReply{IsRefused: feed.Incarnation != a.self.Incarnation || !a.directory.isLoaded()}
	reply.CanClaim = a.IsReady() && a.uptime-a.degradedChangedAt >= lease.OutageTimeout
	for _, room := range feed.Rooms {
		if !reply.IsRefused {
			reply.Rooms = append(reply.Rooms, a.followRoom(feed.Owner, room))
		}
	}
	a.emit(SendFeedReply{Tag: feed.Tag, Reply: reply})
}

func (a *Agent) followRoom(owner store.Node, fed FeedRoom) (progress FeedProgress) {
	epoch := fed.Follow.Position.Epoch
	a.mergeOwnerships(store.Ownership{Room: fed.Room, Epoch: epoch, Owner: owner, Reason: fed.Reason, HomeRegion: fed.HomeRegion, Revision: epoch})
	local := a.replicas[fed.Room]
	isStandby := local != nil && local.epoch == epoch && local.number != 0
	switch {
	case a.directory.getOwner(fed.Room).Epoch != epoch:
	case fed.IsReversal && isStandby && fed.Number == local.number && local.claimReason != "":
		a.retireReplica(local, false)
	case fed.Number == 0:
		if isStandby && local.claimReason == "" {
			// The owner may name this node again while its clients still report their links as ready.
			a.retireReplica(local, true)
		}
	case isStandby && (fed.Number < local.number || fed.Follow.Position.Index < local.receivedIndex):
		// A later feed has overtaken this one.
	case local == nil && !a.permit.VerifyRoom(a.now, fed.Room):
	case fed.Follow.Snapshot != nil, isStandby && fed.Follow.Position.Index == local.receivedIndex+uint64(len(fed.Follow.Batches)):
		local = a.getReplica(fed.Room)
		if local.makeCurrent(epoch); !isStandby {
			local.namedAt = a.uptime
		}
		local.number, local.receivedIndex, local.fedAt, local.linkedURL = fed.Number, fed.Follow.Position.Index, a.uptime, owner.URL
		local.isCandidate, local.fedLoad = fed.IsCandidate, fed.Load
		a.removeLimitIfCurrent(local)
		if fed.Follow.Snapshot != nil || len(fed.Follow.Batches)+len(fed.Follow.SpeakerOrder)+len(fed.Follow.Quality) > 0 ||
			!maps.Equal(fed.Follow.LinkLimits, local.linkLimits) {
			local.linkLimits = fed.Follow.LinkLimits
			a.emit(SendToRoom{Room: fed.Room, Input: fed.Follow})
		}
	}
	if local = a.replicas[fed.Room]; local != nil {
		progress = FeedProgress{HasReplica: true, IsActivated: local.claimReason != "", Installed: local.report.Position, ReceivedIndex: local.receivedIndex}
	}
	return progress
}

// expireStandbys retires the standbys that have not been fed for standbyTimeout, except those that have activated.
func (a *Agent) expireStandbys() {
	for _, name := range slices.Sorted(maps.Keys(a.replicas)) {
		if local := a.replicas[name]; local.number != 0 && local.claimReason == "" && a.uptime-local.fedAt >= standbyTimeout {
			a.retireReplica(local, local.hasForwarded)
		}
	}
}

// activateStandbys activates the standbys of the node incarnation, which has crashed or has been silent for silence.
func (a *Agent) activateStandbys(incarnation string, reason store.ClaimReason, silence time.Duration) {
	var standbys []*localReplica
	for _, name := range slices.Sorted(maps.Keys(a.replicas)) {
		local, entry := a.replicas[name], a.directory.getOwner(name)
		if entry.Owner.Incarnation == incarnation && (reason == store.ClaimCrash || !a.maySplitRoom(local) && silence >= a.takeovers.getSilenceTimeout(entry)) {
			standbys = append(standbys, local)
		}
	}
	a.activateTogether(standbys, reason)
}

// maySplitRoom reports whether an activation for an owner that still runs would cut off a client with one link, because
// no claim can follow without the store. activateIfSilenceIsConfirmed applies if the owner's silence lasts.
func (a *Agent) maySplitRoom(local *localReplica) bool {
	return a.degraded && local.report.HasSingleLinkClient
}

// activateStandby makes the publishers send here, which needs neither the store nor SDP. The claim follows.
// A wrong activation costs a move between two negotiated links, and nothing else.
func (a *Agent) activateStandby(local *localReplica, reason store.ClaimReason) {
	a.activateTogether([]*localReplica{local}, reason)
}

// activateTogether is activateStandby for standbys that share the node's spare capacity.
func (a *Agent) activateTogether(standbys []*localReplica, reason store.ClaimReason) {
	lacksCapacity := !a.load.canResendOutages(standbys)
	for _, local := range standbys {
		if local.canActivate() {
			local.claimReason, local.hasForwarded, a.pendingReplicas[local.id.Room] = reason, true, local
			a.emit(SendToRoom{Room: local.id.Room, Input: replica.Activate{
				Activation: protocol.Activation{Epoch: local.epoch, Number: local.number}, MayYield: !a.mayMoveTransports(), LacksCapacity: lacksCapacity,
			}})
		}
	}
}

// activateIfSilenceIsConfirmed activates the standby of an owner that has not answered probes, if a client or the other
// nodes do not hear it either.
func (a *Agent) activateIfSilenceIsConfirmed(entry ownerEntry) {
	local, node := a.replicas[entry.Room], a.directory.nodes[entry.Owner.Incarnation]
	if local != nil && (local.report.SilentCount > 0 || node != nil && node.isSuspected) {
		a.activateStandby(local, store.ClaimSuspected)
	}
}

// advanceTakeover treats the waiting clients of a replica like held Hellos, and repeats the claim of an activated one.
func (a *Agent) advanceTakeover(local *localReplica) {
	name, entry := local.id.Room, a.directory.getOwner(local.id.Room)
	if local.number == 0 {
		return
	}
	if a.shouldYieldToOwner(local) {
		a.retireReplica(local, false)
		return
	}
	var claim *store.Claim
	for _, hash := range local.report.Waiting {
		claim = a.takeovers.decideTakeover(entry, waitingClient{secretHash: hash, arrivedAt: local.waitingSince})
	}
	if local.report.IsOwnerSilent && local.report.Position.Epoch == local.epoch && a.uptime-local.namedAt >= minStandbyAge &&
		local.canActivate() && !a.takeovers.mayBeStalled(entry) && a.takeovers.shouldReplaceSilentOwner(entry, local.ownerSilentSince) {
		a.activateStandby(local, store.ClaimUnreachable)
	}
	if local.claimReason != "" {
		claim = a.buildClaim(RoomID{Name: name, Epoch: local.epoch}, local.claimReason, nil)
	}
	if claim != nil {
		a.router.requestClaim(claim)
	}
}

// shouldYieldToOwner reports whether an activated standby may not forward, while all of its clients hear the owner.
// They return there once it has stopped.
func (a *Agent) shouldYieldToOwner(local *localReplica) bool {
	if local.claimReason == "" || a.permit.IsValid(a.now) || len(local.report.Waiting) == 0 || local.report.SilentCount > 0 {
		local.yieldsAt = 0
		return false
	}
	if local.yieldsAt == 0 {
		local.yieldsAt = a.uptime + yieldDelay
	}
	return a.uptime >= local.yieldsAt
}
