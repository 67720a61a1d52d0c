package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/command"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// runningRoom is a room whose record, as far as this node knows, carries the epoch that it runs.
type runningRoom struct {
	id         RoomID
	reason     store.ClaimReason
	homeRegion string
	startedAt  time.Duration
	size       replica.Size
	// relayedSince is when size.RelayURL was last empty.
	relayedSince time.Duration
	// load is an estimate from size until isMeasured is set.
	load       int64
	isMeasured bool
	// standbyURL is empty while no other node can take rooms.
	standbyURL string
	// recoveryURL is empty while there is no other region.
	recoveryURL string
	status      replica.Status
	// claimDeadline is when the last request to claim the room counts as failed, or 0.
	claimDeadline time.Duration
	// pinned tells that a join's token has pinned the room to this node.
	pinned       bool
	confirmation confirmation

	moderations  command.Moderations
	moveCommands command.History
	// refusedMoveIDs has the MoveRoom.ReceiptID of the last maxRefusedMoves that got ErrNoTarget.
	refusedMoveIDs []string
	// isClaimRequested tells that a Handover of this epoch has been sent, and may still arrive.
	isClaimRequested bool

	committed    replica.Committed
	linkLimits   replica.LinkLimits
	speakerOrder []string
	// quality is the last replica.Report.Quality. It waits for the next feed.
	quality []byte
	// handoverTarget, if set, is fed instead of the node at standbyURL.
	handoverTarget *store.Node
	// standby, which may be nil, is among followers. standbyCount counts the namings.
	standby      *follower
	followers    []*follower
	standbyCount uint64
	// hasLostFollower tells that a feed of this epoch had an unknown outcome.
	hasLostFollower bool
}

// RoomClaimed is the Effect that reports a claim of this node, for logs and metrics.
type RoomClaimed struct {
	Room   RoomID
	Reason store.ClaimReason
}

func (RoomClaimed) isEffect() {}

func (a *Agent) startRoom(name string, claim store.ClaimResult, previous ownerEntry) {
	running := &runningRoom{
		id: RoomID{Name: name, Epoch: claim.Ownership.Epoch}, reason: claim.Ownership.Reason, startedAt: a.uptime, confirmation: newConfirmation(),
		homeRegion: claim.Ownership.HomeRegion, recoveryURL: placement.SelectRecoveryURL(name, a.regions.recoveryTargets),
	}
	a.emit(RoomClaimed{Room: running.id, Reason: running.reason})
	// The watch may have delivered a later claim before the reply to this one arrived.
	if a.directory.getOwner(name).Epoch != running.id.Epoch {
		return
	}
	// The previous owner tells its clients as soon as it knows, and may lack the store.
	if previous.Epoch != 0 && previous.Owner != a.self && running.reason != store.ClaimCrash {
		a.voter.announceClaim(previous.Owner, name)
	}
	local := a.getReplica(name)
	local.makeCurrent(running.id.Epoch)
	if previous.Epoch != 0 && previous.Owner != a.self {
		local.arrival = planner.Arrival{Reason: running.reason, PreviousURL: previous.Owner.URL, At: a.uptime}
	}
	if running.isMeasured = local.fedLoad > 0 && a.load.isMeasured(); running.isMeasured {
		a.load.setRoomLoad(running, local.fedLoad)
	}
	local.hasForwarded, local.standbyRole, a.running[name] = true, standbyRole{}, running
	a.emit(SendToRoom{Room: name, Input: replica.Promote{
		Epoch: running.id.Epoch, Log: claim.Log, PreviousEpoch: previous.Epoch, IsOpened: running.reason == store.ClaimCreate,
	}})
	// A node to which the clients already have links is the cheapest standby.
	if running.reason != store.ClaimCrash && running.reason != store.ClaimLapse && running.reason != store.ClaimIsolated {
		a.standbys.setStandby(running, local.linkedURL)
	}
	a.standbys.assignStandby(running)
	a.sendStatus(running)
}

func (a *Agent) removeRunning(running *runningRoom) {
	a.mover.endMoveOfRemovedRoom(running.id.Name)
	if local := a.replicas[running.id.Name]; local != nil {
		local.fedLoad = running.load
	}
	a.load.setRoomSize(running, replica.Size{})
	a.load.setRoomLoad(running, 0)
	a.standbys.setStandby(running, "")
	for _, follower := range slices.Clone(running.followers) {
		a.removeFollower(follower)
	}
	delete(a.running, running.id.Name)
}

func (a *Agent) handleWatchResult(update store.Update) {
	a.chargeOptionalClaims(update)
	if a.directory.applyUpdate(a.uptime, update) {
		a.handleNodesChange()
	}
	if update.Reset {
		for _, name := range slices.Sorted(maps.Keys(a.replicas)) {
			a.retireIfOutdated(name)
		}
	}
	for _, ownership := range update.Ownerships {
		a.retireIfOutdated(ownership.Room)
		if ownership.Epoch == 0 {
			a.router.forgetFailure(ownership.Room)
		}
	}
}
