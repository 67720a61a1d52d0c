package hedge

import "time"

const (
	// SilenceTimeout is how long the active replica must have delivered no audio before a subscriber reports that to the
	// others, and the time between two reports. It exceeds the jitter of a poor link plus two lost packets.
	SilenceTimeout = 100 * time.Millisecond
	// MaxAudioInterval exceeds the 120 ms of the longest Opus packet. With discontinuous transmission, Opus sends one
	// every 400 ms during a silence.
	MaxAudioInterval = 200 * time.Millisecond
	// Packets that are further apart than usualInterval add the difference to SilenceTimeout.
	usualInterval = 20 * time.Millisecond
	// intervalSmoothing is the number of packets over which their interval is averaged.
	intervalSmoothing = 8
	// reportDuration is how long reports continue without new audio from any link. It exceeds a slow link's round trip.
	reportDuration = 500 * time.Millisecond
)

// SilenceMonitor decides when a subscriber reports the silence of the active replica. It covers the faults that the
// heartbeats between nodes do not show. It cannot tell those from a speaker who has stopped, but the standby can,
// and answers only if it has copies. The zero value has seen no audio.
type SilenceMonitor struct {
	// activeAt is the last arrival from the active replica, and standbyAt the last new packet from any other.
	activeAt, standbyAt time.Time
	meanInterval        time.Duration
	isPolling           bool
}

// RecordActiveAudio notes an identified packet from the active replica. If it returns true, Poll is due after SilenceTimeout.
func (m *SilenceMonitor) RecordActiveAudio(now time.Time) (startsPolling bool) {
	if interval := now.Sub(m.activeAt); interval < MaxAudioInterval {
		m.meanInterval += (interval - m.meanInterval) / intervalSmoothing
		startsPolling, m.isPolling = !m.isPolling, true
	}
	m.activeAt = now
	return startsPolling
}

// RecordStandbyAudio notes a packet that another replica has delivered first.
func (m *SilenceMonitor) RecordStandbyAudio(now time.Time) { m.standbyAt = now }

// Poll returns the silence to report, or 0, and the time until the next Poll, which is 0 if none is due.
func (m *SilenceMonitor) Poll(now time.Time) (silence, timeout time.Duration) {
	minSilence := SilenceTimeout + max(m.meanInterval-usualInterval, 0)
	switch silence = now.Sub(m.activeAt); {
	case silence < minSilence:
		return 0, minSilence - silence
	case min(silence, now.Sub(m.standbyAt)) >= reportDuration:
		m.isPolling = false
		return 0, 0
	default:
		return silence, SilenceTimeout
	}
}
