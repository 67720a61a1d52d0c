package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

func TestContinuedLinkSetsTheFeedbackClockBackAndRejectsOldIndexes(t *testing.T) {
	startedAt, previous, next := time.Unix(1000, 0), NewSession(), NewSession()
	previous.arrivals.RecordArrival(startedAt, 1)
	for _, history := range previous.listWindowHistories() {
		require.True(t, history.addWindow(7, rtpstream.ReplayWindow{}, 1).Accept(70_000))
	}
	takenAt, now := startedAt.Add(10*time.Second), startedAt.Add(11*time.Second)
	next.ContinueLink(takenAt, previous.GetLink(takenAt))

	next.arrivals.RecordArrival(now, 500)
	require.Equal(t, previous.arrivals.GetClock(now)-feedbackClockOffset, next.arrivals.GetClock(now))
	for _, history := range next.listWindowHistories() {
		require.False(t, history.findWindow(7).Accept(69_999))
		require.True(t, history.findWindow(7).Accept(70_001))
	}
}
