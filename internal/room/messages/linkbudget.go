package messages

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// lossyLinkShare is the part of a limited link's bitrate that lossy messages may take.
	lossyLinkShare = 0.1
	// linkBurst is the time for which an unused share accumulates.
	linkBurst = 250 * time.Millisecond
	// limitRetention keeps a limit after congestion control has lifted it. That only shows that the link carries the media.
	limitRetention = time.Minute
	// packetOverheadBytes covers the headers of IP, TCP, TLS and WebSocket, and jsonOverheadBytes a message's field names.
	packetOverheadBytes = 90
	jsonOverheadBytes   = 35
)

// LinkBudget keeps the lossy messages to one client from displacing its media. The zero value has seen no limit.
type LinkBudget struct {
	// bitrate is the last limit other than 0, which applies until limitedUntil.
	bitrate      float64
	limitedUntil time.Duration
	// spentUntil is the time by which the share has carried all messages so far.
	spentUntil time.Duration
}

// Spend reports whether one signaling message with messages may be sent at uptime, and accounts for it if so.
// bitrate is the limit of the client's downlink in bits per second, or 0 for none.
func (b *LinkBudget) Spend(messages []*protocol.Message, bitrate float64, uptime time.Duration) bool {
	if bitrate > 0 {
		b.bitrate, b.limitedUntil = bitrate, uptime+limitRetention
	}
	if uptime >= b.limitedUntil {
		return true
	}
	if b.spentUntil > uptime+linkBurst {
		return false
	}
	byteCount := packetOverheadBytes
	for _, message := range messages {
		byteCount += jsonOverheadBytes + len(message.From) + message.CountBytes()
	}
	b.spentUntil = max(b.spentUntil, uptime) + time.Duration(float64(8*byteCount)/(lossyLinkShare*b.bitrate)*float64(time.Second))
	return true
}
