package cluster

import (
	"cmp"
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
	// maxStorelessDuration is how long votes can extend a permit after the last verification in the store. No
	// session starts without the store, and by default none lasts longer.
	maxStorelessDuration = 24 * time.Hour
)

// PermitForwarding is the Effect that lets the node forward media until Deadline, and no longer.
type PermitForwarding struct{ Deadline time.Time }

func (PermitForwarding) isEffect() {}

// permit records when this node last knew that it owned its rooms.
type permit struct {
	verifiedAt, verifiedInStoreAt time.Time
	// votes has, by URL, when the last verification that the node answered was requested.
	votes map[string]time.Time
	// deadline is that of the last PermitForwarding.
	deadline time.Time
	// unverifiedRooms has the time of the first feed of each room whose replica waits for a verification.
	unverifiedRooms map[string]time.Time
}

func (p *permit) recordVerification(requestedAt time.Time) {
	if requestedAt.After(p.verifiedAt) {
		p.verifiedAt = requestedAt
	}
}

// recordVote counts a node's answer to a verification. The oldest of the newest quorum votes extends the permit.
func (p *permit) recordVote(url string, requestedAt time.Time, quorum int) {
	p.votes[url] = requestedAt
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
	if requestedAt := a.lease.getLastRequestTime(a.directory.revision); requestedAt.After(a.permit.verifiedInStoreAt) {
		a.permit.verifiedInStoreAt = requestedAt
		a.permit.recordVerification(requestedAt)
	}
	maps.DeleteFunc(a.permit.unverifiedRooms, func(_ string, fedAt time.Time) bool { return a.now.Sub(fedAt) > standbyTimeout })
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
	a.countVote(a.self.Incarnation, a.now)
}

// countVote ignores the vote unless both nodes are registered, because the other nodes know of no other quorum.
func (a *Agent) countVote(incarnation string, requestedAt time.Time) {
	voter, isRegistered := a.directory.nodes[incarnation], a.directory.nodes[a.self.Incarnation] != nil
	if voter != nil && isRegistered && requestedAt.Sub(a.permit.verifiedInStoreAt) < maxStorelessDuration {
		a.permit.recordVote(voter.URL, requestedAt, a.getQuorum())
	}
}

// verifyFedRoom reports whether the permit covers a new replica of the room name, and otherwise adds the room to
// the next votes. A vote covers only the rooms that it names, and the feed may come from a stale owner.
func (a *Agent) verifyFedRoom(name string) bool {
	if a.now.Sub(a.permit.verifiedInStoreAt) < peerVerificationAge {
		return true
	}
	if a.permit.unverifiedRooms == nil {
		a.permit.unverifiedRooms = map[string]time.Time{}
	}
	a.permit.unverifiedRooms[name] = cmp.Or(a.permit.unverifiedRooms[name], a.now)
	return a.permit.verifiedAt.After(a.permit.unverifiedRooms[name])
}
