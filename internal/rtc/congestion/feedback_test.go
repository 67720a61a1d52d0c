package congestion

import (
	"testing"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var startTime = time.Unix(1_800_000_000, 0)

// drawArrivals returns packets in sequence order, with loss, reordered arrival times and pauses.
func drawArrivals(t *rapid.T, maxTicks int) (reports []packetReport) {
	next := packetReport{sequenceNumber: rapid.Uint16().Draw(t, "first"), arrivalTime: time.Minute}
	for range rapid.IntRange(1, 600).Draw(t, "count") {
		reports = append(reports, next)
		next.sequenceNumber += rapid.SampledFrom([]uint16{1, 1, 1, 2, 30}).Draw(t, "step")
		next.arrivalTime += tickDuration * time.Duration(rapid.SampledFrom([]int{0, 3, 255, 256, -1, maxTicks}).Draw(t, "ticks"))
		next.arrivalTime = max(next.arrivalTime, time.Minute)
	}
	return reports
}

func appendReceived(reports []packetReport, message []byte, clockOffset time.Duration) []packetReport {
	parseFeedback(message, func(report packetReport) {
		if report.arrivalTime += clockOffset; !report.isLost {
			reports = append(reports, report)
		}
	})
	return reports
}

func TestRecordedArrivalsAreParsedByUsAndByPion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := drawArrivals(t, 40_000)
		last := expected[len(expected)-1]
		expected = append(expected, packetReport{sequenceNumber: last.sequenceNumber + 1, arrivalTime: last.arrivalTime + 2*maxFeedbackInterval})
		var recorder Recorder
		var actual []packetReport
		deltaCount := 0
		for _, report := range expected {
			for recorder.RecordArrival(startTime.Add(report.arrivalTime), report.sequenceNumber); recorder.IsFeedbackDue(); {
				message := recorder.AppendFeedback(nil, 1, 2)
				require.True(t, IsFeedback(message))
				require.Less(t, len(message), 1000)
				actual = appendReceived(actual, message, time.Minute)
				var parsed rtcp.TransportLayerCC
				require.NoError(t, parsed.Unmarshal(message))
				deltaCount += len(parsed.RecvDeltas)
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, len(expected), deltaCount)
	})
}

func TestFeedbackFromPionIsParsed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, recorder := drawArrivals(t, 1000), twcc.NewRecorder(1)
		for _, report := range expected {
			recorder.Record(2, report.sequenceNumber, report.arrivalTime.Microseconds())
		}
		var actual []packetReport
		for _, packet := range recorder.BuildFeedbackPacket() {
			message, err := packet.Marshal()
			require.NoError(t, err)
			actual = appendReceived(actual, message, 0)
		}
		require.Equal(t, expected, actual)
	})
}

func TestRecorderRestartsAfterAJumpInEitherDirection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var recorder Recorder
		now, sequenceNumber := startTime, uint16(0)
		for _, step := range rapid.SliceOf(rapid.Int16()).Draw(t, "steps") {
			now, sequenceNumber = now.Add(time.Second), sequenceNumber+uint16(step)
			for recorder.RecordArrival(now, sequenceNumber); recorder.IsFeedbackDue(); {
				require.NotEmpty(t, appendReceived(nil, recorder.AppendFeedback(nil, 1, 2), 0))
			}
			require.Less(t, len(recorder.arrivals), maxStatusCount)
		}
	})
}

func FuzzReceiveFeedback(f *testing.F) {
	f.Add([]byte("\x8f\xcd\x00\x05\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00\x00\x02\x00\x00\x00\x00\xd4\x00\x01\x02"))
	f.Add([]byte("\x8f\xcd\x00\x05\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00\x3f\xfe\x00\x00\x00\x00\x1f\xff\x7f\xff"))
	f.Fuzz(func(t *testing.T, message []byte) {
		var estimator Estimator
		for range 100 {
			estimator.RecordSend(startTime, 1000)
		}
		estimator.ReceiveFeedback(startTime, message)
		require.Positive(t, estimator.Limit())
	})
}

func TestRecorderIgnoresRepeatedAndOldNumbers(t *testing.T) {
	var recorder Recorder
	var expected []packetReport
	for i := range uint16(minFeedbackPackets) {
		report := packetReport{sequenceNumber: 5000 + i, arrivalTime: time.Duration(i) * minFeedbackInterval}
		expected = append(expected, report)
		for _, sequenceNumber := range []uint16{report.sequenceNumber, 5000, 1000} {
			recorder.RecordArrival(startTime.Add(report.arrivalTime), sequenceNumber)
		}
	}
	require.Equal(t, expected, appendReceived(nil, recorder.AppendFeedback(nil, 1, 2), 0))

	recorder.RecordArrival(startTime.Add(time.Minute), 1000)
	require.True(t, recorder.IsFeedbackDue(), "the numbers may have wrapped during the silence")
}
