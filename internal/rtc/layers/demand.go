package layers

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// demandHoldTime is how long a layer is encoded after its last use. It outlasts a subscriber's resume.
const demandHoldTime = 3 * time.Second

// Demand decides how many layers of one track its publisher encodes. The zero value has not decided.
type Demand struct {
	count    int
	neededAt [table.MaxLayers]time.Time
}

// GetCount returns 0 until the first UpdateCount, and then at least 1.
func (d *Demand) GetCount() int { return d.count }

// UpdateCount takes the highest spatial layer that a subscriber needs at now, and reports whether the count has changed.
// The first call also keeps the layers that are live, for the subscribers that are about to start.
func (d *Demand) UpdateCount(now time.Time, neededSpatial uint8, layers []Layer) (hasChanged bool) {
	previous, count := d.count, 1
	for spatial, layer := range layers {
		if spatial <= int(neededSpatial) || previous == 0 && layer.IsLive {
			d.neededAt[spatial] = now
		}
		if now.Sub(d.neededAt[spatial]) < demandHoldTime {
			count = spatial + 1
		}
	}
	d.count = count
	return count != previous
}
