//go:build !race

package clients_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/protocol"
)

// buildLargeOffer returns an offer whose answer has about 170 bytes for each section.
func buildLargeOffer(t *testing.T, sectionCount int) *protocol.Offer {
	certificate, err := transport.NewCertificate()
	require.NoError(t, err)
	endpoint := sdp.Endpoint{Ufrag: "ufrag", Password: "0123456789012345678901", Fingerprint: certificate.Fingerprint()}
	description := sdp.Description{BundleTag: "0", Setup: sdp.SetupActpass, Endpoint: endpoint}
	for index := range sectionCount {
		section := sdp.Section{Mid: fmt.Sprint(index), Kind: sdp.Video, Protocol: sdp.ProtocolSRTP, Codec: codec.VP8, PayloadType: 96}
		description.Sections = append(description.Sections, section)
	}
	return &protocol.Offer{ID: 1, SDP: description.Marshal()}
}

// floodWithOffers joins a client that offers sectionCount sections continuously, and calls updateOffer after each
// offer. It reads one message every readInterval, or none if that is 0.
func (c *testCluster) floodWithOffers(identity string, sectionCount int, readInterval time.Duration, updateOffer func(*protocol.Offer)) (replyCount *atomic.Int32) {
	hello, replyCount := c.buildJoin(identity), new(atomic.Int32)
	hello.Offer = buildLargeOffer(c.t, sectionCount)
	socket, offer := c.joinSocket(hello), hello.Offer
	go func() {
		for wsjson.Write(c.t.Context(), socket.Conn, protocol.ClientMessage{Negotiation: &protocol.Negotiation{Offer: offer}}) == nil {
			updateOffer(offer)
		}
	}()
	go func() {
		for err := error(nil); err == nil && readInterval > 0; time.Sleep(readInterval) {
			var message protocol.ServerMessage
			if err = wsjson.Read(c.t.Context(), socket.Conn, &message); message.Negotiation != nil && message.Negotiation.Reply != nil {
				replyCount.Add(1)
			}
		}
	}()
	return replyCount
}

// The race detector's shadow memory would count toward the limit.
func TestClientsThatReadSlowlyOrNeverStayWithinAMemoryLimit(t *testing.T) {
	const clientCount, limitBytes = 22, 1 << 30
	incrementID := func(offer *protocol.Offer) { offer.ID++ }
	// With one node, the room cannot leave the process that has the limit.
	c := startExclusiveCluster(t, localcluster.Config{NodeCount: 1})
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	require.NoError(t, unix.Prlimit(c.Nodes[0].GetPID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}, nil))
	// The node limits incoming bytes, so only smaller offers are answered faster than this client reads.
	c.floodWithOffers("steady", 150, 20*time.Millisecond, incrementID)
	c.floodWithOffers("slow", 1800, 500*time.Millisecond, incrementID)
	replyCount := c.floodWithOffers("repeating", 1800, 20*time.Millisecond, func(offer *protocol.Offer) { offer.SDP = "v=0" })
	for index := range clientCount - 2 {
		c.floodWithOffers(fmt.Sprint("stalled", index), 1800, 0, incrementID)
	}

	waitUntil(t, "every client with new offers is disconnected", func() bool {
		require.True(t, c.Nodes[0].IsRunning(), "the node has exited")
		return c.getStatus().Signaling.QueueOverflows == clientCount
	})
	tutor.waitForMediaFrom(student)
	require.EqualValues(t, 1, replyCount.Load(), "replies to a repeated offer id")
	t.Logf("peak RSS: %d MiB", c.Nodes[0].PeakRSS()>>20)
}
