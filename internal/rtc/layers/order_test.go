package layers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOrderSwapsOnlyLayersThatAreInvertedAtOneTime(t *testing.T) {
	type packet struct {
		spatial uint8
		height  int
	}
	for name, test := range map[string]struct {
		packets           []packet
		expectedSwapCount int
	}{
		"smallest first":                 {[]packet{{0, 180}, {1, 360}, {0, 0}, {1, 0}}, 0},
		"largest first":                  {[]packet{{0, 360}, {1, 180}, {0, 0}, {0, 0}, {1, 0}}, 1},
		"equal heights":                  {[]packet{{0, 720}, {1, 720}, {0, 0}, {1, 0}}, 0},
		"no keyframe yet":                {[]packet{{0, 720}, {1, 0}, {0, 0}, {1, 0}}, 0},
		"a larger source":                {[]packet{{0, 90}, {1, 180}, {0, 360}, {1, 720}, {0, 0}, {1, 0}}, 0},
		"a stopped layer of a past size": {[]packet{{0, 90}, {1, 180}, {0, 360}, {0, 0}, {0, 0}}, 0},
	} {
		var order Order
		swapCount := 0
		for index, p := range test.packets {
			if _, needsSwap := order.AddSample(time.UnixMilli(int64(index)), Sample{Level: Level{Spatial: p.spatial}, Height: p.height}); needsSwap {
				swapCount++
			}
		}
		require.Equal(t, test.expectedSwapCount, swapCount, name)
	}
}
