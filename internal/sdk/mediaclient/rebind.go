package mediaclient

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

// earlyKeyframe is the keyframe that a video stream sends on a new socket, without waiting a round trip for
// the server's request. The zero value has none.
type earlyKeyframe struct {
	isPending bool
	sentAt    time.Time
}

// requestEarlyKeyframes follows the replacement of a socket. The caller holds the mutex.
func (c *Conn) requestEarlyKeyframes() {
	for _, s := range c.senders {
		s.earlyKeyframe.isPending = s.Stream().IsVideo() && c.state == Connected
		c.requestKeyframe(s)
	}
}

func (k *earlyKeyframe) recordPacket(now time.Time, frame codec.Info) {
	if k.isPending && frame.StartsKeyframe() {
		*k = earlyKeyframe{sentAt: now}
	}
}

// satisfiesRequest reports whether a request that arrives at now has crossed the keyframe. The server repeats
// its request if the keyframe does not arrive.
func (k *earlyKeyframe) satisfiesRequest(now time.Time, roundTripTime time.Duration) bool {
	return now.Sub(k.sentAt) < roundTripTime+checkTimeoutMargin
}
