package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// subscribeAfterKeyframe sends keyframe 0 and interframe 1, adds a downlink, and sends keyframe 2. It
// returns the downlink's packets, and whether keyframe 0 stayed within maxCachedKeyframeAge.
func subscribeAfterKeyframe(t *testing.T, isResumed, wasMuted bool) (packets []receivedPacket, isRecent bool) {
	room := startRoom(t)
	publisher, observer, subscriber := room.addPublisher(camera), room.addSubscriber(camera), room.addClient()
	subscriber.entry.Resumed = isResumed
	room.connectClients()
	start := time.Now()
	publisher.sendPacket(true)
	publisher.sendPacket(false)
	observer.waitForPackets(2)
	for _, isMuted := range []bool{wasMuted, false} {
		publisher.entry.Uplinks[0].Muted = isMuted
		room.applyEntries()
		room.runOnWorker(func() {}) // Prevents the worker from coalescing the tables.
	}

	subscriber.entry.Downlinks = observer.entry.Downlinks
	subscriber.conn.SetStreams(nil, subscriber.entry.Downlinks)
	room.applyEntries()
	publisher.sendPacket(true)
	waitUntil(t, "keyframe 2 arrives", func() bool {
		packets = subscriber.getPackets()
		return len(packets) > 0 && packets[len(packets)-1].number == 2
	})
	return packets, time.Since(start) < maxCachedKeyframeAge
}

func TestOnlyResumedTransportStartsFromCachedKeyframe(t *testing.T) {
	for name, test := range map[string]struct {
		isResumed, wasMuted bool
		expected            []receivedPacket
	}{
		"resumed":                {isResumed: true, expected: []receivedPacket{{0, 0, true}, {1, 1, false}, {2, 2, true}}},
		"not resumed":            {expected: []receivedPacket{{2, 0, true}}},
		"keyframe before a mute": {isResumed: true, wasMuted: true, expected: []receivedPacket{{2, 0, true}}},
	} {
		t.Run(name, func(t *testing.T) {
			var packets []receivedPacket
			waitUntil(t, "an attempt completes within maxCachedKeyframeAge", func() (isRecent bool) {
				packets, isRecent = subscribeAfterKeyframe(t, test.isResumed, test.wasMuted)
				return isRecent
			})
			require.Equal(t, test.expected, packets)
		})
	}
}
