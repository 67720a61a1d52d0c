package client

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
)

func TestRotationIsReadFromTheNegotiatedExtension(t *testing.T) {
	createNegotiator := func(role negotiation.Role) *negotiation.Negotiator {
		fingerprint := "sha-256 AB" + strings.Repeat(":AB", 31)
		return negotiation.New(negotiation.Config{Role: role, Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, uint64(role)))})
	}
	node, subscriber := createNegotiator(negotiation.Impolite), createNegotiator(negotiation.Polite)
	node.SetIntent([]negotiation.Track{{ID: "camera", Codec: codec.VP8}})
	_, err := subscriber.Receive(*node.Negotiate().Message)
	require.NoError(t, err)

	packet := Packet{RTP: &rtp.Packet{}}
	require.Zero(t, packet.GetRotation())
	const rearCameraBit = 0x08
	require.NoError(t, packet.RTP.SetExtension(subscriber.Receiving()[0].Extensions.Orientation, []byte{rearCameraBit | 3}))
	require.Equal(t, 270, packet.GetRotation())
}
