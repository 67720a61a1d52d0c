package placement

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// Regions is one node's view of the regions. A node without a region sees none.
type Regions struct {
	own       string
	summaries []Region
}

// Region summarizes the registered nodes of one region.
type Region struct {
	Name      string
	NodeCount int
	// Load is that of all its nodes, and Capacity that of the active ones.
	Load, Capacity int64
	// RoundTrip is the lowest that has been measured to one of its nodes, or 0.
	RoundTrip time.Duration

	hasHeardNode, hasSuspectedNode bool
}

// IsLost reports whether the heartbeats of the region have stopped: the deciding node suspects one of its nodes, and hears
// none, neither directly nor through a partner. That may also be a cut between the regions, so it alone moves no room.
func (r Region) IsLost() bool {
	return r.hasSuspectedNode && !r.hasHeardNode
}

// HasSameState reports whether other differs at most in its nodes, load and capacity.
func (r Region) HasSameState(other Region) bool {
	return r.Name == other.Name && r.RoundTrip == other.RoundTrip && r.IsLost() == other.IsLost()
}

// NewRegions returns the view of a node in the region own, which may be empty.
func NewRegions(own string) *Regions {
	return &Regions{own: own}
}

// Update replaces the view with a summary of nodes, which must include the deciding node.
func (r *Regions) Update(nodes iter.Seq[Node]) {
	if r.own == "" {
		return
	}
	r.summaries = r.summaries[:0]
	for node := range nodes {
		name := cmp.Or(node.Region, r.own)
		index, isFound := slices.BinarySearchFunc(r.summaries, name, func(region Region, name string) int { return cmp.Compare(region.Name, name) })
		if !isFound {
			r.summaries = slices.Insert(r.summaries, index, Region{Name: name, hasHeardNode: name == r.own})
		}
		r.summaries[index].addNode(node)
	}
}

func (r *Region) addNode(node Node) {
	r.NodeCount++
	if r.Load += node.Load; node.IsActive {
		r.Capacity += node.getUsableCapacity()
	}
	if node.RoundTrip > 0 {
		r.RoundTrip = min(cmp.Or(r.RoundTrip, node.RoundTrip), node.RoundTrip)
	}
	r.hasHeardNode, r.hasSuspectedNode = r.hasHeardNode || node.IsHeard, r.hasSuspectedNode || node.IsSuspected
}

// Get returns the summary of the region name, which is zero for an unknown one.
func (r *Regions) Get(name string) Region {
	if index := slices.IndexFunc(r.summaries, func(region Region) bool { return region.Name == name }); index >= 0 {
		return r.summaries[index]
	}
	return Region{}
}

// ListRemote returns the other regions, sorted by name.
func (r *Regions) ListRemote() (regions []Region) {
	for _, region := range r.summaries {
		if region.Name != r.own {
			regions = append(regions, region)
		}
	}
	return regions
}

// ListNearest returns the other regions, the nearest first.
func (r *Regions) ListNearest() []Region {
	return slices.SortedStableFunc(slices.Values(r.ListRemote()), func(x, y Region) int { return cmp.Compare(x.RoundTrip, y.RoundTrip) })
}

// IsRemote reports whether a node of the region name is in another region than the deciding node.
func (r *Regions) IsRemote(name string) bool {
	return !IsSameRegion(name, r.own)
}

// IsLost calls Region.IsLost.
func (r *Regions) IsLost(name string) bool {
	return r.Get(name).IsLost()
}

// GetRoundTrip returns Region.RoundTrip, which is 0 for the deciding node's region.
func (r *Regions) GetRoundTrip(name string) time.Duration {
	return r.Get(name).RoundTrip
}
