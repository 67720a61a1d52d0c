package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/permit"
)

// A saved mute or ban is confirmed once no replica can bypass it. Any node may have one from an earlier epoch, so
// the owner tells all of them of its claim. Those that do not answer lose their permit (package permit) if they are
// too few to form a quorum. The followers of the current epoch must install the change. If one does not, the
// owner claims the room again, which makes that replica one from an earlier epoch.
const (
	// clockDriftFactor lengthens a wait for another node's timer. It covers two clocks that are each 5% off.
	clockDriftFactor = 1.11
	// followerTimeout is how long a ConfirmRoom waits for a follower before the owner claims again.
	followerTimeout = 300 * time.Millisecond
	// confirmationHoldTimeout answers a ConfirmRoom before the call that waits for it reaches ProbeTimeout.
	confirmationHoldTimeout = ProbeTimeout / 2
)

// ConfirmRoom is the Input that asks whether every node that forwards Room enforces the batch at Index. It gets exactly one SendConfirmation.
type ConfirmRoom struct {
	Room RoomID
	// Index is the batch that every replica must have installed.
	Index uint64
	// Sequence is the last event that has to hold. For a repeated command it may precede the batch at Index.
	Sequence uint64
	// Tag belongs to the driver.
	Tag any
}

// SendConfirmation is the Effect that answers the ConfirmRoom that had Tag.
type SendConfirmation struct {
	Tag any
	// ForwardingNodes has the names of the nodes that may still forward the room under an earlier state.
	// The room is confirmed if there are none.
	ForwardingNodes []string
	// Survivor is set if some of them belong to a lost store. It names a node whose process knows them.
	Survivor string
}

func (input ConfirmRoom) applyTo(a *Agent) { a.confirmer.holdRequest(input) }

func (SendConfirmation) isEffect() {}

// confirmer answers each ConfirmRoom.
type confirmer struct {
	*view
	host  confirmerHost
	voter *voter

	heldConfirmations []heldConfirmation
	former            formerCluster
}

type confirmerHost interface {
	pollFollowers(running *runningRoom, request ConfirmRoom) (names []string)
	reclaimRoom(running *runningRoom)
}

func (c *confirmer) holdRequest(request ConfirmRoom) {
	c.heldConfirmations = append(c.heldConfirmations, heldConfirmation{request, c.uptime})
}

type heldConfirmation struct {
	ConfirmRoom
	arrivedAt time.Duration
}

// confirmation is what a running room's owner knows about the room's earlier owners.
type confirmation struct {
	isComplete bool
	// informed has the incarnations that have recorded the claim and do not forward the room.
	informed map[string]bool
	// completesAt is when the permits of the other nodes have expired, or 0 while those can extend them.
	completesAt time.Duration
}

func newConfirmation() confirmation {
	return confirmation{informed: map[string]bool{}}
}

func addClockDrift(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * clockDriftFactor)
}

// recordExchange applies the result of an exchange that carried the claim of the room roomName.
func (c *confirmation) recordExchange(roomName string, result ExchangeResult) {
	incarnation := result.Request.Target.Incarnation
	if result.Outcome == ProbeAlive && !slices.ContainsFunc(result.Reply.Forwarding, func(id RoomID) bool { return id.Name == roomName }) {
		c.informed[incarnation] = true
	}
}

// canExtendPermit reports whether one of the uninformed nodes can collect its quorum among them.
func canExtendPermit(uninformed []*nodeEntry) bool {
	return slices.ContainsFunc(uninformed, func(node *nodeEntry) bool { return node.canCollectQuorum(uninformed) })
}

// advance completes the confirmation if none of the uninformed nodes can have a permit at the time now.
func (c *confirmation) advance(now time.Duration, uninformed []*nodeEntry) {
	if canExtendPermit(uninformed) {
		c.completesAt = 0
		return
	}
	if c.completesAt == 0 {
		c.completesAt = now + addClockDrift(permit.Duration)
	}
	c.isComplete = len(uninformed) == 0 || now >= c.completesAt
}

func (c *confirmer) answerConfirmations() {
	c.heldConfirmations = slices.DeleteFunc(c.heldConfirmations, func(held heldConfirmation) bool {
		names, running := []string{c.self.Name}, c.findRunning(held.Room)
		formerNames, survivor := c.describeFormerNodes()
		// The quorums in the node records must be at least as new as the claim.
		if running != nil && c.directory.revision >= held.Room.Epoch {
			names = slices.Concat(c.awaitFollowers(running, held), c.advanceConfirmation(running), formerNames)
			slices.Sort(names)
		}
		if len(names) > 0 && running != nil && c.uptime-held.arrivedAt < confirmationHoldTimeout {
			return false
		}
		c.emit(SendConfirmation{Tag: held.Tag, ForwardingNodes: slices.Compact(names), Survivor: survivor})
		return true
	})
}

// awaitFollowers returns the names of the nodes that have to act before the current epoch enforces held.
func (c *confirmer) awaitFollowers(running *runningRoom, held heldConfirmation) (names []string) {
	names = c.host.pollFollowers(running, held.ConfirmRoom)
	timeout := followerTimeout
	for _, f := range running.followers {
		timeout = max(timeout, followerTimeout+c.regions.getCallDelay(c.directory.nodes[f.target.node.Incarnation]))
	}
	if running.hasLostFollower || len(names) > 0 && c.uptime-held.arrivedAt >= timeout {
		// The next epoch must not wait for the same node again.
		for _, f := range running.followers {
			f.target.delaysConfirmation = true
		}
		c.host.reclaimRoom(running)
		names = append(names, c.self.Name)
	}
	return names
}

// advanceConfirmation calls the nodes that may still forward the room, and returns their names.
func (c *confirmer) advanceConfirmation(running *runningRoom) (names []string) {
	if running.confirmation.isComplete {
		return nil
	}
	uninformed := filterNodes(c.directory.listKnownNodes(), func(node *nodeEntry) bool {
		return !c.isSelf(node) && !running.confirmation.informed[node.Incarnation]
	})
	if running.confirmation.advance(c.uptime, uninformed); running.confirmation.isComplete {
		return nil
	}
	for _, node := range uninformed {
		c.voter.announceClaim(node.Node, running.id.Name)
		names = append(names, node.Name)
	}
	return names
}
