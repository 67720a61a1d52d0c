package compose

import (
	"cmp"
	"path/filepath"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/protocol"
)

// interval is a time of the composed video, without its end.
type interval struct{ start, end time.Duration }

// clip is one recorded file.
type clip struct {
	// Entry is its file_started.
	archive.Entry
	path string
	span interval
	// mutes last until the first frame after their unmute. They can exceed span.
	mutes []interval
	// omissions are the times that another part has, or at which the clip is in another breakout group than the video.
	omissions []interval
}

// listClips returns the files of lesson that the video uses, by their start. Time 0 is origin.
func listClips(lesson archive.Lesson, origin time.Time, shown audience) (clips []clip) {
	for partIndex, part := range lesson {
		for index, entry := range part.Entries {
			if entry.Type != archive.EntryFileStarted {
				continue
			}
			c := readClip(part, index, origin)
			if c.omissions = slices.Concat(listOverlaps(lesson, partIndex, origin), shown.listExcludedTimes(c.Identity)); len(c.omissions) == 0 || len(c.listIncludedTimes()) > 0 {
				clips = append(clips, c)
			}
		}
	}
	slices.SortStableFunc(clips, func(first, second clip) int { return cmp.Compare(first.span.start, second.span.start) })
	return clips
}

// listOverlaps returns the times at which the video takes its media from another part than the one at index.
func listOverlaps(lesson archive.Lesson, index int, origin time.Time) (times []interval) {
	if start := lesson.GetTransitionTime(index); !start.IsZero() {
		times = append(times, interval{0, start.Sub(origin)})
	}
	for later := index + 1; later < len(lesson); later++ {
		if end := lesson.GetTransitionTime(later); !end.IsZero() && lesson[later].SavedUntil.After(end) {
			times = append(times, interval{end.Sub(origin), lesson[later].SavedUntil.Sub(origin)})
		}
	}
	return times
}

// readClip reads all of the part's events, because those of a file's first second precede its file_started entry.
func readClip(part archive.SavedPart, entryIndex int, origin time.Time) clip {
	started, partEnd := part.Entries[entryIndex], part.SavedUntil.Sub(origin)
	c := clip{Entry: started, path: filepath.Join(part.Directory, started.File), span: interval{started.Time.Sub(origin), partEnd}}
	isMuted := false
	for index := range part.Entries {
		switch entry := &part.Entries[index]; {
		case entry.Type == archive.EntryFileEnded && entry.File == c.File:
			c.span.end = entry.Time.Sub(origin)
		case entry.Type == archive.EntryResumed && entry.TrackID == c.TrackID && isMuted:
			c.mutes[len(c.mutes)-1].end, isMuted = entry.Time.Sub(origin), false
		case entry.Type == archive.EntryEvent && entry.Time.After(started.Time) && !isMuted:
			if mutes, applies := archive.ReadMuteChange(entry.Event, c.Identity, c.TrackID, c.Kind); mutes && applies {
				c.mutes, isMuted = append(c.mutes, interval{entry.Time.Sub(origin), partEnd}), true
			}
		}
	}
	return c
}

// listVisibleTimes returns the times at which c shows a picture. Its last frame stays during a gap, but not during a mute.
func (c *clip) listVisibleTimes() []interval {
	return subtractIntervals(c.listIncludedTimes(), c.mutes)
}

func (c *clip) listIncludedTimes() []interval {
	return subtractIntervals([]interval{c.span}, c.omissions)
}

// subtractIntervals returns the times of included that are in none of excluded.
func subtractIntervals(included, excluded []interval) []interval {
	for _, hole := range excluded {
		var rest []interval
		for _, current := range included {
			rest = append(rest, interval{current.start, min(current.end, hole.start)}, interval{max(current.start, hole.end), current.end})
		}
		included = slices.DeleteFunc(rest, func(current interval) bool { return current.end <= current.start })
	}
	return included
}

func intersectIntervals(first, second []interval) []interval {
	return subtractIntervals(first, subtractIntervals(first, second))
}

// listNames returns the display name with which each identity last joined.
func listNames(lesson archive.Lesson) map[string]string {
	names := map[string]string{}
	addName := func(participant protocol.Participant) {
		names[participant.Identity] = cmp.Or(participant.Name, participant.Identity)
	}
	for _, part := range lesson {
		for _, entry := range part.Entries {
			for _, participant := range entry.Participants {
				addName(participant)
			}
			if entry.Event != nil && entry.Event.Participant != nil {
				addName(*entry.Event.Participant)
			}
		}
	}
	return names
}
