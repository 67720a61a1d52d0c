//go:build !race

package clients_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/protocol"
)

// buildLargeOffer returns an offer whose answer has about 300 kB.
func buildLargeOffer(t *testing.T) *protocol.Offer {
	certificate, err := transport.NewCertificate()
	require.NoError(t, err)
	endpoint := sdp.Endpoint{Ufrag: "ufrag", Password: "0123456789012345678901", Fingerprint: certificate.Fingerprint()}
	description := sdp.Description{BundleTag: "0", Setup: sdp.SetupActpass, Endpoint: endpoint}
	for index := range 1800 {
		section := sdp.Section{Mid: fmt.Sprint(index), Kind: sdp.Video, Protocol: sdp.ProtocolSRTP, PayloadType: sdp.VP8PayloadType}
		description.Sections = append(description.Sections, section)
	}
	return &protocol.Offer{ID: 1, SDP: description.Marshal()}
}

// The race detector's shadow memory would count toward the limit.
func TestClientsThatReadSlowlyOrNeverStayWithinAMemoryLimit(t *testing.T) {
	const clientCount, limitBytes = 21, 1 << 30
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	require.NoError(t, unix.Prlimit(c.Nodes[0].GetPID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}, nil))
	for index := range clientCount {
		hello, isSlowReader := c.buildJoin(fmt.Sprint("stalled", index)), index == 0
		hello.Offer = buildLargeOffer(t)
		socket, offer := c.joinSocket(hello), hello.Offer
		go func() {
			for wsjson.Write(t.Context(), socket.Conn, protocol.ClientMessage{Negotiation: &protocol.Negotiation{Offer: offer}}) == nil {
				offer.ID++
			}
		}()
		go func() {
			for err := error(nil); err == nil && isSlowReader; time.Sleep(500 * time.Millisecond) {
				_, _, err = socket.Read(t.Context())
			}
		}()
	}

	waitUntil(t, "every such client is disconnected", func() bool {
		require.True(t, c.Nodes[0].IsRunning(), "the node has exited")
		return c.getStatus().Signaling.QueueOverflows == clientCount
	})
	tutor.waitForMediaFrom(student)
	t.Logf("peak RSS: %d MiB", c.Nodes[0].PeakRSS()>>20)
}
