package transport

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckFromADayAgoDoesNotMoveThePath(t *testing.T) {
	const checkCount, replayedNumber = 100_000, 100_000 - 24*60*60
	createCheck := func(number int) Check {
		check := Check{isNomination: true}
		binary.BigEndian.PutUint32(check.id[:], uint32(number))
		return check
	}
	var path Path[netip.AddrPort]
	client, now := createAddress(1), startTime
	for number := range checkCount {
		now = now.Add(time.Second)
		require.True(t, path.ReceiveCheck(now, client, createCheck(number)).Accepted)
	}
	require.Zero(t, path.ReceiveCheck(now, createAddress(2), createCheck(replayedNumber)))
}
