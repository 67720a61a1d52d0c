package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The node ignores a subscriber's keyframe requests while IsCatchingUp, although a keyframe would replace the backlog.
// Check 3 of a load test allows 5 s without a picture.
func TestKnownIssueBacklogSuppressesKeyframeRequestsForOverFiveSeconds(t *testing.T) {
	// The pacer sends 1.08 times the limit, which the stream uses up.
	const framePacketCount, frameInterval = 25, 27 * packetDuration
	const backlogCount = uint64(time.Second / packetDuration)
	p := newTestPacer()
	p.addFrame(0, 0, backlogCount, false)
	for index, end := backlogCount, p.now.Add(6*time.Second); p.now.Before(end); index += framePacketCount {
		p.addFrame(0, index, framePacketCount, false)
		p.runFor(frameInterval)
		require.True(t, p.IsCatchingUp(p.now, &p.senders[0], 0))
	}
}
