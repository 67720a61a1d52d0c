package cluster

import (
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A saved mute or ban is confirmed once no other node can forward its room. Any node may be an earlier owner, so
// the owner tells all of them of its claim. Those that do not answer lose their permit (permit.go) if they are
// too few to form a quorum.
const (
	// clockDriftFactor lengthens a wait for another node's timer. It covers two clocks that are each 5% off.
	clockDriftFactor = 1.11
	// confirmationHoldTimeout answers a ConfirmRoom before the call that waits for it reaches ProbeTimeout.
	confirmationHoldTimeout = ProbeTimeout / 2
)

// ConfirmRoom is the Input that asks whether only this node forwards Room. It gets exactly one SendConfirmation.
type ConfirmRoom struct {
	Room RoomID
	// Tag belongs to the driver.
	Tag any
}

// SendConfirmation is the Effect that answers the ConfirmRoom that had Tag.
type SendConfirmation struct {
	Tag any
	// ForwardingNodes has the names of the nodes that may still forward the room under an earlier epoch.
	// The room is confirmed if there are none.
	ForwardingNodes []string
}

func (input ConfirmRoom) applyTo(a *Agent) {
	a.heldConfirmations = append(a.heldConfirmations, heldConfirmation{input, a.uptime + confirmationHoldTimeout})
}

func (SendConfirmation) isEffect() {}

type heldConfirmation struct {
	ConfirmRoom
	deadline time.Duration
}

// confirmation is what a running room's owner knows about the room's earlier owners.
type confirmation struct {
	isComplete bool
	// informed has the incarnations that have recorded the claim and do not forward the room. refused has those
	// whose address refused the last call. They cannot vote, but a firewall may hide one that still forwards.
	informed, refused map[string]bool
	// handoverEndsAt is how long a node that handed the room over may forward beyond its permit.
	handoverEndsAt time.Duration
	// completesAt is when the permits of the other nodes have expired, or 0 while those can extend them.
	completesAt time.Duration
}

func newConfirmation(now time.Duration, claim store.ClaimResult) confirmation {
	created := confirmation{
		isComplete: claim.Ownership.Reason == store.ClaimCreate,
		informed:   map[string]bool{}, refused: map[string]bool{},
	}
	if slices.Contains(handoverReasons, claim.Ownership.Reason) {
		created.handoverEndsAt = now + addClockDrift(owner.FrozenTableDuration)
	}
	return created
}

func addClockDrift(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * clockDriftFactor)
}

// recordExchange applies the result of an exchange that carried the claim of the room roomName.
func (c *confirmation) recordExchange(roomName string, result ExchangeResult) {
	incarnation := result.Request.Target.Incarnation
	c.refused[incarnation] = result.Outcome == ProbeCrashed
	if result.Outcome == ProbeAlive && !slices.ContainsFunc(result.Reply.Forwarding, func(id RoomID) bool { return id.Name == roomName }) {
		c.informed[incarnation] = true
	}
}

// advance completes the confirmation if none of the uninformed nodes can have a permit at the time now.
func (c *confirmation) advance(now time.Duration, uninformed []*nodeEntry) {
	voterCount, lowestQuorum := int64(0), int64(math.MaxInt64)
	for _, node := range uninformed {
		if !c.refused[node.Incarnation] {
			voterCount, lowestQuorum = voterCount+1, min(lowestQuorum, node.Quorum)
		}
	}
	if voterCount >= lowestQuorum {
		c.completesAt = 0
		return
	}
	if c.completesAt == 0 {
		c.completesAt = max(now, c.handoverEndsAt) + addClockDrift(permitDuration)
	}
	c.isComplete = len(uninformed) == 0 || now >= c.completesAt
}

func (a *Agent) answerConfirmations() {
	a.heldConfirmations = slices.DeleteFunc(a.heldConfirmations, func(held heldConfirmation) bool {
		names := []string{a.self.Name}
		// The quorums in the node records must be at least as new as the claim.
		if running := a.findRunning(held.Room); running != nil && a.directory.revision >= held.Room.Epoch {
			names = a.advanceConfirmation(running)
		}
		if len(names) > 0 && a.uptime < held.deadline {
			return false
		}
		a.emit(SendConfirmation{Tag: held.Tag, ForwardingNodes: names})
		return true
	})
}

// advanceConfirmation calls the nodes that may still forward the room, and returns their names.
func (a *Agent) advanceConfirmation(running *runningRoom) (names []string) {
	if running.confirmation.isComplete {
		return nil
	}
	uninformed := filterNodes(a.directory.listKnownNodes(), func(node *nodeEntry) bool {
		return !a.isSelf(node) && !running.confirmation.informed[node.Incarnation]
	})
	if running.confirmation.advance(a.uptime, uninformed); running.confirmation.isComplete {
		return nil
	}
	for _, node := range uninformed {
		a.getExchangeTarget(node.Node).rooms[running.id.Name] = true
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
