package forward

import (
	"net"
	"testing"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func TestUnmuteDiscardsPublisherSenderReport(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, _ := room.startTrack(microphone)
	entry := &publisher.entry.Uplinks[0]
	hasReport := func() (found bool) {
		publisher.sendPacket(false)
		room.runOnWorker(func() {
			u := room.router.peersByUfrag[publisher.entry.LocalUfrag].uplinks[entry.SSRC]
			found = u.ClockReference() != rtpstream.ClockReference{}
		})
		return found
	}
	waitUntil(t, "a sender report arrives", hasReport)

	publisher.setFilter(func(_ net.Conn, _ bool, datagram []byte) bool { return transport.Classify(datagram) == transport.SRTCP })
	entry.Muted = true
	room.applyEntries()
	publisher.sendPacket(false)
	room.waitForStats("the track is muted", func(s Stats) bool { return s.Drops.Muted > 0 })
	entry.Muted = false
	room.applyEntries()
	waitUntil(t, "the sender report is discarded", func() bool { return !hasReport() })

	publisher.setFilter(nil)
	waitUntil(t, "the next sender report arrives", hasReport)
}
