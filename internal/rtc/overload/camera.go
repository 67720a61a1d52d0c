package overload

import (
	"math"
	"time"
)

const (
	// minCameraBitrate is the lowest limit that a camera is given, with packet headers.
	minCameraBitrate = 100_000
	// A camera has a full bitrate once it has been measured for cameraMeasureTime.
	cameraMeasureTime = 300 * time.Millisecond
	// An encoder needs up to rampUpTime to return to its full bitrate after a limit.
	rampUpTime = 15 * time.Second
)

// CameraRate remembers the bitrate that a camera with one layer has without a Directive.VideoReduction. The zero value is
// ready to use.
type CameraRate struct {
	fullBitrate          float64
	startedAt, limitedAt time.Time
}

// Update takes the camera's measured bitrate. It returns the bitrate that its publisher should not exceed, which may be +Inf.
func (c *CameraRate) Update(now time.Time, bitrate, reduction float64) (limit float64) {
	switch {
	case bitrate == 0:
		c.startedAt = time.Time{}
	case c.startedAt.IsZero():
		c.startedAt = now
	case now.Sub(c.startedAt) < cameraMeasureTime:
	case now.Sub(c.limitedAt) < rampUpTime:
		c.fullBitrate = max(c.fullBitrate, bitrate)
	default:
		c.fullBitrate = bitrate
	}
	if reduction == 0 || c.fullBitrate == 0 {
		return math.Inf(1)
	}
	c.limitedAt = now
	return max((1-reduction)*c.fullBitrate, minCameraBitrate)
}

// GetFullBitrate returns 0 until the camera has been measured.
func (c *CameraRate) GetFullBitrate() float64 { return c.fullBitrate }
