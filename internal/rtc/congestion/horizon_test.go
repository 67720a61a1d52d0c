package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairHorizonCoversEveryUnconfirmedPacket(t *testing.T) {
	for name, test := range map[string]struct {
		// feedback has the packets that each message reports as received. A message that starts with -1 is lost.
		feedback [][]int
		expected time.Duration
	}{
		"all confirmed":    {[][]int{{0, 1}, {2}}, 0},
		"last unconfirmed": {[][]int{{0, 1}}, time.Second},
		"packet lost":      {[][]int{{0, 2}}, lossHorizon},
		"feedback lost":    {[][]int{{-1, 0, 1}, {2}}, lossHorizon},
	} {
		t.Run(name, func(t *testing.T) {
			var estimator Estimator
			var recorder Recorder
			now := time.Unix(1_800_000_000, 0)
			for range 3 {
				estimator.RecordSend(now, 100)
			}
			for _, numbers := range test.feedback {
				for _, number := range numbers {
					recorder.RecordArrival(now, uint16(max(number, 0)))
				}
				if message := recorder.AppendFeedback(nil, 1, 2); numbers[0] >= 0 {
					estimator.ReceiveFeedback(now, message)
				}
			}
			require.Equal(t, test.expected, estimator.UpdateRepairHorizon(now.Add(time.Second)))
			if test.expected == lossHorizon {
				require.Equal(t, lossHorizon-time.Second, estimator.UpdateRepairHorizon(now.Add(11*time.Second)))
			}
		})
	}
}
