package rtpstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

func TestNextFeedbackTimeSkipsOnlyPollsWithoutAnEffect(t *testing.T) {
	const roundTripTime = 100 * time.Millisecond
	listNACKTimes := func(findNext func(*Receiver, time.Time) time.Time) (nackTimes []time.Duration, pollCount int) {
		receiver, start := NewReceiver(table.Stream{SSRC: 1}), time.Unix(1000, 0)
		receiver.Receive(start, Packet{Index: 0, RandomAccess: true})
		receiver.Receive(start, Packet{Index: 2})
		for now := start; receiver.NeedsFeedback(); now = findNext(&receiver, now) {
			if pollCount++; len(receiver.AppendFeedback(nil, now, roundTripTime, 2)) > 0 {
				nackTimes = append(nackTimes, now.Sub(start))
			}
		}
		return nackTimes, pollCount
	}
	expected, _ := listNACKTimes(func(_ *Receiver, now time.Time) time.Time { return now.Add(FeedbackInterval) })
	require.Len(t, expected, maxNACKAttempts)
	nackTimes, pollCount := listNACKTimes((*Receiver).FindNextFeedbackTime)
	require.Equal(t, expected, nackTimes)
	require.Equal(t, maxNACKAttempts+2, pollCount, "one poll precedes the first NACK, and one abandons the packet")
}
