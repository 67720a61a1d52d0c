package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

// maxListedEvents is the number of node fault events above which a report has figures only per action.
const maxListedEvents = 10

// EventRestore describes the restores after the node faults that have the same action and scheduled time.
type EventRestore struct {
	Action    string               `json:"action"`
	AtSeconds float64              `json:"at_seconds"`
	Restore   distribution.Summary `json:"restore_ms"`
	Phases    []Phase              `json:"phases_ms"`
	// UntilNegotiated omits the wait for media, which depends on the packet rate.
	UntilNegotiated distribution.Summary            `json:"until_negotiated_ms"`
	UntilAudio      distribution.Summary            `json:"until_audio_ms"`
	UntilChange     distribution.Summary            `json:"until_change_ms"`
	RestoreByGroup  map[string]distribution.Summary `json:"restore_by_group_ms"`
}

// summarizeEventRestores returns the events in time order, or none if they exceed maxListedEvents.
func summarizeEventRestores(measured *checker.Measurements) []EventRestore {
	events := []EventRestore{} // [] in JSON, never null
	for action, restores := range measured.NodeRestores {
		restoresByTime := map[time.Duration][]checker.NodeRestore{}
		for _, restore := range restores {
			restoresByTime[restore.ScheduledAt] = append(restoresByTime[restore.ScheduledAt], restore)
		}
		for scheduledAt, simultaneous := range restoresByTime {
			events = append(events, summarizeEvent(action, scheduledAt, simultaneous))
		}
	}
	if len(events) > maxListedEvents {
		return events[:0]
	}
	slices.SortFunc(events, func(a, b EventRestore) int {
		return cmp.Or(cmp.Compare(a.AtSeconds, b.AtSeconds), cmp.Compare(a.Action, b.Action))
	})
	return events
}

func summarizeEvent(action string, scheduledAt time.Duration, restores []checker.NodeRestore) EventRestore {
	var totals, untilNegotiated, untilAudio, untilChange []time.Duration
	totalsByGroup := map[string][]time.Duration{}
	for _, restore := range restores {
		totals = append(totals, restore.Phases.Sum())
		untilNegotiated = append(untilNegotiated, restore.Phases.SumUntilNegotiated())
		untilAudio, untilChange = append(untilAudio, restore.Audio...), append(untilChange, restore.Changes...)
		totalsByGroup[restore.Group] = append(totalsByGroup[restore.Group], restore.Phases.Sum())
	}
	event := EventRestore{
		Action: action, AtSeconds: scheduledAt.Seconds(), Restore: distribution.Summarize(totals), Phases: summarizePhases(restores),
		UntilNegotiated: distribution.Summarize(untilNegotiated), RestoreByGroup: map[string]distribution.Summary{},
		UntilAudio: distribution.Summarize(untilAudio), UntilChange: distribution.Summarize(untilChange),
	}
	for group, samples := range totalsByGroup {
		event.RestoreByGroup[group] = distribution.Summarize(samples)
	}
	return event
}

func (e EventRestore) writeTable(text *strings.Builder) {
	writePhaseTable(text, fmt.Sprintf("%s at %.4gs", e.Action, e.AtSeconds), e.Phases)
	writeRow(text, "until negotiated (ms)", e.UntilNegotiated)
	writeRow(text, "until a change (ms)", e.UntilChange)
	writeRow(text, "until audio (ms)", e.UntilAudio)
	writeRow(text, "until media (ms)", e.Restore)
	if len(e.RestoreByGroup) > 1 {
		for _, group := range slices.Sorted(maps.Keys(e.RestoreByGroup)) {
			writeRow(text, "  "+group, e.RestoreByGroup[group])
		}
	}
}
