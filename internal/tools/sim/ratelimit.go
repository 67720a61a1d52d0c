package sim

import "github.com/wovenleaf/rsfu/protocol"

// These values are those of docs/protocol.md, independent of the owner's constants.
const (
	publishBurstCost = 400
	joinCost         = 25
	presenceCost     = 5
)

var costByAction = map[protocol.Action]int{
	protocol.ActionPublish: 10, protocol.ActionUnpublish: 10, protocol.ActionMute: 2, protocol.ActionUnmute: 2,
}

// checkRateLimited checks that the changes of c's identity before requestID cost at least publishBurstCost. It
// ignores their times, because an owner's clock stops during a pause.
func (o *oracle) checkRateLimited(c *client, requestID uint64) {
	cost := 0
	for _, other := range o.simulation.clients {
		if other.claims.Room != c.claims.Room || other.claims.Identity != c.claims.Identity {
			continue
		}
		cost += joinCost + presenceCost*other.presenceEventCount
		for id, request := range other.requests {
			if other != c || id < requestID {
				cost += request.getCost()
			}
		}
	}
	if cost < publishBurstCost {
		failf("request %d of %s was rate limited after changes that cost at most %d units", requestID, c, cost)
	}
}

func (r *observedRequest) getCost() int {
	if cost, found := costByAction[r.Action]; found && r.sequence != 0 {
		return cost
	}
	return 1
}
