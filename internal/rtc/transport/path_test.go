package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheMovingDatagramReversesAMove(t *testing.T) {
	var path Path[netip.AddrPort]
	client, first, second := createAddress(1), []byte{1}, []byte{2}
	path.ReceiveMedia(startTime, client, nil)
	require.True(t, path.ReceiveMedia(startTime, createAddress(2), first).Moved)
	require.True(t, path.ReceiveMedia(startTime, createAddress(3), second).Moved)
	require.False(t, path.ReverseMove(startTime, client, []byte{3}), "another datagram")
	require.False(t, path.ReverseMove(startTime, createAddress(2), first), "another source")
	require.True(t, path.ReverseMove(startTime, client, first))
	require.Equal(t, client, path.Addresses()[0])
	require.False(t, path.ReverseMove(startTime, createAddress(3), first), "reversal of the reversal")

	require.True(t, path.ReceiveCheck(startTime, createAddress(4), Check{datagram: first, nomination: 1}).Moved)
	require.False(t, path.ReverseMove(startTime, client, first), "superseded nomination")
}

func TestReplaysFromTheOldAddressDelayASwitchByAtMostTheHoldDown(t *testing.T) {
	var path Path[netip.AddrPort]
	wifi, cellular, now := createAddress(1), createAddress(2), startTime
	path.ReceiveMedia(now, wifi, nil)
	for number := range byte(10) {
		now = now.Add(addressHoldDown / 5)
		path.ReceiveMedia(now, cellular, []byte{number})
		path.ReverseMove(now, wifi, []byte{number})
		require.Equal(t, now.Sub(startTime) < addressHoldDown, path.Addresses()[0] == wifi)
	}
	require.Equal(t, cellular, path.Addresses()[0])
}

func TestOvertakingCopiesMoveThePathOnlyOnce(t *testing.T) {
	var path Path[netip.AddrPort]
	client, thirdParty, now := createAddress(1), createAddress(2), startTime
	for number := range byte(20) {
		path.ReceiveMedia(now, client, nil)
		now = now.Add(addressHoldDown / 5)
		require.Equal(t, number == 0, path.ReceiveMedia(now, thirdParty, []byte{number}).Moved)
		require.Equal(t, number == 0, path.ReverseMove(now, client, []byte{number}))
	}
}
