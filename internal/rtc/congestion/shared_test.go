package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionOfTheSendersOwnLinkLeavesNoLimit(t *testing.T) {
	link := newLoadedLink(cameraLoad, 20e6, 100*time.Millisecond)
	link.runFor(2 * time.Second)
	link.bitrate, link.estimator.IgnoresCongestion = 1e6, true
	link.runFor(time.Second)
	require.False(t, link.estimator.IsLimited())
	require.Positive(t, link.estimator.TakeDelivery(link.now).LostCount)

	link.estimator.IgnoresCongestion = false
	link.runFor(time.Second)
	require.True(t, link.estimator.IsLimited())
	link.estimator.RevokeLimit(link.now.Add(-time.Second))
	require.False(t, link.estimator.IsLimited())
}

func TestEstablishedLimitIsNeitherRevokedNorEvidence(t *testing.T) {
	link := newLoadedLink(cameraLoad, 1e6, 100*time.Millisecond)
	link.runFor(4 * time.Second)
	link.estimator.RevokeLimit(link.now.Add(-time.Second))
	require.True(t, link.estimator.IsLimited())
	require.Zero(t, link.estimator.TakeDelivery(link.now))
}

func TestOutageIsNoLossOfTheSendersLink(t *testing.T) {
	for outage, isCounted := range map[time.Duration]bool{50 * time.Millisecond: true, 300 * time.Millisecond: false} {
		link := newLoadedLink(cameraLoad, 20e6, 100*time.Millisecond)
		link.runFor(time.Second)
		link.loss = 1
		link.runFor(outage)
		link.loss = 0
		link.runFor(500 * time.Millisecond)
		require.Equal(t, isCounted, link.estimator.TakeDelivery(link.now).LostCount > 0, "an outage of %s", outage)
	}
}
