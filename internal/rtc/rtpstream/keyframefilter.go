package rtpstream

import "time"

// maxKeyframeDuration is the longest time over which a publisher spreads a keyframe.
const maxKeyframeDuration = 2 * time.Second

// occasionalKeyframeLimit separates keyframes that a pacer absorbs from those that are part of a stream's bitrate.
var occasionalKeyframeLimit = rateLimit{interval: 2 * time.Second, burst: 3}

// KeyframeFilter finds the packets of a video stream's occasional keyframes. The zero value is ready to use.
type KeyframeFilter struct {
	budget tokenBucket
	// The other fields describe the last keyframe.
	isOccasional bool
	timestamp    uint32
	startedAt    time.Time
}

// IsOccasional takes each packet of the stream, and reports whether it belongs to such a keyframe.
func (f *KeyframeFilter) IsOccasional(now time.Time, packet Packet) bool {
	if packet.RandomAccess {
		f.timestamp, f.startedAt, f.isOccasional = packet.Timestamp, now, f.budget.takeTokens(now, occasionalKeyframeLimit, 1)
	}
	return f.isOccasional && f.IsKeyframe(now, packet)
}

// IsKeyframe reports whether a packet that IsOccasional has taken belongs to any keyframe.
func (f *KeyframeFilter) IsKeyframe(now time.Time, packet Packet) bool {
	return packet.Timestamp == f.timestamp && now.Sub(f.startedAt) < maxKeyframeDuration
}
