package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The packets arrive on time, but their send times have left the history when the starved receiver reports that.
func TestKnownIssueReceiverThatStaysSecondsBehindIsLimited(t *testing.T) {
	const packetInterval, unreadCount = 2 * time.Millisecond, 2500
	var estimator Estimator
	var recorder Recorder
	for index := range 2 * unreadCount {
		now := startTime.Add(time.Duration(index) * packetInterval)
		if sequenceNumber := estimator.RecordSend(now, audioBytes); index >= unreadCount {
			recorder.RecordArrival(now.Add(-unreadCount*packetInterval), sequenceNumber-unreadCount)
		}
		if recorder.IsFeedbackDue() {
			estimator.ReceiveFeedback(now, recorder.AppendFeedback(nil, 1, 2))
		}
	}
	require.True(t, estimator.IsLimited())
}
