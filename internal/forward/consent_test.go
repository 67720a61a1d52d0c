package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func TestConsentOutlastsOneLostCheck(t *testing.T) {
	t.Parallel()
	for _, checkInterval := range []time.Duration{2700 * time.Millisecond, 4500 * time.Millisecond, 6 * time.Second} {
		room := startRoom(t)
		client := room.addClient()
		room.connectClients()
		checker := transport.NewChecker(sdp.Endpoint{Ufrag: client.entry.RemoteUfrag}, client.getServerEndpoint(), 1)
		room.runOnWorker(func() {
			p := room.router.peersByUfrag[client.entry.LocalUfrag]
			advanceClock := func() {
				p.router.now = p.router.now.Add(checkInterval)
				p.runTimers()
			}
			advanceClock()
			request, err := checker.BuildRequest(p.router.now)
			assert.NoError(t, err)
			p.router.receiveDatagrams([]datagram{newDatagram(p.router.now, p.address, request)})
			for index, isActiveExpected := range []bool{true, true, false} {
				advanceClock()
				assert.Equal(t, isActiveExpected, p.isActive, "after %d intervals of %v", index+1, checkInterval)
			}
		})
	}
}
