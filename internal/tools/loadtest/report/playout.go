package report

import "github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"

// Playout is checker.Playout in seconds per participant-hour.
type Playout struct {
	FrozenVideo  float64 `json:"frozen_video_seconds_per_hour"`
	MissingAudio float64 `json:"missing_audio_seconds_per_hour"`
}

func summarizePlayout(measured checker.Playout) Playout {
	if measured.Presence == 0 {
		return Playout{}
	}
	hours := measured.Presence.Hours()
	return Playout{FrozenVideo: measured.FrozenVideo.Seconds() / hours, MissingAudio: measured.MissingAudio.Seconds() / hours}
}
