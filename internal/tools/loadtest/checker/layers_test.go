package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func (b *builder) switchLayer(height int, hasKeyframe bool, duration time.Duration) {
	b.sources["camera"].height, b.sources["camera"].needsKeyframe = height, hasKeyframe
	b.advance(duration)
}

func TestLayerSwitchWithoutAKeyframeIsAViolation(t *testing.T) {
	invalidHistory{checks: []int{8}, detail: "changed from height 180 to 720", build: func(b *builder) {
		b.switchLayer(180, true, 2*time.Second)
		b.switchLayer(720, false, 2*time.Second)
	}}.runTest(t)
}

func TestPlayingTimeIsMeasuredByLayerAndApartForAPinnedCamera(t *testing.T) {
	b := newBuilder(t)
	b.join(history.ClientInfo{Identity: "carol", PinnedIdentity: "alice"})
	b.switchLayer(180, true, time.Second)
	b.switchLayer(720, true, 3*time.Second)
	playout := measureRun(b).Playout

	for _, times := range []LayerTimes{playout.Layers, playout.PinnedLayers} {
		assert.Equal(t, []int64{10, 30}, []int64{int64(times[180].Round(packetInterval) / packetInterval), int64(times[720].Round(packetInterval) / packetInterval)})
	}
	assert.Equal(t, 4*time.Second, playout.PinnedPresence.Round(packetInterval))
}
