package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

type linkClass struct {
	name           string
	minRTT, maxRTT time.Duration
}

func (c linkClass) contains(rtt time.Duration) bool {
	return c.minRTT <= rtt && rtt <= c.maxRTT
}

func (c linkClass) selectSamples(samples []checker.Interruption) []checker.Interruption {
	return slices.DeleteFunc(slices.Clone(samples), func(sample checker.Interruption) bool { return !c.contains(sample.RTT) })
}

// linkClasses divide the participants by their RTT plus jitter. The last class has all of them.
var linkClasses = []linkClass{
	{"RTT up to 50 ms", 0, 50 * time.Millisecond},
	{"RTT 50 to 120 ms", 50*time.Millisecond + 1, 120 * time.Millisecond},
	{"RTT over 120 ms", 120*time.Millisecond + 1, math.MaxInt64},
	{"all links", 0, math.MaxInt64},
}

// Interruption summarizes the checker.Interruption samples of one action and one class of link.
type Interruption struct {
	Link             string               `json:"link"`
	Restore          distribution.Summary `json:"restore_ms"`
	AudioGap         distribution.Summary `json:"audio_gap_ms"`
	AudioPacketsLost uint64               `json:"audio_packets_lost"`
	AudioPacketsDue  uint64               `json:"audio_packets_due"`
	Videos           int                  `json:"videos"`
	Keyframes        int                  `json:"keyframes"`
}

// summarizeInterruptions omits the classes without samples.
func summarizeInterruptions(measured checker.SamplesByAction[checker.Interruption]) map[string][]Interruption {
	summaries := map[string][]Interruption{}
	for action, samples := range measured {
		for _, class := range linkClasses {
			if members := class.selectSamples(samples); len(members) > 0 {
				summaries[action] = append(summaries[action], summarizeLinkClass(class.name, members))
			}
		}
	}
	return summaries
}

func summarizeLinkClass(name string, samples []checker.Interruption) Interruption {
	summary := Interruption{Link: name}
	var restores, audioGaps []time.Duration
	for _, sample := range samples {
		if restores = append(restores, sample.Restore); sample.AudioGap > 0 {
			audioGaps = append(audioGaps, sample.AudioGap)
		}
		summary.AudioPacketsLost += sample.AudioPacketsLost
		summary.AudioPacketsDue += sample.AudioPacketsDue
		summary.Videos += sample.VideoCount
		summary.Keyframes += sample.KeyframeCount
	}
	summary.Restore, summary.AudioGap = distribution.Summarize(restores), distribution.Summarize(audioGaps)
	return summary
}

// writeInterruptions omits the row of all links if there is only one class.
func (v *Verdict) writeInterruptions(text *strings.Builder) {
	for _, action := range slices.Sorted(maps.Keys(v.Interruptions)) {
		rows := v.Interruptions[action]
		if len(rows) == 2 {
			rows = rows[:1]
		}
		fmt.Fprintf(text, "\nLongest audio gap after %s\n%s %11s %17s %12s\n", action, formatHeading("Link (ms)"), "audio lost", "keyframes/videos", "restore p99")
		for _, row := range rows {
			fmt.Fprintf(text, "%s %11d %17s %12s\n", formatRow(row.Link, row.AudioGap), row.AudioPacketsLost,
				fmt.Sprintf("%d/%d", row.Keyframes, row.Videos), formatP99(row.Restore))
		}
	}
}
