package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The model's loss stands for video that audio has overtaken in the sender's TCP queue.
func TestReportedLossDoesNotLimitAReliablePath(t *testing.T) {
	for _, isReliable := range []bool{false, true} {
		link := newLoadedLink(cameraLoad, 1e9, time.Second)
		if link.loss = 0.5; isReliable {
			link.estimator.RecordReliablePath()
		}
		require.Equal(t, isReliable, link.runFor(5*time.Second).pauseCount == 0)
	}
}

func TestReliablePathRecoversFromARecordedCapacity(t *testing.T) {
	link := newLoadedLink(cameraLoad, 1e9, time.Second)
	link.estimator.RecordReliablePath()
	link.runFor(time.Second)
	link.estimator.RecordCapacity(link.now, 500e3)
	require.Equal(t, 1, link.runFor(time.Second).pauseCount)
	require.Less(t, link.measureRecoveryTime(), 6*time.Second)
}
