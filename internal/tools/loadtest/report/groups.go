package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

// maxPrintedGroups limits the rows of the table of groups in a summary.
const maxPrintedGroups = 30

// Group summarizes the rooms of one group of the scenario.
type Group struct {
	Participants int                  `json:"participants"`
	Join         distribution.Summary `json:"join_ms"`
	Ack          distribution.Summary `json:"ack_ms"`
	// Delay is set only in the report of a live run.
	Delay distribution.Summary `json:"delay_ms,omitzero"`
	checker.PacketCounts
	Playout
}

func summarizeGroups(measured map[string]checker.GroupMeasurements) map[string]Group {
	groups := map[string]Group{}
	for name, group := range measured {
		groups[name] = Group{
			Participants: group.Participants, PacketCounts: group.PacketCounts, Playout: summarizePlayout(group.Playout),
			Join: distribution.Summarize(group.Join), Ack: distribution.Summarize(group.Ack),
		}
	}
	return groups
}

// AddDelays adds the one-way delays of a group's packets.
func (s *Samples) AddDelays(groupName string, delays distribution.Histogram) {
	if s.delaysByGroup == nil {
		s.delaysByGroup = map[string]distribution.Histogram{}
	}
	total := s.delaysByGroup[groupName]
	total.Merge(&delays)
	s.delaysByGroup[groupName] = total
}

func (r *Report) summarizeDelays() {
	var total distribution.Histogram
	for name, delays := range r.Samples.delaysByGroup {
		total.Merge(&delays)
		group := r.Groups[name]
		group.Delay = delays.Summarize()
		r.Groups[name] = group
	}
	r.Delay = total.Summarize()
}

// writeGroups omits a single group, whose figures are those of the run.
func (v *Verdict) writeGroups(text *strings.Builder) {
	names := slices.Sorted(maps.Keys(v.Groups))
	if len(names) < 2 {
		return
	}
	fmt.Fprintf(text, "\n%-25s %8s %9s %9s %9s %11s %8s\n", "Group (p99 in ms)", "clients", "join", "ack", "delay", "delivered", "lost")
	for _, name := range names[:min(len(names), maxPrintedGroups)] {
		group := v.Groups[name]
		fmt.Fprintf(text, "  %-23s %8d %9s %9s %9s %11d %8d\n", name, group.Participants,
			formatP99(group.Join), formatP99(group.Ack), formatP99(group.Delay), group.PacketsDelivered, group.PacketsLost)
	}
	if omittedCount := len(names) - maxPrintedGroups; omittedCount > 0 {
		fmt.Fprintf(text, "  %d more groups are in the JSON report\n", omittedCount)
	}
}

func formatP99(summary distribution.Summary) string {
	if summary.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", summary.P99)
}
