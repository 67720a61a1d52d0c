package relay

import (
	"sync"
	"time"
)

const (
	// maxPause is the duration of a permit. What has queued in a longer pause may follow a confirmed mute or ban.
	maxPause           = 2 * time.Second
	pauseCheckInterval = maxPause / 4
)

// pauseDetector tells whether the process has been suspended. The time between two datagrams cannot, because a flow may be idle.
type pauseDetector struct {
	mutex     sync.Mutex
	timer     *time.Timer
	checkedAt time.Time
}

func startPauseDetector() *pauseDetector {
	d := &pauseDetector{checkedAt: time.Now()}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer = time.AfterFunc(pauseCheckInterval, d.recordProgress)
	return d
}

// recordProgress does nothing after a pause or stopTimer, so hasPaused then stays true.
func (d *pauseDetector) recordProgress() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); now.Sub(d.checkedAt) <= maxPause {
		d.checkedAt = now
		d.timer.Reset(pauseCheckInterval)
	}
}

// hasPaused reports whether a pause of more than maxPause lies between the start and now.
func (d *pauseDetector) hasPaused(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return now.Sub(d.checkedAt) > maxPause
}

func (d *pauseDetector) stopTimer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkedAt = time.Time{}
	d.timer.Stop()
}
