package scenario

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// defaultRegionRTT is about the round trip across a continent.
const defaultRegionRTT = 80 * time.Millisecond

// The actions that apply to all nodes and store members of Event.Region.
const (
	KillRegion      Action = "kill_region"
	PauseRegion     Action = "pause_region"
	PartitionRegion Action = "partition_region"
)

var regionActions = []Action{KillRegion, PauseRegion, PartitionRegion}

// IsRegionAction reports whether the action applies to Event.Region.
func (a Action) IsRegionAction() bool {
	return slices.Contains(regionActions, a)
}

func (c *Cluster) parseRegionCount(v value) {
	c.Regions = layout.Regions{Count: v.parseInteger(1, c.NodeCount), RTT: defaultRegionRTT}
}

func (c *Cluster) parseRegionRTT(v value) {
	c.requireRegions(v)
	c.Regions.RTT = v.parseDuration(0, layout.MaxRegionRTT)
}

func (c *Cluster) requireRegions(v value) {
	if c.Regions.Count == 0 {
		v.failf("key regions of the cluster is required with it")
	}
}

// parseRegion also sets the default of AddedRTTs.
func (g *Group) parseRegion(v value, cluster Cluster) {
	cluster.requireRegions(v)
	index := v.parseInteger(0, cluster.Regions.Count-1)
	g.Region, g.AddedRTTs = layout.FormatRegion(index), make([]time.Duration, cluster.Regions.Count)
	for other := range g.AddedRTTs {
		if other != index {
			g.AddedRTTs[other] = cluster.Regions.RTT
		}
	}
}

func (g *Group) parseAddedRTTs(v value, cluster Cluster) {
	cluster.requireRegions(v)
	g.AddedRTTs = nil
	for _, item := range v.parseList(1) {
		g.AddedRTTs = append(g.AddedRTTs, item.parseDuration(0, maxLinkDelay))
	}
	if len(g.AddedRTTs) != cluster.Regions.Count {
		v.reject("a list of %d durations, one for each region", cluster.Regions.Count)
	}
}

// GetMaxRTT returns the participant's RTT to the most distant region, without jitter.
func (p Participant) GetMaxRTT() time.Duration {
	return p.Network.RTT + slices.Max(append([]time.Duration{0}, p.Group.AddedRTTs...))
}
