package netem

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

func TestArrivalTimePrecedesALateRead(t *testing.T) {
	for _, profile := range []Profile{{}, {RTT: testRTT}} {
		client, server := connectPair(t, newTestLink(t, profile, nil), "udp")
		arrivals, deadline := udp.NewArrivalReader(client), time.Now().Add(deliveryTimeout)
		// Linux enables timestamps asynchronously, so the first datagram may lack one.
		for hasTimestamp := false; !hasTimestamp; {
			sentAt := time.Now()
			require.True(t, sentAt.Before(deadline), "every arrival time is the time of the read")
			writeText(t, server, "media")
			time.Sleep(testRTT)
			readAt := time.Now()
			_, arrivedAt, err := arrivals.ReadWithArrival(make([]byte, 100))
			require.NoError(t, err)
			hasTimestamp = arrivedAt.Before(readAt) && arrivedAt.Sub(sentAt) >= profile.RTT/2
		}
	}
}
