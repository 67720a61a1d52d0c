package rtpstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSenderReportsRelateTheClocksOfTwoLayers(t *testing.T) {
	const clockDifference = 3_000_000_000
	sender := new(SenderRegistry).OpenSender(videoStream)
	sender.EnableLayers()
	sender.Rewrite(startTime, Packet{Timestamp: 1000, RandomAccess: true})
	previous, next := NewClockReference(startTime, 1000), NewClockReference(startTime.Add(-time.Second), 1000+clockDifference-videoClockRate)
	sender.SwitchSource(7, previous, next)
	packet, _ := sender.Rewrite(addMilliseconds(60), Packet{Index: 7, Timestamp: 4000 + clockDifference, RandomAccess: true})
	require.EqualValues(t, 4000, packet.Timestamp, "the keyframe's delay of 27 ms does not reach the timestamp")
}
