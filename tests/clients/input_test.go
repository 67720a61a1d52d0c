package clients_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestInvalidMessagesAffectNobodyElse(t *testing.T) {
	c := startSingleNode(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	encodeHello := func(hello protocol.Hello) string {
		hello.Secret, hello.Generation = rand.Text(), 1
		text, err := json.Marshal(protocol.ClientMessage{Hello: &hello})
		require.NoError(t, err)
		return string(text)
	}
	foreignToken, err := auth.GenerateKey().Sign(auth.Claims{
		Room: roomName, Identity: "unauthorized", Grants: auth.AllGrants(), ExpiresAt: time.Now().Add(time.Minute),
	})
	require.NoError(t, err)
	for _, test := range []struct {
		afterJoin bool
		text      string
		expected  string
	}{
		{false, `{"hello":`, "invalid_message: decode JSON"},
		{false, `{"ping":{}}`, "invalid_message: first message must be a hello"},
		{false, encodeHello(protocol.Hello{Join: &protocol.Join{Token: "a.b.c"}}), "invalid_token"},
		{false, encodeHello(protocol.Hello{Join: &protocol.Join{Token: foreignToken}}), "invalid_token"},
		{false, encodeHello(protocol.Hello{Resume: &protocol.Resume{Room: roomName}}), "session_not_found"},
		{false, encodeHello(protocol.Hello{Resume: &protocol.Resume{Room: "absent"}}), "session_not_found"},
		{true, string(bytes.Repeat([]byte(" "), protocol.MaxMessageBytes+1)), "invalid_message: message exceeds"},
		{true, `{"request":{"id":5,"action":"leave"}}`, "invalid_message: request id is 5, expected 1"},
		{true, `{"request":{"id":1,"action":"publish"}}`, "invalid_message: publish request 1 has no track"},
		{true, `{"negotiation":{"offer":{"id":1,"sdp":"v=0"}}}`, "transport_failed"},
	} {
		socket := c.dialSocket()
		if test.afterJoin {
			socket = c.joinSocket(c.buildJoin("faulty"))
		}
		require.NoError(t, socket.Write(newContext(t), websocket.MessageText, []byte(test.text)))
		require.ErrorContains(t, socket.readError(), test.expected)
	}

	tutor.waitForMediaFrom(student)
	student.WaitForCall(student.SetMuted(student.microphone.ID(), true))
	assert.Len(t, c.readRoom().State.Participants(), 3)
}

func TestInvalidDatagramsAreDroppedAndCounted(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.newParticipant("student")
	var mediaAddress atomic.Pointer[string]
	student.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "udp" {
			mediaAddress.CompareAndSwap(nil, &address)
		}
		return student.Link.Dial(ctx, network, address)
	}
	student.joinRoom()
	socket, err := net.Dial("udp", *mediaAddress.Load())
	require.NoError(t, err)
	defer socket.Close()
	const datagramCount = 256
	for index := range datagramCount {
		_, err := socket.Write(bytes.Repeat([]byte{byte(index)}, 1+index%64))
		require.NoError(t, err)
	}

	waitUntil(t, "every datagram is counted", func() bool {
		drops := c.getStatus().Media.Drops
		return drops.Malformed+drops.Unauthenticated >= datagramCount
	})
	student.waitForMediaFrom(tutor)
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	c := startSingleNode(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	certificate, err := transport.NewCertificate()
	require.NoError(t, err)
	negotiator := negotiation.New(negotiation.Config{Fingerprint: certificate.Fingerprint(), Random: securerand.New()})
	var intent []negotiation.Track
	for range protocol.MaxTracksPerParticipant {
		intent = append(intent, negotiation.Track{ID: rand.Text(), Codec: codec.VP8})
	}
	negotiator.SetIntent(intent)
	// The node answers each offer, which fills the socket buffers and then its queue.
	offer, socket := protocol.ClientMessage{Negotiation: negotiator.Negotiate().Message}, c.joinSocket(c.buildJoin("stalled"))
	go func() {
		for err := error(nil); err == nil; offer.Negotiation.Offer.ID++ {
			err = wsjson.Write(t.Context(), socket.Conn, offer)
		}
	}()

	waitUntil(t, "the queue overflows", func() bool {
		student.WaitForCall(student.SetMuted(student.microphone.ID(), false))
		tutor.waitForMediaFrom(student)
		return c.getStatus().Signaling.QueueOverflows == 1
	})
	waitUntil(t, "the client is shown as reconnecting", func() bool {
		return tutor.findParticipant("stalled").Presence == protocol.PresenceReconnecting
	})
}
