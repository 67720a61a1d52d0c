package congestion

import (
	"math"
	"time"
)

const (
	// meterPeriod makes a RateMeter average over 1 to 2 s, which spreads a keyframe.
	meterPeriod = time.Second
	// minMeterDuration keeps the first frame of a stream from counting as a high rate.
	minMeterDuration = 300 * time.Millisecond
	// burstTimeConstant is about the time in which a pacer catches up after a large keyframe.
	burstTimeConstant = 6 * time.Second
)

// RateMeter measures the bitrate of a stream. The zero value is ready to use.
type RateMeter struct {
	// The current period started at startedAt. previousDuration is 0 if none directly precedes it.
	startedAt                    time.Time
	previousDuration             time.Duration
	byteCount, previousByteCount int
	// The last frame has timestamp, and started at frameStartedAt. Only AddFrameDatagram counts frames.
	frameCount, previousFrameCount int
	timestamp                      uint32
	frameStartedAt                 time.Time
}

// AddDatagram records a datagram of the stream.
func (m *RateMeter) AddDatagram(now time.Time, datagramBytes int) {
	m.advancePeriod(now)
	m.byteCount += datagramBytes + packetOverheadBytes
}

// AddFrameDatagram is AddDatagram for one RTP stream. A period then holds whole frames, each with the interval after it.
// Six frames of a stream with five a second would otherwise count as 1 s.
func (m *RateMeter) AddFrameDatagram(now time.Time, timestamp uint32, datagramBytes int) {
	if timestamp != m.timestamp || now.Sub(m.frameStartedAt) >= meterPeriod {
		m.advancePeriod(now)
		m.frameCount, m.timestamp, m.frameStartedAt = m.frameCount+1, timestamp, now
	}
	m.byteCount += datagramBytes + packetOverheadBytes
}

func (m *RateMeter) advancePeriod(now time.Time) {
	switch elapsed := now.Sub(m.startedAt); {
	case elapsed >= 2*meterPeriod:
		*m = RateMeter{startedAt: now}
	case elapsed >= meterPeriod:
		*m = RateMeter{startedAt: now, previousDuration: elapsed, previousByteCount: m.byteCount, previousFrameCount: m.frameCount}
	}
}

// GetBitrate returns the recent rate in bits per second.
func (m *RateMeter) GetBitrate(now time.Time) float64 {
	duration := max(m.previousDuration+min(now.Sub(m.startedAt), time.Hour), minMeterDuration)
	if intervalCount := m.previousFrameCount + m.frameCount - 1; intervalCount > 0 {
		span := m.previousDuration + m.frameStartedAt.Sub(m.startedAt)
		duration = max(duration, span+span/time.Duration(intervalCount))
	}
	return float64(8*(m.previousByteCount+m.byteCount)) / duration.Seconds()
}

// BurstMeter measures the long-term bitrate of rare bursts as an exponential average. The zero value is ready to use.
type BurstMeter struct {
	bitrate   float64
	updatedAt time.Time
}

// AddDatagram records a datagram of a burst.
func (m *BurstMeter) AddDatagram(now time.Time, datagramBytes int) {
	m.bitrate, m.updatedAt = m.GetBitrate(now)+float64(8*(datagramBytes+packetOverheadBytes))/burstTimeConstant.Seconds(), now
}

// GetBitrate returns the rate in bits per second.
func (m *BurstMeter) GetBitrate(now time.Time) float64 {
	return m.bitrate * math.Exp(-now.Sub(m.updatedAt).Seconds()/burstTimeConstant.Seconds())
}
