package mediaclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneLostCheckOfAnIdleTransportCausesNoProbe(t *testing.T) {
	const roundTripTime = 80 * time.Millisecond
	var detector silenceDetector
	now := time.Now()
	for range 3 {
		detector.recordResponse()
		detector.recordCheck(now, roundTripTime)
		require.Zero(t, detector.probeAt)
	}
	detector.recordCheck(now, roundTripTime)
	require.Equal(t, now.Add(roundTripTime+checkTimeoutMargin), detector.probeAt)

	detector.recordResponse()
	detector.recordEndOfRTP()
	detector.recordCheck(now, roundTripTime)
	require.Equal(t, now.Add(roundTripTime+checkTimeoutMargin), detector.probeAt, "the check that follows the end of RTP suffices")
}
