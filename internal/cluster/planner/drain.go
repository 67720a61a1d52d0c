package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/placement"
)

const (
	// A drain that cannot hand over every room ends after exitTimeout without progress, or after maxExitDuration,
	// which is below the 30 s that Kubernetes allows. The rest move as after a crash.
	exitTimeout     = 6 * time.Second
	maxExitDuration = 20 * time.Second

	// minPreparingLimit is the number of clients that connect to their targets at a time, at first. One slow core
	// makes that many handshakes in a second, which is within the 3.2 s for which a room waits for its clients.
	minPreparingLimit = 200
	// A room that is prepared within fastPreparationDuration raises the limit by half its clients.
	fastPreparationDuration = 750 * time.Millisecond
	// A drain moves one 40-person room's worth of load about every 160 ms, which spreads the keyframes of
	// the switch. A node with more load than fits in maxDrainSpread moves the rest as they are prepared.
	drainTimePerLoad = 62 * time.Microsecond
	maxDrainSpread   = 1500 * time.Millisecond

	// A room rejects a target to which some clients have not linked, and tries the next one. After maxRejectedTargets, it
	// takes the one that most clients have reached.
	maxRejectedTargets = 3
	// exitSearchTimeout leaves an exiting node time for two more preparations and a claim before maxExitDuration.
	exitSearchTimeout = 8 * time.Second
)

// Target is a peer that may get a room from a drain or an operator. Such a move needs no offer and no budget.
type Target struct {
	Node
	Region                                            string
	IsLocal                                           bool
	HasCurrentLease, IsStalling, IsOverloaded         bool
	HasNewerVersion, HasStartedRecently, AcceptsFeeds bool
}

// SelectIdlestTarget returns the ID of the least utilized of targets that has spare capacity, or "".
func SelectIdlestTarget(targets []*Target) string {
	targets = slices.DeleteFunc(targets, func(t *Target) bool { return t.IsOverloaded || t.Load >= t.Capacity })
	if len(targets) == 0 {
		return ""
	}
	targets = placement.Prefer(targets, func(t *Target) bool { return t.HasCurrentLease }, func(t *Target) bool { return t.IsLocal })
	return slices.MinFunc(targets, func(x, y *Target) int { return cmp.Compare(x.getUtilization(), y.getUtilization()) }).ID
}

// DrainRoom is a room of the draining node.
type DrainRoom struct {
	Name             string
	Load             int64
	ParticipantCount int
	StandbyID        string
	// RecoveryRegion is where it would continue if its region were lost, or empty.
	RecoveryRegion string
	// HasBlockedPage tells that a client cannot signal, and would expire on any target but the standby.
	HasBlockedPage bool
	// ClaimDeadline is when the last request to claim the room counts as failed, or 0.
	ClaimDeadline time.Duration
}

// Drain hands all rooms of a node over. It chooses their targets, and paces their handshakes and claims.
type Drain struct {
	startedAt time.Duration
	// exitRequestedAt counts if isExiting. progressAt is when a room last started its first preparation, rejected a target, or left.
	isExiting                   bool
	exitRequestedAt, progressAt time.Duration
	// fastClientCount is the number of clients in the rooms that were prepared within fastPreparationDuration.
	fastClientCount int
	// requestedLoad is that of the rooms whose targets have been asked to claim.
	requestedLoad int64
	rooms         map[string]*drainProgress
}

// preparation tells how far the clients of a room are with connecting to its target.
type preparation int

const (
	preparationQueued preparation = iota
	preparationStarted
	preparationDone
	// preparationRejected lasts until the room has its next target.
	preparationRejected
)

type drainProgress struct {
	targetID       string
	preparation    preparation
	preparingSince time.Duration
	// failedIDs are the targets for which the room has been prepared before. There is one in every retry.
	failedIDs []string
	// rejections are newest first.
	rejections []rejection
}

type rejection struct {
	targetID      string
	unlinkedCount int
}

// StartDrain returns a Drain that starts at the time now.
func StartDrain(now time.Duration) *Drain {
	return &Drain{startedAt: now, rooms: map[string]*drainProgress{}}
}

// RequestExit starts the timeouts of an exit, unless they have started.
func (d *Drain) RequestExit(now time.Duration) {
	if !d.isExiting {
		d.isExiting, d.exitRequestedAt = true, now
	}
}

// HasTimedOut reports whether an exiting node should no longer wait for its rooms.
func (d *Drain) HasTimedOut(now time.Duration) bool {
	return now >= min(max(d.exitRequestedAt, d.progressAt)+exitTimeout, d.exitRequestedAt+maxExitDuration)
}

// RemoveRoom takes a room that has stopped, or whose move has been canceled. hasMoved tells that its target has it.
func (d *Drain) RemoveRoom(now time.Duration, name string, hasMoved bool) {
	if delete(d.rooms, name); hasMoved {
		d.progressAt = now
	}
}

// AssignTargets returns a new target for each of rooms that needs one. The largest rooms come first, and targets is not empty.
// It modifies targets.
func (d *Drain) AssignTargets(now time.Duration, ownLoad int64, rooms []DrainRoom, targets []*Target) (moves []Move) {
	total := Node{Load: ownLoad}
	for _, target := range placement.Prefer(targets, func(t *Target) bool { return t.IsLocal }) {
		total.Load, total.ConfiguredCapacity = total.Load+target.Load, total.ConfiguredCapacity+target.ConfiguredCapacity
	}
	for _, room := range rooms {
		if !d.needsTarget(now, room, targets) {
			continue
		}
		progress := cmp.Or(d.rooms[room.Name], &drainProgress{})
		target := selectDrainTarget(room, d.listRetryTargets(now, progress, targets), total.getUtilization())
		target.Load += room.Load
		d.rooms[room.Name], progress.targetID, progress.preparation = progress, target.ID, preparationQueued
		moves = append(moves, Move{TargetID: target.ID, Offer: Offer{Room: room.Name}})
	}
	return moves
}

func (d *Drain) needsTarget(now time.Duration, room DrainRoom, targets []*Target) bool {
	progress := d.rooms[room.Name]
	if progress == nil {
		// The target of a move from before the drain may still claim.
		return now >= room.ClaimDeadline
	}
	isTargetLost := !slices.ContainsFunc(targets, func(t *Target) bool { return t.ID == progress.targetID })
	return isTargetLost || progress.preparation == preparationRejected || room.ClaimDeadline != 0 && now >= room.ClaimDeadline
}

// listRetryTargets records the failure of the room's last target, and returns those of targets that the room may try next.
func (d *Drain) listRetryTargets(now time.Duration, progress *drainProgress, targets []*Target) []*Target {
	if progress.preparation > preparationQueued {
		progress.failedIDs = append(progress.failedIDs, progress.targetID)
	}
	isUntried := func(t *Target) bool { return !slices.Contains(progress.failedIDs, t.ID) }
	if !slices.ContainsFunc(targets, isUntried) {
		progress.failedIDs = progress.failedIDs[len(progress.failedIDs)-1:]
	}
	isExhausted := progress.preparation == preparationRejected && !d.canTryAnotherTarget(now, progress, targets)
	return placement.Prefer(targets,
		func(t *Target) bool { return t.HasCurrentLease },
		func(t *Target) bool { return isExhausted && t.ID == progress.findBestRejectedID() },
		isUntried)
}

// selectDrainTarget chooses among the nodes that stay balanced: first one that has already been restarted, and will thus not
// drain again, then the room's standby, which saves a handshake. Otherwise it takes the least utilized.
func selectDrainTarget(room DrainRoom, targets []*Target, meanUtilization float64) *Target {
	isStandby := func(t *Target) bool { return t.ID == room.StandbyID }
	fits := func(t *Target) bool { return t.Load+room.Load <= t.Capacity }
	predictUtilization := func(t *Target) float64 { return float64(t.Load+room.Load) / float64(max(t.ConfiguredCapacity, 1)) }
	targets = placement.Prefer(targets,
		func(t *Target) bool { return room.HasBlockedPage && isStandby(t) },
		func(t *Target) bool { return !t.IsStalling },
		func(t *Target) bool { return !t.IsOverloaded })
	if slices.ContainsFunc(targets, func(t *Target) bool { return !t.IsLocal }) {
		targets = placement.Prefer(targets, fits, func(t *Target) bool { return t.IsLocal }, func(t *Target) bool { return t.Region == room.RecoveryRegion })
	}
	balanced := slices.DeleteFunc(slices.Clone(targets), func(t *Target) bool {
		return !fits(t) || t.Load+room.Load > max(t.getLoadAt(highUtilizationRatio*meanUtilization), t.getLoadAt(meanUtilization)+SignificantLoad)
	})
	if len(balanced) > 0 {
		targets = placement.Prefer(balanced, func(t *Target) bool { return t.HasNewerVersion }, func(t *Target) bool { return t.HasStartedRecently }, isStandby)
	}
	return slices.MinFunc(targets, func(x, y *Target) int { return cmp.Compare(predictUtilization(x), predictUtilization(y)) })
}

// StartPreparations returns those of rooms whose clients should now connect to their targets. The largest rooms come first.
func (d *Drain) StartPreparations(now time.Duration, rooms []DrainRoom) (names []string) {
	preparingCount := 0
	for _, room := range rooms {
		if progress := d.rooms[room.Name]; progress != nil && progress.preparation == preparationStarted {
			preparingCount += room.ParticipantCount
		}
	}
	for _, room := range rooms {
		progress := d.rooms[room.Name]
		if progress == nil || progress.preparation != preparationQueued || preparingCount >= minPreparingLimit+d.fastClientCount/2 {
			continue
		}
		preparingCount += room.ParticipantCount
		progress.preparation, progress.preparingSince, names = preparationStarted, now, append(names, room.Name)
		if len(progress.failedIDs) == 0 {
			d.progressAt = now
		}
	}
	return names
}

// TryStartClaim takes a room that has waited for its clients, of which unlinkedCount have not reached its target. It reports whether
// to ask the target to claim now. Each target is asked once.
func (d *Drain) TryStartClaim(now time.Duration, room DrainRoom, unlinkedCount int, targets []*Target) bool {
	progress := d.rooms[room.Name]
	if progress == nil {
		return false
	}
	if progress.preparation == preparationStarted {
		d.finishPreparation(now, progress, room, unlinkedCount, targets)
	}
	isDue := now-d.startedAt >= min(time.Duration(d.requestedLoad)*drainTimePerLoad, maxDrainSpread)
	if progress.preparation != preparationDone || room.ClaimDeadline != 0 || !isDue {
		return false
	}
	d.requestedLoad += room.Load
	return true
}

func (d *Drain) finishPreparation(now time.Duration, progress *drainProgress, room DrainRoom, unlinkedCount int, targets []*Target) {
	isOnlyTarget := room.HasBlockedPage && progress.targetID == room.StandbyID
	if unlinkedCount > 0 && !isOnlyTarget && !progress.hasRejected(progress.targetID) {
		progress.rejections = slices.Insert(progress.rejections, 0, rejection{targetID: progress.targetID, unlinkedCount: unlinkedCount})
		if d.canTryAnotherTarget(now, progress, targets) || progress.findBestRejectedID() != progress.targetID {
			progress.preparation, d.progressAt = preparationRejected, now
			return
		}
	}
	if progress.preparation = preparationDone; len(progress.failedIDs) == 0 && now-progress.preparingSince < fastPreparationDuration {
		d.fastClientCount += room.ParticipantCount
	}
}

func (d *Drain) canTryAnotherTarget(now time.Duration, progress *drainProgress, targets []*Target) bool {
	hasTime := !d.isExiting || now-d.exitRequestedAt < exitSearchTimeout
	return hasTime && len(progress.rejections) < maxRejectedTargets &&
		slices.ContainsFunc(targets, func(t *Target) bool { return t.AcceptsFeeds && !progress.hasRejected(t.ID) })
}

func (p *drainProgress) hasRejected(targetID string) bool {
	return slices.ContainsFunc(p.rejections, func(rejected rejection) bool { return rejected.targetID == targetID })
}

// findBestRejectedID prefers the most recent of equals, to which the clients still have links.
func (p *drainProgress) findBestRejectedID() string {
	return slices.MinFunc(p.rejections, func(x, y rejection) int { return cmp.Compare(x.unlinkedCount, y.unlinkedCount) }).targetID
}
