package rtpstream

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

func TestForwardedReportKeepsPublisherCaptureTime(t *testing.T) {
	// The publisher's clock is unrelated to the node's.
	const publisherTime = 123_456 << 32
	sender := new(SenderRegistry).OpenSender(videoStream)
	// Each uplink has its own RTP clock, and the last one wraps.
	for index, reportedTimestamp := range []uint32{1000, 2_000_000_000, 1<<32 - 10} {
		now, uplink := addMilliseconds(5000*index), NewReceiver(videoStream)
		uplink.ReceiveSenderReport(now, &rtcp.SenderReport{NTPTime: publisherTime, RTPTime: reportedTimestamp})
		sender.Restart(0)
		// The frame is captured 1 s after the publisher's report, and takes 300 ms longer to arrive.
		frame, _ := sender.Rewrite(now.Add(1300*time.Millisecond), Packet{Timestamp: reportedTimestamp + videoClockRate, RandomAccess: true})
		report := sender.BuildReport(now.Add(3*time.Second), uplink.ClockReference())
		frameAge := time.Duration(report.RTPTime-frame.Timestamp) * time.Second / videoClockRate
		require.Equal(t, publisherTime+convertToNTP(time.Second), report.NTPTime-convertToNTP(frameAge), "uplink %d", index)
	}
}

func TestRestartKeepsTimestampOffsetOfContinuingClock(t *testing.T) {
	const ticksPerMs = videoClockRate / 1000
	for name, test := range map[string]struct{ pauseMs, sourceStepMs, expectedStepMs int }{
		"the delay grew":          {3000, 2700, 2700},
		"the delay shrank":        {20, 1000, 1000},
		"the clock was stopped":   {500, 33, 500},
		"the clock is ahead":      {3000, 60_000, 3000},
		"the clock is behind":     {60_000, 50_000, 60_000},
		"the clock went backward": {100, -100, 100},
	} {
		sender := new(SenderRegistry).OpenSender(videoStream)
		sender.Rewrite(startTime, Packet{RandomAccess: true})
		sender.Restart(1)
		packet, _ := sender.Rewrite(addMilliseconds(test.pauseMs), Packet{Index: 1, Timestamp: uint32(test.sourceStepMs * ticksPerMs), RandomAccess: true})
		require.EqualValues(t, test.expectedStepMs*ticksPerMs, packet.Timestamp, name)
	}
}

func TestRestartNeverRepeatsTimestamp(t *testing.T) {
	sender := new(SenderRegistry).OpenSender(videoStream)
	sender.Rewrite(startTime, Packet{Timestamp: 1000, RandomAccess: true})
	sender.Restart(1)
	packet, _ := sender.Rewrite(startTime, Packet{Index: 1, Timestamp: 1000, RandomAccess: true})
	require.EqualValues(t, 1001, packet.Timestamp)
}
