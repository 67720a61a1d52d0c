package transport

import (
	"net/netip"
	"testing"
	"time"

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
	for _, sourceCount := range []int{1, 3, 20} {
		var path Path[netip.AddrPort]
		client, now := createAddress(1), startTime
		for number := range 20 {
			path.ReceiveMedia(now, client, nil)
			now = now.Add(addressHoldDown / 5)
			datagram := []byte{byte(number)}
			require.Equal(t, number == 0, path.ReceiveMedia(now, createAddress(uint16(2+number%sourceCount)), datagram).Moved, "%d sources", sourceCount)
			require.Equal(t, number == 0, path.ReverseMove(now, client, datagram), "%d sources", sourceCount)
		}
	}
}

func TestCopiesDelayOnlyTheNextSwitchWithoutANominationNumber(t *testing.T) {
	var path Path[netip.AddrPort]
	wifi, cellular, datagram := createAddress(1), createAddress(3), []byte{1}
	path.ReceiveMedia(startTime, wifi, nil)
	path.ReceiveMedia(startTime, createAddress(2), datagram)
	require.True(t, path.ReverseMove(startTime, wifi, datagram))
	numbered := path
	numbered.alternates = nil
	require.True(t, numbered.ReceiveCheck(startTime, cellular, Check{nomination: 1}).Moved)

	now := startTime.Add(addressHoldDown)
	require.False(t, path.ReceiveMedia(now.Add(-1), cellular, nil).Moved)
	require.True(t, path.ReceiveMedia(now, cellular, nil).Moved)
	require.True(t, path.ReceiveMedia(now, createAddress(4), nil).Moved)
}

// Every datagram arrives from both addresses, and 3 of 10 come first from the third party.
func TestAddressThatIsUsuallyFirstWinsAContestedPath(t *testing.T) {
	client, thirdParty := createAddress(1), createAddress(2)
	for _, initial := range []netip.AddrPort{client, thirdParty} {
		var path Path[netip.AddrPort]
		path.ReceiveMedia(startTime, initial, nil)
		for number := range 250 {
			now, datagram := startTime.Add(time.Duration(number)*20*time.Millisecond), []byte{byte(number)}
			first, second := client, thirdParty
			if number%10 >= 7 {
				first, second = second, first
			}
			isMoved := path.ReceiveMedia(now, first, datagram).Moved
			if path.ReverseMove(now, second, datagram); number >= 30 {
				require.False(t, isMoved, "packet %d", number)
				require.Equal(t, client, path.Addresses()[0], "packet %d", number)
			}
		}
	}
}

func TestCopyJustAfterANumberedSwitchIsReversed(t *testing.T) {
	var path Path[netip.AddrPort]
	cellular, datagram := createAddress(2), []byte{1}
	path.ReceiveMedia(startTime, createAddress(1), nil)
	require.True(t, path.ReceiveCheck(startTime, cellular, Check{nomination: 1}).Moved)
	require.True(t, path.ReceiveMedia(startTime, createAddress(3), datagram).Moved)
	require.True(t, path.ReverseMove(startTime, cellular, datagram))
}
