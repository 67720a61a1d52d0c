package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Without a limit, and so without lost video, this receiver would stay 5 s behind.
func TestKnownIssueReceiverThatStaysSecondsBehindIsLimited(t *testing.T) {
	require.True(t, limitsLateReader(1))
}

// Check 8 of a load test allows 21 s of pauses. Two overloads of under 2 s each exceed that.
func TestKnownIssueReturningOverloadPausesVideoForOver21Seconds(t *testing.T) {
	var shedder Shedder
	now := startTime
	for range 2 {
		for !shedder.IsShedding() {
			now = now.Add(maxVideoDelay)
			shedder.RecordBatch(now, maxVideoDelay)
		}
		for shedder.IsShedding() {
			now = now.Add(5 * time.Millisecond)
			shedder.RecordBatch(now, 5*time.Millisecond)
		}
	}
	require.Greater(t, now.Sub(startTime), 25*time.Second)
}
