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
	// The loudness covers attackWeight of the way to a louder packet's level, so a click counts less than a word. It falls
	// by loudnessDecay dB per second, down to minLoudness dBov.
	attackWeight  = 0.25
	loudnessDecay = 10
	minLoudness   = -70
)

// SpeechDetector finds speech in the audio levels of one participant. The zero value is ready to use.
type SpeechDetector struct {
	soundStartedAt, soundAt, spokeAt time.Time
	// loudness is that at loudnessAt.
	loudness   float64
	loudnessAt time.Time
}

// AddLevel takes the level of a packet that arrived at now, in -dBov.
func (d *SpeechDetector) AddLevel(now time.Time, level uint8) {
	loudness := d.GetLoudness(now)
	d.loudness, d.loudnessAt = loudness+attackWeight*max(-float64(level)-loudness, 0), now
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

// GetLoudness returns the envelope of the audio level, in dBov.
func (d *SpeechDetector) GetLoudness(now time.Time) float64 {
	return max(d.loudness-loudnessDecay*now.Sub(d.loudnessAt).Seconds(), minLoudness)
}

// GetSpokeAt returns the time of the last speech, or the zero time.
func (d *SpeechDetector) GetSpokeAt() time.Time { return d.spokeAt }

// IsSpeaking reports whether the last speech is less than speechHoldTime before now.
func (d *SpeechDetector) IsSpeaking(now time.Time) bool { return now.Sub(d.spokeAt) < speechHoldTime }
