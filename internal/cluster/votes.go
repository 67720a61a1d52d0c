package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// PermitForwarding is the Effect that lets the node forward media until Deadline, and no longer.
type PermitForwarding struct{ Deadline time.Time }

func (PermitForwarding) isEffect() {}

// voter extends the node's permit, and exchanges owner records with the other nodes.
type voter struct {
	*view
	mergeOwnerships func(...store.Ownership)
	registrar       *registrar
	standbys        *standbyChooser
	reporter        *reporter
	router          *router

	exchangeTargets      map[string]*exchangeTarget // by incarnation
	nextVoterSelectionAt time.Duration
	isolation            isolation
}

// extendPermit emits a PermitForwarding for each new verification, and asks the peers if the store gives none.
func (v *voter) extendPermit() {
	// A renewal commits after every claim that preceded its request. A watch that has reached it has delivered them.
	v.permit.RecordStoreVerification(v.leases.GetLastRequestTime(v.directory.revision))
	if v.permit.NeedsVotes(v.now) && v.uptime >= v.nextVoterSelectionAt {
		v.nextVoterSelectionAt = v.uptime + TickInterval/2
		v.requestVotes()
	}
	if deadline, isExtended := v.permit.Extend(); isExtended {
		v.emit(PermitForwarding{Deadline: deadline})
	}
}

func (v *voter) requestVotes() {
	// The two replicas of a room must learn of a claim together, also if the watch has delivered it to only one.
	sharesRoom := map[string]bool{}
	for name := range v.replicas {
		sharesRoom[v.directory.getOwner(name).Owner.Incarnation] = true
	}
	var sharing, others, lost []string
	for _, node := range v.listOtherNodes() {
		switch {
		case sharesRoom[node.Incarnation] || v.standbys.hasStandbyOn(node):
			sharing = append(sharing, node.Incarnation)
		case v.regions.IsLost(node.Region):
			lost = append(lost, node.Incarnation)
		default:
			others = append(others, node.Incarnation)
		}
	}
	for _, incarnation := range v.permit.SelectVoters(v.now, slices.Concat(sharing, others, lost), max(v.registrar.getQuorum()-1, len(sharing))) {
		v.getExchangeTarget(v.directory.nodes[incarnation].Node).isVoteDue = true
	}
	v.countVote(v.self.Incarnation, v.now)
}

// countVote ignores the vote unless both nodes are registered, because the other nodes know of no other quorum.
func (v *voter) countVote(incarnation string, requestedAt time.Time) {
	if voter := v.directory.nodes[incarnation]; voter != nil && v.directory.nodes[v.self.Incarnation] != nil {
		v.permit.CountVote(voter.URL, requestedAt, v.registrar.getQuorum())
	}
}

// listVotedRooms returns the rooms that this node may forward under the permit that a vote extends.
func (v *voter) listVotedRooms() []string {
	names := slices.AppendSeq(v.permit.ListUnverifiedRooms(), maps.Keys(v.replicas))
	// A claim may have committed long before its result arrives.
	return v.router.appendRoomsWithOperations(names)
}

// handleVoteResult takes the result of an exchange that requested a vote.
func (v *voter) handleVoteResult(target *exchangeTarget, result ExchangeResult) {
	incarnation := target.node.Incarnation
	isAnswered := result.Outcome == ProbeAlive
	v.permit.RecordAnswer(incarnation, isAnswered && !result.Reply.IsVoteRefused)
	if !isAnswered {
		return
	}
	v.mergeOwnerships(result.Reply.Ownerships...)
	if slices.ContainsFunc(result.Reply.Ownerships, func(o store.Ownership) bool {
		return o.Epoch != 0 && v.directory.findKnownNode(o.Owner.Incarnation) == nil
	}) {
		v.standbys.publishMembers()
	}
	voter := v.directory.nodes[incarnation]
	if voter == nil {
		return
	}
	voter.listedRevision = max(voter.listedRevision, result.Reply.ListedRevision)
	if voter.needsVotedRooms = !result.Reply.HasAllChanges; voter.needsVotedRooms && !target.hasNamedVotedRooms {
		target.isVoteDue, target.call.nextAt = true, 0
	} else if !result.Reply.IsVoteRefused {
		v.countVote(incarnation, target.voteRequestedAt)
	}
}
