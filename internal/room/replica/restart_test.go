package replica_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestTableKeepsTheCredentialsOfTheLastICERestarts(t *testing.T) {
	const retainedCount = 4
	f := newFixture(t)
	negotiator := negotiation.New(negotiation.Config{Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, 1))})
	negotiator.SetIntent([]negotiation.Track{{ID: "alice"}})
	first := negotiator.Negotiate().Message.Offer
	c := f.openConnection("alice", protocol.Hello{Join: &protocol.Join{}, Generation: 1, Offer: first})
	require.Contains(t, c.welcome.Capabilities, "previous_credentials")
	var expected []table.Credentials
	for restartCount := range uint64(retainedCount + 2) {
		entry := f.table.Transports[0]
		require.Equal(t, expected[:min(len(expected), retainedCount)], entry.PreviousCredentials)
		expected = append([]table.Credentials{{Ufrag: entry.LocalUfrag, Password: entry.LocalPassword}}, expected...)
		offer := *first
		offer.ID += 1 + restartCount
		offer.SDP = strings.ReplaceAll(first.SDP, "a=ice-ufrag:", fmt.Sprint("a=ice-ufrag:", restartCount))
		f.stepOwner(replica.Receive{Connection: c.id, Message: protocol.ClientMessage{Negotiation: &protocol.Negotiation{Offer: &offer}}})
	}
}
