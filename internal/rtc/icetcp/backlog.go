package icetcp

import "time"

const (
	// minCongestedAge is the wait of a video datagram that shows congestion. After one loss, TCP needs a few round trips to
	// catch up. It is below the age at which the queue drops video.
	minCongestedAge = 750 * time.Millisecond
	// maxWriteGap exceeds a round trip. A longer time without a write is an outage, which tells nothing about the capacity.
	maxWriteGap = 500 * time.Millisecond
)

// drainMeter measures the rate at which the socket takes datagrams while others are waiting.
type drainMeter struct {
	startedAt, writtenAt time.Time
	byteCount            int
}

func (m *drainMeter) restart(now time.Time) { *m = drainMeter{startedAt: now, writtenAt: now} }

func (m *drainMeter) addWrite(now time.Time, byteCount int) {
	if now.Sub(m.writtenAt) >= maxWriteGap {
		m.restart(now)
	}
	m.writtenAt, m.byteCount = now, m.byteCount+byteCount
}

// PollCongestion returns the rate that the connection carries, in bits per second, if video has waited too long although
// the socket keeps taking data. It then starts a new measurement.
func (c *Conn) PollCongestion(now time.Time) (bitrate float64, isCongested bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	video, duration := &c.queues[Video], now.Sub(c.drain.startedAt)
	if video.isEmpty() || now.Sub(c.createdAt)-video.getOldestTime() < minCongestedAge ||
		duration < minCongestedAge || now.Sub(c.drain.writtenAt) >= maxWriteGap {
		return 0, false
	}
	bitrate = float64(8*c.drain.byteCount) / duration.Seconds()
	c.drain.restart(now)
	return bitrate, bitrate > 0
}
