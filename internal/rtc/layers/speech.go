package layers

import "time"

const (
	// maxSpeechLevel is the quietest audio level that counts as sound, in -dBov (RFC 6464).
	maxSpeechLevel = 50
	// A sound is speech once it has lasted minSpeechDuration with no gap of maxSoundGap, which excludes a click.
	minSpeechDuration = 100 * time.Millisecond
	maxSoundGap       = 150 * time.Millisecond
	// speechHoldTime spans the pauses between words.
	speechHoldTime = 800 * time.Millisecond
)

// SpeechDetector finds speech in the audio levels of one participant. The zero value is ready to use.
type SpeechDetector struct {
	soundStartedAt, soundAt, spokeAt time.Time
}

// AddLevel takes the level of a packet that arrived at now, in -dBov.
func (d *SpeechDetector) AddLevel(now time.Time, level uint8) {
	if level > maxSpeechLevel {
		return
	}
	if now.Sub(d.soundAt) >= maxSoundGap {
		d.soundStartedAt = now
	}
	if d.soundAt = now; now.Sub(d.soundStartedAt) >= minSpeechDuration {
		d.spokeAt = now
	}
}

// GetSpokeAt returns the time of the last speech, or the zero time.
func (d *SpeechDetector) GetSpokeAt() time.Time { return d.spokeAt }

// IsSpeaking reports whether the last speech is less than speechHoldTime before now.
func (d *SpeechDetector) IsSpeaking(now time.Time) bool { return now.Sub(d.spokeAt) < speechHoldTime }
