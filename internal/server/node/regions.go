package node

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/wovenleaf/rsfu/internal/cluster/placement"
)

// regionLog keeps the last cluster.RegionsChanged, and logs when a region is lost or heard again. It is safe for concurrent use.
type regionLog struct {
	mutex   sync.Mutex
	regions []placement.Region
}

func (l *regionLog) recordRegions(logger *slog.Logger, regions []placement.Region) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, region := range regions {
		wasLost := slices.ContainsFunc(l.regions, func(previous placement.Region) bool { return previous.Name == region.Name && previous.IsLost() })
		if region.IsLost() && !wasLost {
			logger.Warn("region lost", "region", region.Name, "nodes", region.NodeCount)
		} else if wasLost && !region.IsLost() {
			logger.Info("region heard again", "region", region.Name)
		}
	}
	l.regions = regions
}

func (l *regionLog) getRegions() []placement.Region {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.regions
}
