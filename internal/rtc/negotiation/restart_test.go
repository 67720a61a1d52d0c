package negotiation

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestOnlyAServerThatControlsICEOffersARequestedRestart(t *testing.T) {
	const fingerprint = "sha-256 00:01:02:03:04:05:06:07:08:09:0A:0B:0C:0D:0E:0F:10:11:12:13:14:15:16:17:18:19:1A:1B:1C:1D:1E:1F"
	for _, controlsICE := range []bool{false, true} {
		random := rand.New(rand.NewPCG(1, 2))
		server := New(Config{Role: Impolite, Fingerprint: fingerprint, ControlsICE: controlsICE, Random: random})
		client := New(Config{Role: Polite, Fingerprint: fingerprint, Random: random})
		deliver := func(receiver *Negotiator, message *protocol.Negotiation) Output {
			output, err := receiver.Receive(*message)
			require.NoError(t, err)
			return output
		}
		deliver(server, deliver(client, server.OfferIdleSection().Message).Message)
		first := server.Local()

		output := deliver(server, &protocol.Negotiation{NeedsRestart: true})
		if !controlsICE {
			require.Equal(t, Output{}, output)
			continue
		}
		require.True(t, output.StreamsChanged)
		require.NotContains(t, output.Message.Offer.SDP, "a=ice-lite")
		require.NotEqual(t, first.Ufrag, server.Local().Ufrag)
		require.Equal(t, first.Ufrag, server.GetPreviousCredentials()[0].Ufrag)
		require.Nil(t, deliver(server, deliver(client, output.Message).Message).Message)
		remote, _ := server.Remote()
		require.Equal(t, client.Local().Ufrag, remote.Ufrag)
	}
}
