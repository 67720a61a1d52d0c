package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// maxPrintedViolations limits the violations of one check in a summary.
	maxPrintedViolations = 3
	bytesPerMiB          = 1 << 20
)

// FormatSummary returns the verdict as text.
func (v *Verdict) FormatSummary() string {
	var text strings.Builder
	v.writeViolations(&text)
	v.writeChecks(&text)
	v.writeGroups(&text)
	v.writeLatencies(&text)
	v.writeCounts(&text)
	v.writeConclusion(&text)
	return text.String()
}

// FormatSummary returns the report as text, with the most important figures last.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	r.writeViolations(&text)
	r.writeNodes(&text)
	r.writeTrend(&text)
	r.writeCoordination(&text)
	r.writeGroups(&text)
	if r.Merge != nil {
		writePeriods(&text, r.Periods)
	}
	r.writeLatencies(&text)
	writeRow(&text, "added gap", r.AddedGap)
	writeRow(&text, "packet delay", r.Delay)
	writeRow(&text, "generator lag", r.PacingLag)
	r.writeCounts(&text)
	r.writeUsage(&text)
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "Warning: %s\n", warning)
	}
	r.writeConclusion(&text)
	if r.Merge != nil {
		r.writeSummary(&text)
	}
	return text.String()
}

// writeUsage omits the figures of nodes and store if the run did not start them, and so could not measure them.
func (r *Report) writeUsage(text *strings.Builder) {
	clientUsage := fmt.Sprintf("clients %.1f (in %d MiB)", r.ClientCPUSeconds, r.ClientRSSBytes/bytesPerMiB)
	if len(r.Nodes) == 0 {
		fmt.Fprintf(text, "%d faults\nCPU-s in %.0f s: %s\n", r.FaultsInjected, r.MeasuredSeconds, clientUsage)
		return
	}
	fmt.Fprintf(text, "%d faults, %d takeovers, %d handovers, %d rebalances, %d stale writes refused\n",
		r.FaultsInjected, r.Takeovers, r.Handovers, r.Rebalances, r.StaleWritesRefused)
	fmt.Fprintf(text, "CPU-s in %.0f s: nodes %.1f, store %.1f, %s; %.0f packets per node CPU-s\n",
		r.MeasuredSeconds, r.NodeCPUSeconds, r.StoreCPUSeconds, clientUsage, r.PacketsPerNodeCPUSecond)
}

// FormatLine returns the restore times, losses and violations in one line.
func (v *Verdict) FormatLine() string {
	var text strings.Builder
	for _, action := range slices.Sorted(maps.Keys(v.Restore)) {
		if summary := v.Restore[action]; summary.Count > 0 {
			fmt.Fprintf(&text, "%s %s, ", formatAction(action), formatPercentiles(summary))
		}
	}
	fmt.Fprintf(&text, "%d packets lost, %d violations", v.PacketsLost, v.CountViolations())
	return v.prefixLabel(text.String())
}

// FormatSeeds names the seed, or the range of seeds of a pooled report.
func (v *Verdict) FormatSeeds() string {
	if v.RunCount > 1 {
		return fmt.Sprintf("seeds %d to %d", v.Seed, v.Seed+int64(v.RunCount)-1)
	}
	return fmt.Sprintf("seed %d", v.Seed)
}

func (v *Verdict) writeViolations(text *strings.Builder) {
	countsByCheck := map[int]int{}
	for _, violation := range v.Violations {
		if countsByCheck[violation.Check]++; countsByCheck[violation.Check] > maxPrintedViolations {
			continue
		}
		subject := strings.TrimSuffix("room "+violation.Room+", "+violation.Participant, ", ")
		fmt.Fprintf(text, "\nViolation of check %d (%s): %s\n", violation.Check, subject, violation.Detail)
		for _, line := range violation.Timeline {
			fmt.Fprintf(text, "    %s\n", line)
		}
	}
}

func (v *Verdict) writeChecks(text *strings.Builder) {
	fmt.Fprintf(text, "\n%5s %9s %10s\n", "Check", "cases", "violations")
	for _, check := range v.Checks {
		fmt.Fprintf(text, "%5d %9d %10d  %s\n", check.Check, check.CaseCount, check.ViolationCount, check.Title)
	}
}

func (v *Verdict) writeLatencies(text *strings.Builder) {
	writeHeading(text, "Latency (ms)")
	writeRow(text, "join", v.Join)
	writeRow(text, "publish", v.Publish)
	writeRow(text, "unmute", v.Unmute)
	writeRow(text, "acknowledgement", v.Ack)
	writeRow(text, "collision settle", v.CollisionSettle)
}

func (v *Verdict) writeCounts(text *strings.Builder) {
	fmt.Fprintf(text, "\n%d packets delivered, %d lost, %d paused, %d duplicated (%d filtered by the SDK)\n",
		v.PacketsDelivered, v.PacketsLost, v.PacketsPaused, v.PacketsDuplicated, v.DuplicatesFiltered)
	fmt.Fprintf(text, "%d resumes, %d collisions, %d rollbacks, %d transport rebuilds, %d video pauses\n",
		v.Resumes, v.Collisions, v.Rollbacks, v.TransportRebuilds, v.VideoPauses)
	fmt.Fprintf(text, "%d activations of a standby, %d of them without a fault of a node\n", v.Activations, v.NeedlessActivations)
	if v.MovedTransports > 0 {
		fmt.Fprintf(text, "%d transports moved to a standby\n", v.MovedTransports)
	}
	fmt.Fprintf(text, "Per participant-hour: %.1f s of frozen video, %.1f s of missing audio\n", v.FrozenVideo, v.MissingAudio)
	v.writeLayers(text)
	if v.Unaffected.RoomCount > 0 {
		fmt.Fprintln(text, v.Unaffected.FormatLine())
	}
	for _, reason := range slices.Sorted(maps.Keys(v.Exemptions)) {
		fmt.Fprintf(text, "Exempted %d times: %s\n", v.Exemptions[reason], reason)
	}
}

// FormatLine returns all figures in one line.
func (u UnaffectedRooms) FormatLine() string {
	return fmt.Sprintf("%d unaffected rooms: %d packets lost; %d requests within %v after a node fault, acknowledged in %s",
		u.RoomCount, u.PacketsLost, u.Ack.Count, checker.UnaffectedAckWindow, formatPercentiles(u.Ack))
}

func formatPercentiles(summary distribution.Summary) string {
	return fmt.Sprintf("p50/p99/max %.1f/%.1f/%.1f ms", summary.P50, summary.P99, summary.Max)
}

func (v *Verdict) writePhases(text *strings.Builder) {
	for _, event := range v.EventRestores {
		event.writeTable(text)
	}
	if len(v.EventRestores) == 0 {
		for _, action := range slices.Sorted(maps.Keys(v.RestorePhases)) {
			writePhaseTable(text, formatAction(action)+" (ms)", v.RestorePhases[action])
		}
	}
	for _, action := range slices.Sorted(maps.Keys(v.ClientRestore)) {
		writeHeading(text, action+" (ms)")
		writeRow(text, "signaling", v.ClientRestore[action].Signaling)
		writeRow(text, "media", v.ClientRestore[action].Media)
	}
}

func writePhaseTable(text *strings.Builder, title string, phases []Phase) {
	fmt.Fprintf(text, "\n%s %19s\n", formatHeading(title), "mean of slowest 1%")
	for _, phase := range phases {
		fmt.Fprintf(text, "%s %19.1f\n", formatRow(phase.Name, phase.Summary), phase.SlowestMean)
	}
}

func (v *Verdict) writeConclusion(text *strings.Builder) {
	v.writePhases(text)
	v.writeInterruptions(text)
	v.writeRestoreTimes(text, "Until move complete (ms)", true)
	v.writeRestoreTimes(text, "Restore time (ms)", false)
	text.WriteString("\n")
	v.writePromises(text)
	text.WriteString("\n")
	v.writeTotals(text)
}

func (v *Verdict) writePromises(text *strings.Builder) {
	for _, promise := range v.Promises {
		fmt.Fprintf(text, "%-8s %s\n", formatOutcome(promise), promise.Promise)
	}
}

func (v *Verdict) writeTotals(text *strings.Builder) {
	fmt.Fprintf(text, "%s, %s: %d participants, %d unrecovered, %d violations\n",
		v.Scenario, v.FormatSeeds(), v.Participants, v.UnrecoveredParticipants, v.CountViolations())
	for _, failure := range v.Failures {
		fmt.Fprintf(text, "INCOMPLETE: %s\n", failure)
	}
}

// writeRestoreTimes covers either the planned restarts, which interrupt nothing, or all other actions.
func (v *Verdict) writeRestoreTimes(text *strings.Builder, title string, isPlanned bool) {
	var rows strings.Builder
	for _, action := range slices.Sorted(maps.Keys(v.Restore)) {
		if history.IsPlannedRestart(action) == isPlanned {
			writeRow(&rows, action, v.Restore[action])
			writeRow(&rows, "  audio alone", v.RestoreAudio[action])
			writeRow(&rows, "  change acknowledged", v.RestoreChange[action])
		}
	}
	if rows.Len() > 0 {
		writeHeading(text, title)
		text.WriteString(rows.String())
	}
}

// formatAction labels the samples of action.
func formatAction(action string) string {
	if history.IsPlannedRestart(action) {
		return action + " move"
	}
	return action
}

func formatOutcome(promise checker.PromiseResult) string {
	switch {
	case promise.ViolationCount > 0:
		return "VIOLATED"
	case promise.CaseCount == 0:
		return "UNTESTED"
	default:
		return "HELD"
	}
}

func writeHeading(text *strings.Builder, title string) {
	fmt.Fprintf(text, "\n%s\n", formatHeading(title))
}

func formatHeading(title string) string {
	return fmt.Sprintf("%-25s %8s %7s %7s %7s", title, "count", "p50", "p99", "max")
}

// writeRow omits a distribution without samples.
func writeRow(text *strings.Builder, name string, summary distribution.Summary) {
	if summary.Count > 0 {
		fmt.Fprintln(text, formatRow(name, summary))
	}
}

func formatRow(name string, summary distribution.Summary) string {
	return fmt.Sprintf("  %-23s %8d %7.1f %7.1f %7.1f", name, summary.Count, summary.P50, summary.P99, summary.Max)
}
