package layers

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// restartAllowance delays the stall timeout of a layer that is no longer omitted, by the time in which the publisher learns that.
const restartAllowance = time.Second

// Set has the bit 1 << spatial for each of its layers.
type Set uint8

// AllLayers has every layer.
const AllLayers Set = 1<<table.MaxLayers - 1

// Contains reports whether s has the layer spatial.
func (s Set) Contains(spatial uint8) bool { return s&(1<<spatial) != 0 }

// Omission decides which layers below the largest one in use a publisher need not encode. The zero value omits none.
type Omission struct {
	omitted Set
	// neededAt is zero until the first Update.
	neededAt [table.MaxLayers]time.Time
}

// GetOmitted returns the result of the last Update.
func (o *Omission) GetOmitted() Set { return o.omitted }

// Update takes the layers that subscribers need at now, and the largest that any receives. It reports whether the result
// has changed. After a move of the room, a layer that is not live was omitted by the previous node, and stays so.
func (o *Omission) Update(now time.Time, needed Set, largestUsed uint8, layers []Layer) (hasChanged bool) {
	previous := o.omitted
	o.omitted = 0
	for index, layer := range layers {
		spatial, neededAt := uint8(index), &o.neededAt[index]
		switch isArriving := layer.IsLive && !previous.Contains(spatial); {
		case needed.Contains(spatial), isArriving && (neededAt.IsZero() || spatial >= largestUsed):
			*neededAt = now
		case spatial < largestUsed && now.Sub(*neededAt) >= demandHoldTime:
			o.omitted |= 1 << spatial
		}
	}
	return o.omitted != previous
}

// SetOmitted makes the omitted layers count as live, with their last bitrates. An allocation can thus choose one, which
// restarts it, and its subscriber keeps the current layer until then.
func (m *Monitor) SetOmitted(now time.Time, omitted Set) {
	for index := range m.Layers {
		switch state, spatial := &m.states[index], uint8(index); {
		case omitted.Contains(spatial):
			m.Layers[index].IsLive, state.isStalled = true, false
		case m.omitted.Contains(spatial):
			state.missedAt, state.windowStartedAt, state.byteCounts = now.Add(restartAllowance), now, [FullFrameRate + 1]int{}
		}
	}
	m.omitted = omitted
}
