package mediaclient

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
)

func TestNewSocketForgetsTheSendLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := new(silentNetwork).connectTo(t, "127.0.0.1:1")
		defer conn.Close()
		synctest.Wait()
		var recorder congestion.Recorder
		conn.mutex.Lock()
		for index := range time.Duration(200) { // The path carries half of the rate.
			sentAt, arrivedAt := time.Now().Add(index*5*time.Millisecond), time.Now().Add(index*10*time.Millisecond)
			if recorder.RecordArrival(arrivedAt, conn.session.Estimator.RecordSend(sentAt, 1200)); recorder.IsFeedbackDue() {
				conn.session.Estimator.ReceiveFeedback(arrivedAt, recorder.AppendFeedback(nil, 1, 1))
			}
		}
		conn.mutex.Unlock()
		require.Less(t, conn.GetSendLimit(), math.Inf(1))

		conn.Rebind()
		synctest.Wait()
		require.True(t, math.IsInf(conn.GetSendLimit(), 1))
	})
}
