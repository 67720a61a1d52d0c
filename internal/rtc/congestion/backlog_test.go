package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// limitsLateReader models a receiver whose packets arrive on time. It stalls for 5 s, and then reads readsPerPacket
// packets for each one that is sent.
func limitsLateReader(readsPerPacket int) bool {
	const packetInterval, unreadCount = 2 * time.Millisecond, 2500
	var estimator Estimator
	var recorder Recorder
	readCount := 0
	for index := range 3 * unreadCount {
		now := startTime.Add(time.Duration(index) * packetInterval)
		estimator.RecordSend(now, audioBytes)
		for ; readCount < min(readsPerPacket*(index-unreadCount), index); readCount++ {
			recorder.RecordArrival(startTime.Add(time.Duration(readCount)*packetInterval), uint16(readCount))
			if recorder.IsFeedbackDue() {
				estimator.ReceiveFeedback(now, recorder.AppendFeedback(nil, 1, 2))
			}
		}
	}
	return estimator.IsLimited()
}

func TestReceiverThatCatchesUpAfterAStallIsNotLimited(t *testing.T) {
	require.False(t, limitsLateReader(2))
}
