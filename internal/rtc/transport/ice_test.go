package transport

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
)

var (
	startTime      = time.Unix(1_800_000_000, 0)
	clientEndpoint = sdp.Endpoint{Ufrag: "client", Password: "client password"}
	serverEndpoint = sdp.Endpoint{Ufrag: "server", Password: "server password"}
)

func createAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
}

func TestCheckIsAuthenticatedInBothDirections(t *testing.T) {
	checker := NewChecker(clientEndpoint, serverEndpoint, 1)
	request, err := checker.BuildRequest(startTime)
	require.NoError(t, err)
	require.Equal(t, STUN, Classify(request))

	var responder Responder
	localUfrag, remoteUfrag, err := responder.ParseRequest(request)
	require.NoError(t, err)
	require.Equal(t, "server client", string(localUfrag)+" "+string(remoteUfrag))
	_, _, err = responder.AnswerRequest("another password", createAddress(1))
	require.ErrorIs(t, err, ErrUnauthenticated)
	check, response, err := responder.AnswerRequest(serverEndpoint.Password, createAddress(1))
	require.NoError(t, err)
	require.True(t, check.isNomination)

	_, err = NewChecker(clientEndpoint, clientEndpoint, 1).ReceiveResponse(startTime, response)
	require.ErrorIs(t, err, ErrUnauthenticated)
	roundTripTime, err := checker.ReceiveResponse(startTime.Add(time.Second), response)
	require.NoError(t, err)
	require.Equal(t, time.Second, roundTripTime)
	_, err = checker.ReceiveResponse(startTime, response)
	require.ErrorIs(t, err, ErrReplayed)
}

func TestPathSelection(t *testing.T) {
	var path Path[netip.AddrPort]
	wifi, cellular, other := createAddress(1), createAddress(2), createAddress(3)
	kept, moved := PathUpdate[netip.AddrPort]{Accepted: true}, PathUpdate[netip.AddrPort]{Accepted: true, Moved: true}
	nomination, now := Check{id: transactionID{3}, isNomination: true}, startTime

	require.Equal(t, moved, path.ReceiveCheck(now, wifi, Check{id: transactionID{1}}), "first check")
	require.Equal(t, kept, path.ReceiveCheck(now, cellular, Check{id: transactionID{2}}), "check of a backup pair")
	require.Equal(t, moved, path.ReceiveCheck(now, cellular, nomination))
	require.Equal(t, PathUpdate[netip.AddrPort]{}, path.ReceiveCheck(now, other, nomination), "replayed check")
	require.Equal(t, kept, path.ReceiveMedia(now, wifi, nil), "delayed media")
	require.Equal(t, kept, path.ReceiveCheck(now, wifi, Check{id: transactionID{4}, isNomination: true}), "delayed check")
	require.Equal(t, []netip.AddrPort{cellular, wifi}, path.Addresses())
	now = now.Add(addressHoldDown)
	require.Equal(t, moved, path.ReceiveMedia(now, wifi, nil), "return to the old address")
	now = now.Add(selectionTimeout + 1)
	require.Equal(t, moved, path.ReceiveCheck(now, other, Check{id: transactionID{5}}), "check while the selected address is silent")
}

func TestPathFollowsTheHighestNomination(t *testing.T) {
	var path Path[netip.AddrPort]
	first, second, third, rebound, probed := createAddress(1), createAddress(2), createAddress(3), createAddress(4), createAddress(5)
	now, checkCount := startTime, byte(0)
	sendCheck := func(source netip.AddrPort, nomination uint32) (isMoved bool) {
		checkCount++
		return path.ReceiveCheck(now, source, Check{id: transactionID{checkCount}, isNomination: nomination != 0, nomination: nomination}).Moved
	}

	require.True(t, sendCheck(first, 1))
	require.True(t, sendCheck(third, 3))
	now = now.Add(2 * selectionTimeout)
	require.False(t, sendCheck(first, 1), "delayed check")
	require.False(t, path.ReceiveMedia(now, first, nil).Moved, "delayed media")
	require.False(t, sendCheck(probed, 0), "probe while the selected address is silent")
	require.True(t, path.ReceiveMedia(now, second, nil).Moved, "delayed media of a socket whose check was lost")
	require.False(t, sendCheck(second, 2))
	require.True(t, path.ReceiveMedia(now, third, nil).Moved, "return without a hold-down")
	require.True(t, path.ReceiveMedia(now, rebound, nil).Moved, "rebinding by a NAT")
}

func TestPathEvictsOldestAddress(t *testing.T) {
	var path Path[netip.AddrPort]
	for port := range uint16(maxAddressCount) {
		require.Zero(t, path.ReceiveMedia(startTime, createAddress(port+1), nil).Evicted)
	}
	require.Equal(t, createAddress(1), path.ReceiveMedia(startTime, createAddress(100), nil).Evicted)
	require.Len(t, path.Addresses(), maxAddressCount)
}

func FuzzSTUN(f *testing.F) {
	checker := NewChecker(clientEndpoint, serverEndpoint, 1)
	request, err := checker.BuildRequest(startTime)
	require.NoError(f, err)
	const fingerprintBytes = 8
	f.Add(bytes.Clone(request[stunHeaderBytes : len(request)-fingerprintBytes]))
	f.Fuzz(func(t *testing.T, attributes []byte) {
		var responder Responder
		for _, datagram := range [][]byte{attributes, wrapAttributes(t, stun.BindingRequest, attributes), wrapAttributes(t, stun.BindingSuccess, attributes)} {
			if _, _, err := responder.ParseRequest(datagram); err == nil {
				_, _, err = responder.AnswerRequest("another password", createAddress(1))
				require.ErrorIs(t, err, ErrUnauthenticated)
			}
			_, err := checker.ReceiveResponse(startTime, datagram)
			require.Error(t, err)
		}
	})
}

const stunHeaderBytes = 20

// wrapAttributes adds a valid header and FINGERPRINT, which a fuzzer would not find.
func wrapAttributes(t *testing.T, messageType stun.MessageType, attributes []byte) []byte {
	message := stun.MustBuild(messageType)
	message.Raw, message.Length = append(message.Raw, attributes...), uint32(len(attributes))
	require.NoError(t, stun.Fingerprint.AddTo(message))
	return message.Raw
}
