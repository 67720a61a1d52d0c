package client

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The room moves from node 1 to node 2, and node 2 plans the return before its first packet has arrived.
func TestQuickReturnDeliversFramesInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		arrivals                              []frameArrival
		expectedIndexes, expectedMilliseconds []int
	}{
		"the return waits for the slower node": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, moveEvent}, {80, 1, 4}, {100, 1, 5}, {220, 2, 2}, {240, 2, 3}},
			[]int{0, 1, 2, 3, 4, 5}, []int{0, 20, 220, 240, 240, 240},
		},
		"the slower node keeps its timestamps despite a delay of 280 ms": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, moveEvent}, {80, 1, 4}, {320, 2, 2}, {340, 2, 3}},
			[]int{0, 1, 2, 3, 4}, []int{0, 20, 320, 340, 340},
		},
		"only the first gap waits": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, moveEvent}, {80, 1, 4}, {1000, 1, 50}}, []int{0, 1, 4, 50}, []int{0, 20, 330, 1000},
		},
		"a packet beyond the gap ends the wait": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, moveEvent}, {80, 1, 4}, {100, 2, 5}}, []int{0, 1, 4, 5}, []int{0, 20, 100, 100},
		},
		"a gap does not wait if the owner has delivered": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 1, moveEvent}, {80, 1, 4}}, []int{0, 1, 4}, []int{0, 20, 80},
		},
		"a gap does not wait once the slower node has delivered": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {30, 2, moveEvent}, {40, 2, 2}, {60, 2, 3}, {200, 2, 10}}, []int{0, 1, 2, 3, 10}, []int{0, 20, 40, 60, 200},
		},
		"a return does not overtake the held packets of a faster node": {
			[]frameArrival{{0, 1, 0}, {20, 1, 1}, {60, 2, 3}, {80, 2, 4}, {100, 1, 5}}, []int{0, 1, 3, 4, 5}, []int{0, 20, 100, 100, 100},
		},
	} {
		for kind, getPictureID := range map[string]func(int) int{"audio": nil, "video": func(frameIndex int) int { return frameIndex }} {
			frameIndexes, milliseconds := playPlannedMove(t, test.arrivals, getPictureID)
			assert.Equal(t, test.expectedIndexes, frameIndexes, "%s: %s", kind, name)
			assert.Equal(t, test.expectedMilliseconds, milliseconds, "%s: %s", kind, name)
		}
	}
}
