package forward

import (
	"net/netip"
	"testing"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// The kernel would reply from 127.0.0.1, which the clients' connected sockets discard.
func TestWildcardPortServesASecondaryAddress(t *testing.T) {
	t.Parallel()
	room := startRoomWithConfig(t, udp.Listen, Config{
		BindIPs: []netip.Addr{netip.IPv4Unspecified()}, AdvertisedIPs: []netip.Addr{loopbackIP.Next()},
	})
	publisher, subscriber := room.startTrack(camera)
	publisher.sendPacket(false)
	subscriber.waitForPackets(2)
}
