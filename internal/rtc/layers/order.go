package layers

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// Order finds the layers that a publisher has not listed smallest first. The zero value has seen no packet.
//
// A height changes only at a keyframe, so it was valid from then until the layer's last packet. Two layers are compared
// only if those periods overlap: a layer that has stopped may have the height of an earlier source.
type Order struct {
	layers [table.MaxLayers]knownHeight
}

type knownHeight struct {
	height                int
	validFrom, validUntil time.Time
}

// AddSample records a packet that arrived at now. It returns a layer that must change places with the sample's, and then
// continues as if they had. Layers of equal height keep their order.
func (o *Order) AddSample(now time.Time, sample Sample) (otherSpatial uint8, needsSwap bool) {
	spatial := sample.Level.Spatial
	current := &o.layers[spatial]
	if sample.Height != 0 && sample.Height != current.height {
		current.height, current.validFrom = sample.Height, now
	}
	current.validUntil = now
	for index := range o.layers {
		other := &o.layers[index]
		isInverted := (index-int(spatial))*(other.height-current.height) < 0
		if isInverted && min(current.height, other.height) > 0 && other.validUntil.After(current.validFrom) {
			*current, *other = *other, *current
			return uint8(index), true
		}
	}
	return 0, false
}

// SwapLayers exchanges all that m knows of two spatial layers.
func (m *Monitor) SwapLayers(first, second uint8) {
	m.Layers[first], m.Layers[second] = m.Layers[second], m.Layers[first]
	m.states[first], m.states[second] = m.states[second], m.states[first]
}
