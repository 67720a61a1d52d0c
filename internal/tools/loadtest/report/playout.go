package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
)

// Playout is checker.Playout per participant.
type Playout struct {
	FrozenVideo  float64 `json:"frozen_video_seconds_per_hour"`
	MissingAudio float64 `json:"missing_audio_seconds_per_hour"`
	// VideosByHeight is the mean number of simulcast videos that play, without the pinned one. PinnedByHeight is
	// the fraction of the time in which that plays.
	VideosByHeight map[int]float64 `json:"videos_by_height,omitempty"`
	PinnedByHeight map[int]float64 `json:"pinned_by_height,omitempty"`
}

func summarizePlayout(measured checker.Playout) Playout {
	if measured.Presence == 0 {
		return Playout{}
	}
	hours := measured.Presence.Hours()
	return Playout{
		FrozenVideo: measured.FrozenVideo.Seconds() / hours, MissingAudio: measured.MissingAudio.Seconds() / hours,
		VideosByHeight: divideLayerTimes(measured.Layers, measured.Presence), PinnedByHeight: divideLayerTimes(measured.PinnedLayers, measured.PinnedPresence),
	}
}

// divideLayerTimes returns nil if times is empty.
func divideLayerTimes(times checker.LayerTimes, presence time.Duration) map[int]float64 {
	if len(times) == 0 || presence == 0 {
		return nil
	}
	ratios := map[int]float64{}
	for height, duration := range times {
		ratios[height] = duration.Seconds() / presence.Seconds()
	}
	return ratios
}

// writeLayers writes one line for each group that received simulcast video.
func (v *Verdict) writeLayers(text *strings.Builder) {
	for _, name := range slices.Sorted(maps.Keys(v.Groups)) {
		var parts []string
		group := v.Groups[name]
		for _, height := range slices.Sorted(maps.Keys(group.VideosByHeight)) {
			parts = append(parts, fmt.Sprintf("%.2f at %dp", group.VideosByHeight[height], height))
		}
		for _, height := range slices.Sorted(maps.Keys(group.PinnedByHeight)) {
			parts = append(parts, fmt.Sprintf("the pinned one %.0f%% at %dp", 100*group.PinnedByHeight[height], height))
		}
		if len(parts) > 0 {
			fmt.Fprintf(text, "Videos playing per participant of %s: %s\n", name, strings.Join(parts, ", "))
		}
	}
}
