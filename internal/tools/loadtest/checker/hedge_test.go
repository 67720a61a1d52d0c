package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestHedgedAudioMustLoseNothingInACrash(t *testing.T) {
	for name, test := range map[string]struct {
		hedgesAudio, hasStoreFault bool
		outage                     time.Duration
		expectedCount              int
	}{
		"both microphones lose packets": {hedgesAudio: true, outage: 200 * time.Millisecond, expectedCount: 2},
		"nothing is lost":               {hedgesAudio: true},
		"nodes of another release":      {outage: 200 * time.Millisecond},
		"a late activation":             {hedgesAudio: true, outage: 1500 * time.Millisecond},
		"another fault":                 {hedgesAudio: true, hasStoreFault: true, outage: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilderWithSettings(t, history.Settings{HedgesAudio: test.hedgesAudio})
			b.linkAll()
			if test.hasStoreFault {
				b.pauseStoreMember("store-0")()
			}
			b.crashOwner()
			b.advance(test.outage)
			b.activateAll()
			b.advance(packetInterval)
			b.promoteAll()
			violations := b.finishRun().Violations
			require.Len(t, violations, test.expectedCount)
			for _, violation := range violations {
				require.Contains(t, violation.Detail, "although both ends had a standby link")
			}
		})
	}
}
