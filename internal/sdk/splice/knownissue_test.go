package splice_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/splice"
)

// The owner stalls after frame 0, and the standby delivers the frames from 5 on. Frames are 20 ms apart.
func TestKnownIssueShortStallOfTheOwnerLosesItsBacklog(t *testing.T) {
	const frameTicks, lastFrame = 960, 14
	splicer := splice.New(false)
	splicer.RewriteHeader(time.UnixMilli(0), 1, &rtp.Header{SSRC: 1})
	for frame := uint32(5); frame <= lastFrame; frame++ {
		splicer.RewriteHeader(time.UnixMilli(int64(20*frame)), 2, &rtp.Header{SSRC: 2, SequenceNumber: uint16(frame - 5), Timestamp: frame * frameTicks})
	}
	backlog := &rtp.Header{SSRC: 1, SequenceNumber: 1, Timestamp: frameTicks}
	require.True(t, splicer.IsLate(time.UnixMilli(20*lastFrame), 1, backlog))
	require.True(t, splicer.DropIfStale(1, backlog))
}
