package clients_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/protocol"
)

// slideBytes exceeds every other RTP payload of a participant.
const slideBytes = 1000

// slideSocket counts the datagrams that carry a slide, and drops the first.
type slideSocket struct {
	net.Conn
	slideCount *atomic.Int32
}

func (s slideSocket) Write(datagram []byte) (int, error) {
	if len(datagram) > slideBytes && transport.Classify(datagram) == transport.SRTP && s.slideCount.Add(1) == 1 {
		return len(datagram), nil
	}
	return s.Conn.Write(datagram)
}

func TestPublisherRepeatsALostLastFrameUntilItMutes(t *testing.T) {
	c := startCluster(t)
	var slideCount atomic.Int32
	tutor, screen := c.newParticipant("tutor"), client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindScreen})
	tutor.config.Tracks = append(tutor.config.Tracks, screen)
	tutor.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := tutor.Link.Dial(ctx, network, address)
		if err == nil && network == "udp" {
			socket = slideSocket{socket, &slideCount}
		}
		return socket, err
	}
	tutor.joinRoom()
	student := c.newParticipant("student")
	var hasSlide atomic.Bool
	student.config.OnPacket = func(packet client.Packet) {
		student.countPacket(packet)
		hasSlide.CompareAndSwap(false, len(packet.RTP.Payload) == slideBytes)
	}
	student.joinRoom()
	waitUntil(t, "the screen starts", func() bool {
		_ = screen.WriteRTP(&rtp.Packet{Payload: keyframePayload})
		return student.getCount(student.packetCounts, screen.ID()) > 0
	})

	slide := make([]byte, slideBytes)
	copy(slide, interframePayload)
	require.NoError(t, screen.WriteRTP(&rtp.Packet{Payload: slide}))
	waitUntil(t, "the slide arrives", hasSlide.Load)

	tutor.WaitForCall(tutor.SetMuted(screen.ID(), true))
	countAtMute := slideCount.Load()
	time.Sleep(1500 * time.Millisecond) // exceeds the time to the next repetition
	require.Equal(t, countAtMute, slideCount.Load())
}
