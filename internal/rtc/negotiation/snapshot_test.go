package negotiation

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func newHarnessWithIdleSection(t *testing.T) *harness {
	h := newHarness(t)
	h.setIntent(Polite, "a1", "v1")
	h.setIntent(Impolite, "a2", "v2", "v3")
	h.deliverAll()
	h.setIntent(Impolite, "a2", "v2")
	h.deliverAll()
	return h
}

// restoreServer replaces the server by one that allocates from firstSSRC.
func (h *harness) restoreServer(firstSSRC uint32) {
	server := &h.peers[Impolite]
	config := server.config
	config.Fingerprint, config.Candidates, config.FirstSSRC = "unused", []netip.AddrPort{netip.MustParseAddrPort("127.0.0.2:7900")}, &firstSSRC
	restored, err := Restore(config, server.EncodeSnapshot())
	require.NoError(h.t, err)
	server.Negotiator = restored
}

func TestRestoredServerContinuesTheNegotiation(t *testing.T) {
	h := newHarnessWithIdleSection(t)
	client, previous := h.peers[Polite].Negotiator, h.peers[Impolite].Negotiator
	h.restoreServer(5000)
	server := h.peers[Impolite].Negotiator
	require.Equal(t, previous.sections, server.sections)
	require.Equal(t, previous.Sending(), server.Sending())
	require.Equal(t, previous.Receiving(), server.Receiving())
	require.Equal(t, previous.Local().Fingerprint, server.Local().Fingerprint)
	require.Equal(t, client.GetServerVersion(), server.GetServerVersion())
	require.Nil(t, server.Negotiate().Message, "the restored intent needs no offer")

	h.setIntent(Impolite, "a2", "v2", "v4")
	h.setIntent(Polite, "v1", "v5")
	h.deliverAll()
	require.Equal(t, previous.Sending(), server.Sending()[:2])
	require.EqualValues(t, 5000, server.Sending()[2].SSRC)
	require.Equal(t, client.GetServerVersion(), server.GetServerVersion())
	require.Greater(t, server.GetServerVersion(), previous.GetServerVersion())
}

func TestRestoredServerAnswersTheOfferThatThePreviousOneHasLost(t *testing.T) {
	h := newHarnessWithIdleSection(t)
	h.setIntent(Polite, "a1", "v1", "v5")
	h.cutConnection()
	h.restoreServer(5000)
	require.Equal(t, h.peers[Polite].GetServerVersion(), h.peers[Impolite].GetServerVersion())
	h.recordOutput(Polite, h.peers[Polite].Resend())
	h.disconnected = false
	h.deliverAll()
	require.Len(t, h.peers[Impolite].Receiving(), 3)
}

func TestNoSnapshotExistsDuringAnOffer(t *testing.T) {
	h := newHarnessWithIdleSection(t)
	h.setIntent(Impolite, "a2")
	require.Nil(t, h.peers[Impolite].EncodeSnapshot())
	_, err := Restore(Config{}, []byte("no snapshot"))
	require.ErrorIs(t, err, ErrMalformedSnapshot)
}

func TestRenewSSRCsChangesOnlyTheNamedStreams(t *testing.T) {
	h := newHarnessWithIdleSection(t)
	h.restoreServer(5000)
	server := h.peers[Impolite].Negotiator
	previous := server.Sending()
	require.False(t, server.RenewSSRCs([]uint32{1}))
	require.True(t, server.RenewSSRCs([]uint32{previous[1].SSRC}))
	h.recordOutput(Impolite, server.Negotiate())
	h.deliverAll()
	require.Equal(t, previous[0], server.Sending()[0])
	require.EqualValues(t, 5000, server.Sending()[1].SSRC)
}

func TestSnapshotHasEveryFieldOfASection(t *testing.T) {
	require.Equal(t, reflect.TypeFor[section]().NumField(), reflect.TypeFor[sectionSnapshot]().NumField())
	require.Equal(t, reflect.TypeFor[source]().NumField(), reflect.TypeFor[sourceSnapshot]().NumField())
}
