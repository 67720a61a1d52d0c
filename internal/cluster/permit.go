package cluster

import (
	"maps"
	"slices"
	"time"
)

// The store's fence stops a stale owner's writes, but not its forwarding. A node therefore forwards only under a
// permit, which it extends by verifying that it still owns its rooms: in the store, or at half of the nodes.
// confirmation.go relies on the expiry of that permit.
const (
	// permitDuration counts from the request of a verification, on the real clock, so that a pause ends the permit.
	permitDuration = 2 * time.Second
	// peerVerificationAge is the age of the last verification at which a node asks its peers. Through a healthy
	// store, a verification takes one renewal interval and one progress report of the watch.
	peerVerificationAge = 600 * time.Millisecond
)

// PermitForwarding is the Effect that lets the node forward media until Deadline, and no longer.
type PermitForwarding struct{ Deadline time.Time }

func (PermitForwarding) isEffect() {}

// permit records when this node last knew that it owned its rooms.
type permit struct {
	verifiedAt time.Time
	// votes has, by incarnation, when the last verification that the node answered was requested.
	votes map[string]time.Time
	// deadline is that of the last PermitForwarding.
	deadline time.Time
}

func (p *permit) recordVerification(requestedAt time.Time) {
	if requestedAt.After(p.verifiedAt) {
		p.verifiedAt = requestedAt
	}
}

// recordVote counts a node's answer to a verification. The oldest of the newest quorum votes extends the permit.
func (p *permit) recordVote(incarnation string, requestedAt time.Time, quorum int) {
	p.votes[incarnation] = requestedAt
	maps.DeleteFunc(p.votes, func(_ string, votedAt time.Time) bool { return !votedAt.After(p.verifiedAt) })
	if len(p.votes) >= quorum {
		p.recordVerification(slices.SortedFunc(maps.Values(p.votes), time.Time.Compare)[len(p.votes)-quorum])
	}
}

// getQuorum returns the number of votes that this node needs. Other nodes rely on the value in its record, so a
// lower value applies only once the store has it.
func (a *Agent) getQuorum() int {
	quorum := max(a.directory.quorum, a.writtenRecord.Quorum)
	if stored := a.directory.findKnownNode(a.self.Incarnation); stored != nil {
		quorum = max(quorum, stored.Quorum)
	}
	return int(max(quorum, 1))
}

// extendPermit emits a PermitForwarding for each new verification, and asks the peers if the store gives none.
func (a *Agent) extendPermit() {
	// A renewal commits after every claim that preceded its request. A watch that has reached it has delivered them.
	a.permit.recordVerification(a.lease.getLastRequestTime(a.directory.revision))
	if a.now.Sub(a.permit.verifiedAt) >= peerVerificationAge {
		a.requestVotes()
	}
	deadline := a.permit.verifiedAt.Add(permitDuration)
	if deadline.After(a.permit.deadline) {
		a.permit.deadline = deadline
		a.emit(PermitForwarding{Deadline: deadline})
	}
}

func (a *Agent) requestVotes() {
	for _, node := range a.directory.nodes {
		if !a.isSelf(node) {
			a.getExchangeTarget(node.Node).isVoteDue = true
		}
	}
	a.permit.recordVote(a.self.Incarnation, a.now, a.getQuorum())
}
