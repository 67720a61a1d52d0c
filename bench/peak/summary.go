package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	timelineStep = 5 * time.Second
	// starvedShare is the share of its CPU time that a host must lose to its hypervisor to count as starved.
	starvedShare = 0.15
)

type summarizeCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Directory that has every host's results below it."`
}

// Run is called by kong.
func (c *summarizeCommand) Run() error {
	results, err := readResults(c.Directory)
	if err != nil {
		return err
	}
	return writeSummary(os.Stdout, results)
}

func writeSummary(output io.Writer, results []hostResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	resultsByCell := map[string][]hostResult{}
	for _, result := range results {
		resultsByCell[result.samples[0].Cell] = append(resultsByCell[result.samples[0].Cell], result)
	}
	for _, cell := range slices.Sorted(maps.Keys(resultsByCell)) {
		t, results := peakTimeline, resultsByCell[cell]
		if cell != "" {
			t = cellsTimeline
			fmt.Fprintf(table, "\n%s, whose media is THINNED except on the nodes that fail alone or with their zone\n", cell)
			t.writeCosts(table, results)
		}
		t.writeCPUShares(table, results)
		t.writeTimeline(table, results)
		t.writeMoveCounts(table, results)
	}
	return table.Flush()
}

// writeCosts prints what the median node and member use in the steady phase.
func (t timeline) writeCosts(table io.Writer, results []hostResult) {
	fmt.Fprintln(table, "steady median\tcount\tcores\tMiB\tsessions\tpeer kB/s\thost's kB/s")
	from, to := t.phaseStarts[0].Seconds(), t.phaseStarts[1].Seconds()
	for _, role := range []role{storeRole, nodeRole} {
		servers := filterByRole(results, role)
		fmt.Fprintf(table, "%s\t%d", role, len(servers))
		for _, column := range []struct {
			format    string
			unit      float64
			isCounter bool
			readValue func(usage) float64
		}{
			{"\t%.2f", 1, true, func(u usage) float64 { return u.ServerCPUSeconds }},
			{"\t%.0f", 1 << 20, false, func(u usage) float64 { return float64(u.ServerResidentBytes) }},
			{"\t%.0f", 1, false, sumSeries("sessions")},
			{"\t%.0f", 1e3, true, sumSeries("peer_sent_bytes_total")},
			{"\t%.0f", 1e3, true, func(u usage) float64 { return float64(u.NetworkBytes) }},
		} {
			var values []float64
			for _, result := range servers {
				value := column.readValue(result.findSample(from))
				if column.isCounter {
					value = result.sumIncrease(from, to, column.readValue) / (to - from)
				}
				values = append(values, value/column.unit)
			}
			fmt.Fprint(table, formatQuantiles(values, column.format, 0.5))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
}

// cpuColumns are the columns of writeCPUShares. They add up to all of a host's time, and the last is what it loses.
var cpuColumns = []func(usage) float64{
	func(u usage) float64 { return u.CPU.User + u.CPU.Nice },
	func(u usage) float64 { return u.CPU.System + u.CPU.IRQ + u.CPU.SoftIRQ },
	func(u usage) float64 { return u.CPU.Iowait },
	func(u usage) float64 { return u.CPU.Idle },
	func(u usage) float64 { return u.CPU.Steal },
}

func (t timeline) writeCPUShares(table io.Writer, results []hostResult) {
	fmt.Fprintln(table, "hosts\tseconds\tcomputing\tkernel\tdisk\tidle\twithheld\tstarved hosts")
	for _, role := range []role{storeRole, nodeRole, clientRole} {
		hosts := selectOnePerHost(filterByRole(results, role))
		for phaseIndex := range len(t.phaseStarts) - 1 {
			phase := t.phaseStarts[phaseIndex:]
			totals, starvedCount := make([]float64, len(cpuColumns)), 0
			for _, host := range hosts {
				seconds := make([]float64, len(cpuColumns))
				for index, readCounter := range cpuColumns {
					seconds[index] = host.sumIncrease(phase[0].Seconds(), phase[1].Seconds(), readCounter)
					totals[index] += seconds[index]
				}
				if seconds[len(seconds)-1] > starvedShare*sumValues(seconds) {
					starvedCount++
				}
			}
			fmt.Fprintf(table, "%s\t%v to %v\t", role, phase[0].Seconds(), phase[1].Seconds())
			for _, total := range totals {
				fmt.Fprintf(table, "%.0f%%\t", 100*total/sumValues(totals))
			}
			fmt.Fprintf(table, "%d of %d\n", starvedCount, len(hosts))
		}
	}
}

func (t timeline) writeTimeline(table io.Writer, results []hostResult) {
	fmt.Fprintln(table, "\nsecond\tsent Mpackets/s\tof those resent\tdropped by interfaces\tnode cores p50; p90; max\tnode kpackets/s p50; p90; max\tstore MB/s p50\tpeer MB/s\tmean reduction\tvideo pauses\taudio pauses\tsuspicions\tmoves")
	nodes, stores, step := filterByRole(results, nodeRole), filterByRole(results, storeRole), timelineStep.Seconds()
	for from := t.generatorsAt.Seconds(); from < t.endAt.Seconds(); from += step {
		listRates := func(hosts []hostResult, unit float64, readCounter func(usage) float64) []float64 {
			rates := make([]float64, len(hosts))
			for index, host := range hosts {
				rates[index] = host.sumIncrease(from, from+step, readCounter) / step / unit
			}
			return rates
		}
		countByReason := make(map[string]int)
		for _, m := range listMoves(nodes) {
			if m.seconds >= from && m.seconds < from+step {
				countByReason[m.reason]++
			}
		}
		fmt.Fprintf(table, "%v\t%.2f\t%.2f\t%.2f\t%s\t%s\t%s\t%.1f\t%.0f%%\t%.0f\t%.0f\t%.0f\t%s\n", from,
			sumValues(listRates(nodes, 1e6, sumSeries("media_sent_packets_total"))),
			sumValues(listRates(nodes, 1e6, sumSeries("media_retransmissions_total"))),
			sumValues(listRates(selectOnePerHost(nodes), 1e6, func(u usage) float64 { return float64(u.NetworkDrops) })),
			formatQuantiles(listRates(nodes, 1, func(u usage) float64 { return u.ServerCPUSeconds }), "%.1f", 0.5, 0.9, 1),
			formatQuantiles(listRates(nodes, 1e3, func(u usage) float64 { return float64(u.NetworkPackets) }), "%.0f", 0.5, 0.9, 1),
			formatQuantiles(listRates(stores, 1e6, func(u usage) float64 { return float64(u.NetworkBytes) }), "%.1f", 0.5),
			sumValues(listRates(nodes, 1e6, sumSeries("peer_sent_bytes_total"))),
			computeMeanGauge(nodes, from, from+step, sumSeries("media_video_reduction_percent")),
			step*sumValues(listRates(nodes, 1, sumSeries("media_video_pauses_total"))),
			step*sumValues(listRates(nodes, 1, sumSeries("media_audio_pauses_total"))),
			step*sumValues(listRates(nodes, 1, sumSeries("node_suspicions_total"))),
			formatCounts(countByReason))
	}
}

func (t timeline) writeMoveCounts(table io.Writer, results []hostResult) {
	countByReason, countByRoom, earlyCountByRoom := make(map[string]int), make(map[string]int), make(map[string]int)
	for _, m := range listMoves(results) {
		if m.seconds >= t.endAt.Seconds() {
			continue
		}
		countByReason[m.reason]++
		countByRoom[m.room]++
		if m.seconds < t.phaseStarts[1].Seconds() {
			earlyCountByRoom[m.room]++
		}
	}
	fmt.Fprintf(table, "\nmoves by reason: %s\n", formatCounts(countByReason))
	fmt.Fprintf(table, "rooms by their number of moves: %s\n", formatCounts(countRoomsByMoves(countByRoom)))
	fmt.Fprintf(table, "the same before the first fault: %s\n", formatCounts(countRoomsByMoves(earlyCountByRoom)))
}

func listMoves(results []hostResult) (moves []move) {
	for _, result := range results {
		moves = append(moves, result.moves...)
	}
	return moves
}

func countRoomsByMoves(countByRoom map[string]int) map[int]int {
	roomCounts := make(map[int]int)
	for _, moveCount := range countByRoom {
		roomCounts[moveCount]++
	}
	return roomCounts
}

func formatCounts[Key string | int](counts map[Key]int) string {
	var texts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("%v: %d", key, counts[key]))
	}
	return strings.Join(texts, ", ")
}

func formatQuantiles(values []float64, format string, quantiles ...float64) string {
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	texts := make([]string, len(quantiles))
	for index, quantile := range quantiles {
		texts[index] = fmt.Sprintf(format, values[min(len(values)-1, int(quantile*float64(len(values))))])
	}
	return strings.Join(texts, "; ")
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}
