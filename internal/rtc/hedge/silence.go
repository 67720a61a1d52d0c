package hedge

import "time"

const (
	// SilenceTimeout is how long the active replica must have sent nothing before a subscriber reports that to the
	// others, and the time between two reports. It exceeds the jitter of a poor link plus two lost packets.
	SilenceTimeout = 100 * time.Millisecond
	// maxAudioInterval is the longest time between two packets of continuous audio. With discontinuous
	// transmission, Opus sends a packet every 400 ms during a silence.
	maxAudioInterval = SilenceTimeout
)

// SilenceMonitor decides when a subscriber reports the silence of the active replica. It covers the faults that the
// heartbeats between nodes do not show. The zero value has seen no audio.
type SilenceMonitor struct {
	audioAt    time.Time
	isWatching bool
}

// RecordAudio notes an identified packet from the active replica. If it returns true, Poll is due after SilenceTimeout.
func (m *SilenceMonitor) RecordAudio(now time.Time) (startsPolling bool) {
	startsPolling = !m.isWatching && now.Sub(m.audioAt) < maxAudioInterval
	m.audioAt, m.isWatching = now, m.isWatching || startsPolling
	return startsPolling
}

// Poll takes the time since the last packet of any kind from the active replica. It returns whether to report that
// silence, and the time until the next Poll, which is 0 if none is due.
func (m *SilenceMonitor) Poll(now time.Time, silence time.Duration) (isReported bool, timeout time.Duration) {
	// A replica that has sent other packets since the audio ended has no audio to forward.
	if now.Sub(m.audioAt)-silence > maxAudioInterval || silence > maxBurst {
		m.isWatching = false
		return false, 0
	}
	if silence < SilenceTimeout {
		return false, SilenceTimeout - silence
	}
	return true, SilenceTimeout
}
