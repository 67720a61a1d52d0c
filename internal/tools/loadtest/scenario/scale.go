package scenario

import (
	"fmt"
	"math"
	"slices"
)

// ScaleTo changes the cluster to nodeCount nodes and keeps the participants per node, by changing the
// number of rooms in the groups that name no node. After an error, s is unchanged.
func (s *Scenario) ScaleTo(nodeCount int) error {
	if minCount := max(s.CountReferencedNodes(), s.Cluster.Regions.Count); nodeCount < max(minCount, 1) || nodeCount > MaxNodes {
		return fmt.Errorf("node count is %d, expected %d to %d for this scenario", nodeCount, max(minCount, 1), MaxNodes)
	}
	var totalCount, placedCount float64
	for _, group := range s.Groups {
		count := float64(group.RoomCount*(group.MinSize+group.MaxSize)) / 2
		totalCount += count
		if group.Node == AnyNode {
			placedCount += count
		}
	}
	scaledPlacedCount := totalCount*float64(nodeCount)/float64(s.Cluster.NodeCount) - (totalCount - placedCount)
	if placedCount == 0 || scaledPlacedCount <= 0 {
		return fmt.Errorf("cannot scale to %d nodes: %.0f of the %.0f participants are in groups with the key node", nodeCount, totalCount-placedCount, totalCount)
	}
	groups, participantCount := slices.Clone(s.Groups), 0
	for index := range groups {
		group := &groups[index]
		if group.Node == AnyNode {
			group.RoomCount = max(int(math.Round(float64(group.RoomCount)*scaledPlacedCount/placedCount)), 1)
		}
		participantCount += s.countMaxParticipants(group)
	}
	if participantCount > MaxParticipants {
		return fmt.Errorf("%d nodes would have %d participants, the limit is %d", nodeCount, participantCount, MaxParticipants)
	}
	s.Groups, s.Cluster.NodeCount = groups, nodeCount
	return nil
}

// CountReferencedNodes returns one more than the highest node index in a group or an event, or 0.
func (s *Scenario) CountReferencedNodes() (count int) {
	for _, group := range s.Groups {
		count = max(count, group.Node+1)
	}
	for _, event := range s.Events {
		if slices.Contains(actionKeys[event.Action].required, "node") {
			count = max(count, event.Node+1)
		}
	}
	return count
}
