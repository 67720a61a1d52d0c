package layers

import (
	"cmp"
	"slices"
)

const (
	// MinAudioCount audio streams of a subscriber play under any limit.
	MinAudioCount = 3
	// displacementMargin is how much louder a paused audio stream must be than a playing one to displace it, in dB.
	displacementMargin = 6
)

// AudioStream is one audio track to a subscriber. SelectAudio replaces IsPaused.
type AudioStream struct {
	SSRC    uint32
	Bitrate float64
	// Loudness is in dBov.
	Loudness float64
	IsPaused bool
}

// SelectAudio plays the loudest minCount streams, and further ones in order of loudness while all fit within limit.
// It returns the bitrate of those that play.
func SelectAudio(limit float64, minCount int, streams []AudioStream) (bitrate float64) {
	slices.SortFunc(streams, func(a, b AudioStream) int {
		return cmp.Or(cmp.Compare(b.getRank(), a.getRank()), cmp.Compare(a.SSRC, b.SSRC))
	})
	isFull := false
	for index := range streams {
		s := &streams[index]
		required := s.Bitrate
		if s.IsPaused && index < len(streams)-1 {
			required += upgradeMargin * s.Bitrate
		}
		isFull = isFull || index >= minCount && bitrate+required > limit
		if s.IsPaused = isFull; !isFull {
			bitrate += s.Bitrate
		}
	}
	return bitrate
}

func (s *AudioStream) getRank() float64 {
	if s.IsPaused {
		return s.Loudness
	}
	return s.Loudness + displacementMargin
}
