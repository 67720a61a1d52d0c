// Package layout divides the processes of a local cluster into regions.
package layout

import (
	"fmt"
	"time"
)

// MaxRegionRTT limits Regions.RTT.
const MaxRegionRTT = time.Second

// Regions divides a cluster. The nodes of a region have consecutive indexes, and the members are in the regions in turn.
// The zero value is a cluster without regions.
type Regions struct {
	Count int
	// RTT is added to the round trips between two regions.
	RTT time.Duration
}

// FormatRegion returns the name of the region with index.
func FormatRegion(index int) string {
	return fmt.Sprintf("region-%d", index)
}

// GetNodeRegion returns the index of the region of one of nodeCount nodes.
func (r Regions) GetNodeRegion(nodeIndex, nodeCount int) int {
	return nodeIndex * r.Count / nodeCount
}

// GetMemberRegion returns the index of the region of a member.
func (r Regions) GetMemberRegion(memberIndex int) int {
	return memberIndex % max(r.Count, 1)
}

// Validate checks r for a cluster of nodeCount nodes.
func (r Regions) Validate(nodeCount int) error {
	if r.Count < 0 || r.Count > nodeCount {
		return fmt.Errorf("region count %d must be between 0 and the node count %d", r.Count, nodeCount)
	}
	if r.RTT < 0 || r.RTT > MaxRegionRTT {
		return fmt.Errorf("RTT %s between regions must be between 0 and %s", r.RTT, MaxRegionRTT)
	}
	return nil
}
