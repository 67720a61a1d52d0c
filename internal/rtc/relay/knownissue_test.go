package relay_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/relay"
)

// The flows of one transport may together send more than the relay's total, and need no answer for that.
func TestKnownIssueOneTransportExhaustsTheByteLimitOfARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The lower rates keep the ratio of the default ones, and shorten the test.
		const divisor = 256
		limits := relay.DefaultLimits
		limits.UplinkBytesPerSecond, limits.BytesPerSecond = limits.UplinkBytesPerSecond/divisor, limits.BytesPerSecond/divisor
		r := relay.New[int](limits)
		other := openFlow(t, r, -1, "other")
		other.sendFromTarget(audio)
		require.Len(t, other.atClient, 1)
		for source := range limits.FlowsPerTransport {
			openFlow(t, r, source, "transport")
			for range limits.UplinkBytesPerSecond / 500 {
				r.ForwardDatagram(time.Now(), source, check)
			}
		}
		other.sendFromTarget(audio)
		require.Len(t, other.atClient, 1)
	})
}
