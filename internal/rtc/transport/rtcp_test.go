package transport

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

func exchangeRTCP(t *testing.T, session *Session, now time.Time, packets ...rtcp.Packet) (Feedback, error) {
	var datagrams datagramList
	require.NoError(t, session.SendRTCP(packets, &datagrams))
	require.Len(t, datagrams, 1)
	return session.ReceiveRTCP(now, datagrams[0], &Plaintext{})
}

func TestFeedbackThatNamesManyPacketsIsRateLimited(t *testing.T) {
	const runOfLosses = "\x8f\xcd\x00\x05\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00\x1f\xff\x00\x00\x00\x00\x1f\xff\x00\x00"
	for _, packet := range []rtcp.Packet{
		new(rtcp.RawPacket(strings.Repeat(runOfLosses, 2))),
		&rtcp.TransportLayerNack{Nacks: slices.Repeat([]rtcp.NackPair{{LostPackets: 0xffff}}, 200)},
	} {
		session := newLoopbackSession(t)
		var err error
		for range 100 {
			_, err = exchangeRTCP(t, session, startTime, packet)
		}
		require.ErrorIs(t, err, ErrRateLimited)
		_, err = exchangeRTCP(t, session, startTime.Add(time.Second), packet)
		require.NoError(t, err)
	}
}

func TestIgnoredMessageTypeCannotInvalidateItsCompound(t *testing.T) {
	// Application layer feedback (RFC 4585, section 6.4), which pion/rtcp parses only as REMB.
	applicationFeedback := rtcp.RawPacket("\x8f\xce\x00\x04\x00\x00\x00\x01\x00\x00\x00\x02LNTF\x00\x00\x00\x00")
	feedback, err := exchangeRTCP(t, newLoopbackSession(t), startTime, &applicationFeedback, &rtcp.PictureLossIndication{MediaSSRC: 2})
	require.NoError(t, err)
	require.Equal(t, []uint32{2}, feedback.KeyframeSSRCs)
}
