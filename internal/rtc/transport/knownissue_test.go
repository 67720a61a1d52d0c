package transport

import (
	"crypto"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

type panickingSigner struct{ crypto.Signer }

func (panickingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	panic("injected into a flight")
}

func TestKnownIssuePanicOnADTLSGoroutineEndsTheProcess(t *testing.T) {
	const childVariable = "RSFU_DTLS_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		pair := newHandshakePair(t, NewHandshakeLimiter(1))
		keyPair := &pair.serverConfig.Certificate.keyPair
		keyPair.PrivateKey = panickingSigner{keyPair.PrivateKey.(crypto.Signer)}
		pair.runHandshakes()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "panic: injected into a flight")
}

// The same datagrams arrive if the client has moved, and a third party repeats its check from the old address.
func TestKnownIssueCopyThatOvertakesASilentClientMovesThePath(t *testing.T) {
	var path Path[netip.AddrPort]
	client, check := createAddress(1), Check{id: transactionID{1}, isNomination: true}
	path.ReceiveMedia(startTime, client, nil)
	now := startTime.Add(addressHoldDown)
	require.True(t, path.ReceiveCheck(now, createAddress(2), check).Moved)
	require.False(t, path.ReverseMove(now, client, check.datagram))
}

// The same datagrams arrive if the third party is selected, and the client is usually first.
func TestKnownIssueCopiesThatAreUsuallyFirstHoldThePath(t *testing.T) {
	var path Path[netip.AddrPort]
	client, thirdParty := createAddress(1), createAddress(2)
	for number := range byte(100) {
		if number%10 < 3 {
			path.ReceiveMedia(startTime, client, []byte{number})
		} else {
			path.ReceiveMedia(startTime, thirdParty, []byte{number})
			path.ReverseMove(startTime, client, []byte{number})
		}
	}
	require.Equal(t, thirdParty, path.Addresses()[0])
}

// One keyframe has more than minWinningLead packets.
func TestKnownIssueBurstOfEarlyCopiesWinsAContestedPath(t *testing.T) {
	var path Path[netip.AddrPort]
	client, thirdParty := createAddress(1), createAddress(2)
	path.ReceiveMedia(startTime, client, nil)
	for number := range byte(1 + minWinningLead) {
		path.ReceiveMedia(startTime, thirdParty, []byte{number})
		path.ReverseMove(startTime, client, []byte{number})
	}
	require.Equal(t, thirdParty, path.Addresses()[0])
}
