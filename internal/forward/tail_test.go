package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStaticScreensLastInterframeArrivesAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{150 * time.Millisecond, time.Second, consentTimeout} {
		room := newScreenRoom(t, 100e6, 2)
		room.runFor(time.Second)
		endsAt := room.elapsed + outage
		room.isLost = func(uint16) bool { return room.elapsed < endsAt }
		room.publishFrame(false, 1)
		for room.elapsed < endsAt+outage {
			room.applyEntries() // This causes a batch, as a client's check does.
			room.runFor(time.Second)
		}
		assert.Len(t, room.received, 3, "outage of %s", outage)
	}
}
