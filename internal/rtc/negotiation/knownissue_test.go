package negotiation

import (
	"testing"

	pionsdp "github.com/pion/sdp/v3"
	"github.com/stretchr/testify/require"
)

// Chromium gives a later simulcast transceiver only the extensions of this section, and then refuses its own offer.
func TestKnownIssueOfferedVideoLacksTheSimulcastExtensions(t *testing.T) {
	offer := newHarness(t).setIntent(Impolite, "v1").Message.Offer.SDP
	require.Contains(t, offer, "m=video")
	require.NotContains(t, offer, pionsdp.SDESRTPStreamIDURI)
}
