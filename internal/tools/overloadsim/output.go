package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/store"
)

const minColumnWidth = 6

// columns are those of the table with one row per second.
var columns = []struct {
	title     string
	precision int
	getValue  func(s *second) float64
}{
	{"no_media", 0, divideCount(samplesWithoutMedia, samplesPerSecond)},
	{"reconnecting", 0, divideCount(samplesReconnecting, samplesPerSecond)},
	{"late_changes", 0, divideCount(samplesWithLateChange, samplesPerSecond)},
	{"cores", 1, func(s *second) float64 { return s.work.getCost().Seconds() }},
	{"step_ms", 1, func(s *second) float64 { return 1e3 * s.longestStep.Seconds() }},
	{"stuck", 0, divideCount(stuckAgents, 1)},
	{"hedged", 0, divideCount(hedgedRooms, 1)},
	{"stalling", 0, func(s *second) float64 { return float64(s.stallingCount) }},
	{"overloaded", 0, divideCount(overloadedSamples, float64(time.Second/capacity.SampleInterval))},
	{"imbalance", 2, func(s *second) float64 { return s.imbalance }},
	{"dials", 0, divideCount(clientDials, 1)},
	{"connections", 0, divideCount(clientConnections, 1)},
	{"peer_dials", 0, divideCount(peerDials, 1)},
	{"peer_calls", 0, divideCount(peerCalls, 1)},
	{"votes", 0, divideCount(voteCalls, 1)},
	{"peer_MB", 1, divideCount(peerBytes, 1e6)},
	{"store_calls", 0, divideCount(storeCalls, 1)},
	{"store_MB", 1, divideCount(storeBytes, 1e6)},
	{"watch_MB", 1, divideCount(watchBytes, 1e6)},
	{"records_kB", 0, func(s *second) float64 { return float64(s.recordByteCount) / 1e3 }},
}

func divideCount(c counter, divisor float64) func(*second) float64 {
	return func(s *second) float64 { return float64(s.events[c]) / divisor }
}

// runAndDescribe is runFault, with a row for each second as it ends, and then the totals and the checks.
func runAndDescribe(output io.Writer, config config, f fault, afterSeconds int) *result {
	fmt.Fprintf(output, "\n%s\n", f)
	writeHeader(output)
	r := runFault(config, f, afterSeconds, func(endSeconds int, s *second) { writeRow(output, endSeconds, s) })
	writeRow(output, "total", new(sumSeconds(r.seconds)))
	fmt.Fprintf(output, "%d nodes, %d clients, %d of them affected\n", r.nodeCount, r.clientCount, r.affectedClientCount)
	writeChecks(output, r.listChecks())
	return r
}

func writeHeader(output io.Writer) {
	fmt.Fprint(output, " time")
	for _, column := range columns {
		fmt.Fprintf(output, " %*s", minColumnWidth, column.title)
	}
	fmt.Fprintln(output, " claims")
}

func writeRow(output io.Writer, label any, s *second) {
	fmt.Fprintf(output, "%5v", label)
	for _, column := range columns {
		fmt.Fprintf(output, " %*.*f", max(len(column.title), minColumnWidth), column.precision, column.getValue(s))
	}
	fmt.Fprintln(output, " "+formatClaims(s.claims))
}

func countClaims(claims []claim) map[store.ClaimReason]int {
	countsByReason := map[store.ClaimReason]int{}
	for _, c := range claims {
		countsByReason[c.reason]++
	}
	return countsByReason
}

func formatClaims(claims []claim) string {
	countsByReason := countClaims(claims)
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(countsByReason)) {
		parts = append(parts, fmt.Sprint(reason, "=", countsByReason[reason]))
	}
	return strings.Join(parts, " ")
}

func writeChecks(output io.Writer, checks []check) {
	fmt.Fprintf(output, "\n%-42s %12s %12s\n", "check", "value", "limit")
	for _, c := range checks {
		verdict := ""
		if c.hasFailed() {
			verdict = "  FAILED"
		}
		fmt.Fprintf(output, "%-42s %12.6g %12.6g%s\n", c.name, c.value, c.limit, verdict)
	}
}

// writeWorkTable shows where the nodes' CPU time went, before the fault and from its start on.
func writeWorkTable(output io.Writer, r *result) {
	baseline, total := sumSeconds(r.baseline), sumSeconds(r.seconds)
	fmt.Fprintf(output, "\n%-30s %14s %16s %14s\n", "work of all nodes", "steady_cores", "extra_CPU_seconds", "extra_count")
	for unit := range workUnitCount {
		steadyCount := baseline.work[unit] / len(r.baseline)
		extraCount := total.work[unit] - steadyCount*len(r.seconds)
		fmt.Fprintf(output, "%-30s %14.2f %17.2f %14d\n", unitCosts[unit].name, unit.getCost(steadyCount).Seconds(), unit.getCost(extraCount).Seconds(), extraCount)
	}
}
