package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Without a limit, and so without lost video, this receiver would stay 5 s behind.
func TestKnownIssueReceiverThatStaysSecondsBehindIsLimited(t *testing.T) {
	require.True(t, limitsLateReader(1))
}

// The packets that a frame lost are retransmitted in the middle of the next one. The copies occupy the link but have
// no feedback, so the estimate counts their time and omits most of their bytes.
func TestKnownIssueRetransmissionsLowerTheFirstLimit(t *testing.T) {
	const (
		bitrate, datagramBytes                = 950e3, 1236
		framePacketCount, retransmissionIndex = 14, 6
		frameInterval, packetInterval         = 200 * time.Millisecond, 2 * time.Millisecond
		screenBitrate                         = 8 * (datagramBytes + packetOverheadBytes) * framePacketCount * float64(time.Second/frameInterval)
	)
	measureFirstLimit := func(retransmitPacket func(*modelLink)) float64 {
		link := newLoadedLink(modelLoad{frameIntervalMilliseconds: 1}, bitrate, 100*time.Millisecond)
		lostCount := 0
		for step := 0; step < 2500 && !link.estimator.IsLimited(); step++ {
			packetIndex := step % int(frameInterval/packetInterval)
			for ; packetIndex == retransmissionIndex && lostCount > 0; lostCount-- {
				retransmitPacket(link)
			}
			if packetIndex < framePacketCount && !link.sendPacket(datagramBytes) {
				lostCount++
			}
			link.runFor(packetInterval)
		}
		return link.estimator.Limit()
	}

	// The control puts the same datagrams on the link, each with a transport-wide sequence number.
	numberedLimit := measureFirstLimit(func(link *modelLink) { link.sendPacket(datagramBytes) })
	require.InEpsilon(t, capacityFraction*bitrate, numberedLimit, 0.05)
	require.Greater(t, numberedLimit, screenBitrate)

	unnumberedLimit := measureFirstLimit(func(link *modelLink) {
		link.estimator.RecordUnnumberedSend(link.now, datagramBytes)
		link.transmitDatagram(datagramBytes)
	})
	require.InEpsilon(t, 0.5*numberedLimit, unnumberedLimit, 0.2)
	require.Less(t, unnumberedLimit, 0.8*screenBitrate)
}

// A queue of less than maxQueueDelay looks like one that was full from the start, so the verification takes the
// random loss for its overflow.
func TestKnownIssueRandomLossLowersACorrectLimitBehindAShortQueue(t *testing.T) {
	firstLimit, lastLimit := measureLimitsUnderLoss(t, 30*time.Millisecond, 0)
	require.InEpsilon(t, 0.75*firstLimit, lastLimit, 0.1)
}
