package splice_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/sdk/splice"
)

// The owner stalls after frame 0, and the standby delivers the frames from 5 on. Frames are 20 ms apart.
func TestKnownIssueShortStallOfTheOwnerLosesItsBacklog(t *testing.T) {
	const frameTicks, lastFrame = 960, 14
	splicer := splice.New(codec.Opus)
	splicer.RewriteHeader(time.UnixMilli(0), 1, &rtp.Header{SSRC: 1})
	for frame := uint32(5); frame <= lastFrame; frame++ {
		splicer.RewriteHeader(time.UnixMilli(int64(20*frame)), 2, &rtp.Header{SSRC: 2, SequenceNumber: uint16(frame - 5), Timestamp: frame * frameTicks})
	}
	backlog := &rtp.Header{SSRC: 1, SequenceNumber: 1, Timestamp: frameTicks}
	require.True(t, splicer.IsLate(time.UnixMilli(20*lastFrame), 1, backlog))
	require.True(t, splicer.DropIfStale(1, backlog))
}

// mayAudioOvertake gives node 1 two packets that are lastStep ms apart, and node 2 one whose timestamp is nextStep ms later.
func mayAudioOvertake(lastStep, nextStep int) bool {
	splicer, now := splice.New(codec.Opus), time.UnixMilli(int64(lastStep))
	splicer.RewriteHeader(time.UnixMilli(0), 1, &rtp.Header{})
	splicer.RewriteHeader(now, 1, &rtp.Header{SequenceNumber: 1, Timestamp: uint32(48 * lastStep)})
	return splicer.MayOvertake(now, 2, &rtp.Packet{Header: rtp.Header{Timestamp: uint32(48 * (lastStep + nextStep))}})
}

// The silence counts as the usual step, so the next node's packet does not appear to skip any.
func TestKnownIssueAudioAfterASilenceDoesNotWait(t *testing.T) {
	require.True(t, mayAudioOvertake(20, 100))
	require.False(t, mayAudioOvertake(1200, 100))
}

// Only node 1 has added the 1.5 s of a mute to the timestamps of a clock that had stopped.
func TestKnownIssueAudioOfAnotherClockDoesNotWait(t *testing.T) {
	require.False(t, mayAudioOvertake(20, 100-1500))
}

// The publisher's clip restarts before the stalled node 1 delivers its backlog, which then counts as a return.
func TestKnownIssueBacklogAfterRestartedTimestampsDropsTheCurrentNode(t *testing.T) {
	splicer := splice.New(codec.Opus)
	splicer.RewriteHeader(time.UnixMilli(0), 1, &rtp.Header{Timestamp: 48 * 7000})
	splicer.RewriteHeader(time.UnixMilli(300), 2, &rtp.Header{Timestamp: 48 * 7300})
	splicer.RewriteHeader(time.UnixMilli(5100), 2, &rtp.Header{SequenceNumber: 1, Timestamp: 48 * 4100})
	current := &rtp.Header{SequenceNumber: 2, Timestamp: 48 * 4120}
	splicer.RewriteHeader(time.UnixMilli(5110), 1, &rtp.Header{SequenceNumber: 1, Timestamp: 48 * 7020})
	require.True(t, splicer.IsLate(time.UnixMilli(5120), 2, current))
	require.True(t, splicer.DropIfStale(2, current))
}
