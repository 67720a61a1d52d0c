package cluster

import (
	"maps"
	"slices"
	"time"
)

// PermitForwarding is the Effect that lets the node forward media until Deadline, and no longer.
type PermitForwarding struct{ Deadline time.Time }

func (PermitForwarding) isEffect() {}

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
	a.permit.RecordStoreVerification(a.leases.GetLastRequestTime(a.directory.revision))
	if a.permit.NeedsVotes(a.now) && a.uptime >= a.nextVoterSelectionAt {
		a.nextVoterSelectionAt = a.uptime + TickInterval/2
		a.requestVotes()
	}
	if deadline, isExtended := a.permit.Extend(); isExtended {
		a.emit(PermitForwarding{Deadline: deadline})
	}
}

func (a *Agent) requestVotes() {
	// The two replicas of a room must learn of a claim together, also if the watch has delivered it to only one.
	sharesRoom := map[string]bool{}
	for name := range a.replicas {
		sharesRoom[a.directory.getOwner(name).Owner.Incarnation] = true
	}
	var sharing, others, lost []string
	for _, node := range a.listOtherNodes() {
		switch {
		case sharesRoom[node.Incarnation] || a.standbyShares[node.URL] > 0:
			sharing = append(sharing, node.Incarnation)
		case a.regions.IsLost(node.Region):
			lost = append(lost, node.Incarnation)
		default:
			others = append(others, node.Incarnation)
		}
	}
	for _, incarnation := range a.permit.SelectVoters(a.now, slices.Concat(sharing, others, lost), max(a.getQuorum()-1, len(sharing))) {
		a.getExchangeTarget(a.directory.nodes[incarnation].Node).isVoteDue = true
	}
	a.countVote(a.self.Incarnation, a.now)
}

// countVote ignores the vote unless both nodes are registered, because the other nodes know of no other quorum.
func (a *Agent) countVote(incarnation string, requestedAt time.Time) {
	if voter := a.directory.nodes[incarnation]; voter != nil && a.directory.nodes[a.self.Incarnation] != nil {
		a.permit.CountVote(voter.URL, requestedAt, a.getQuorum())
	}
}

// listVotedRooms returns the rooms that this node may forward under the permit that a vote extends.
func (a *Agent) listVotedRooms() []string {
	names := slices.AppendSeq(a.permit.ListUnverifiedRooms(), maps.Keys(a.replicas))
	// A claim may have committed long before its result arrives.
	for name, route := range a.routes {
		if route.operation.inFlight {
			names = append(names, name)
		}
	}
	return names
}

// handleVoteResult takes the result of an exchange that requested a vote.
func (a *Agent) handleVoteResult(target *exchangeTarget, result ExchangeResult) {
	incarnation := target.node.Incarnation
	isAnswered := result.Outcome == ProbeAlive
	a.permit.RecordAnswer(incarnation, isAnswered && !result.Reply.IsVoteRefused)
	if !isAnswered {
		return
	}
	a.mergeOwnerships(result.Reply.Ownerships...)
	voter := a.directory.nodes[incarnation]
	if voter == nil {
		return
	}
	if voter.needsVotedRooms = !result.Reply.HasAllChanges; voter.needsVotedRooms && !target.hasNamedVotedRooms {
		target.isVoteDue, target.call.nextAt = true, 0
	} else if !result.Reply.IsVoteRefused {
		a.countVote(incarnation, target.voteRequestedAt)
	}
}
