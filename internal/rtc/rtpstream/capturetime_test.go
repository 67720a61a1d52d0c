package rtpstream

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

func TestCaptureTimeFollowsTheLastSenderReport(t *testing.T) {
	// NTP's seconds wrap in 2036.
	for _, year := range []int{2027, 2040} {
		receiver, reportedAt := NewReceiver(videoStream), time.Date(year, 1, 2, 3, 4, 5, 6e8, time.UTC)
		require.Zero(t, receiver.ComputeCaptureTime(startTime, 0))
		receiver.ReceiveSenderReport(startTime, &rtcp.SenderReport{NTPTime: NewClockReference(reportedAt, 0).ntpTime, RTPTime: 10})
		require.WithinDuration(t, reportedAt.Add(time.Second), receiver.ComputeCaptureTime(startTime, 10+videoClockRate), time.Microsecond)
		require.WithinDuration(t, reportedAt.Add(-time.Second), receiver.ComputeCaptureTime(startTime, 1<<32+10-videoClockRate), time.Microsecond)
		require.Zero(t, receiver.ComputeCaptureTime(startTime.Add(maxReportAge+1), 10))
	}
}
