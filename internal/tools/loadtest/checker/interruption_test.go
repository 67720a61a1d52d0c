package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestInterruptionCountsTheGapTheLossAndTheKeyframes(t *testing.T) {
	b := newBuilder(t)
	b.advance(time.Second)
	b.killOwner()
	b.advance(500 * time.Millisecond)
	b.resumeAll()
	b.advance(2 * observationMargin)

	samples := measureRun(b).Interruptions[history.KillNode]
	require.Len(t, samples, 2)
	alice, bob := samples[0], samples[1]
	assert.Equal(t, 500*time.Millisecond+packetInterval, bob.AudioGap.Round(time.Millisecond))
	assert.EqualValues(t, 500*time.Millisecond/packetInterval, bob.AudioPacketsLost)
	assert.InDelta(t, int((bob.Restore+observationMargin)/packetInterval), bob.AudioPacketsDue, 1)
	assert.Equal(t, []int{1, 1}, []int{alice.VideoCount, alice.KeyframeCount})
}

func TestAudioGapWithoutLossIsMeasured(t *testing.T) {
	for _, stall := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		b := newBuilder(t)
		b.advance(time.Second)
		b.bob.record.StartFault(history.SwitchNetwork)()
		b.bob.resume()
		b.advance(300 * time.Millisecond)
		b.bob.delayPackets("microphone", stall)

		samples := measureRun(b).Interruptions[history.SwitchNetwork]
		require.Len(t, samples, 1)
		assert.Equal(t, stall, samples[0].AudioGap.Round(time.Millisecond))
		assert.Zero(t, samples[0].AudioPacketsLost)
	}
}
