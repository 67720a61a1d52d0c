package report

import (
	"fmt"
	"strings"
)

// trendRowCount is the number of equal parts of the series in a summary.
const trendRowCount = 6

// writeTrend shows means and peaks, because a single sample depends on the phase of the garbage collector.
func (r *Report) writeTrend(text *strings.Builder) {
	sampleCount := len(r.Series)
	if sampleCount < trendRowCount {
		return
	}
	fmt.Fprintf(text, "\n%-13s %-53s %s\n", "", "All nodes, mean", "Peak MiB")
	fmt.Fprintf(text, "%-13s %7s %12s %11s %10s %8s %10s %8s %10s\n",
		"", "rooms", "participants", "descriptors", "goroutines", "RSS MiB", "nodes RSS", "database", "store disk")
	for row := range trendRowCount {
		fmt.Fprintln(text, formatTrendRow(r.Series[sampleCount*row/trendRowCount:sampleCount*(row+1)/trendRowCount]))
	}
}

// formatTrendRow requires at least one sample. The store's sizes are those of its largest member.
func formatTrendRow(samples []ClusterSample) string {
	var total nodeTotals
	var peakRSSBytes, peakDatabaseBytes, peakDiskBytes int64
	for _, sample := range samples {
		previousRSSBytes := total.rssBytes
		total.addNodes(sample.Nodes)
		peakRSSBytes = max(peakRSSBytes, total.rssBytes-previousRSSBytes)
		for _, member := range sample.StoreMembers {
			peakDatabaseBytes, peakDiskBytes = max(peakDatabaseBytes, member.DatabaseBytes), max(peakDiskBytes, member.DiskBytes)
		}
	}
	count := len(samples)
	return fmt.Sprintf("  from %4.0f s %7d %12d %11d %10d %8d %10d %8.1f %10d", samples[0].Seconds,
		total.roomCount/count, total.participantCount/count, total.descriptorCount/count, total.goroutineCount/count,
		total.rssBytes/int64(count)/bytesPerMiB, peakRSSBytes/bytesPerMiB, float64(peakDatabaseBytes)/bytesPerMiB, peakDiskBytes/bytesPerMiB)
}

// nodeTotals is the sum of NodeSamples.
type nodeTotals struct {
	roomCount, participantCount, descriptorCount, goroutineCount int
	rssBytes                                                     int64
}

func (t *nodeTotals) addNodes(nodes []NodeSample) {
	for _, node := range nodes {
		t.rssBytes += node.RSSBytes
		t.descriptorCount += node.Descriptors
		if node.NodeStatus != nil {
			t.roomCount += node.Rooms
			t.participantCount += node.Participants
			t.goroutineCount += node.Goroutines
		}
	}
}
