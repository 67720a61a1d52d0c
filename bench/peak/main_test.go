package main

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

func buildLayout(nodeCount int) layout {
	l := layout{Stores: []string{"store-0", "store-1", "store-2"}}
	for index := range nodeCount {
		l.Nodes, l.Clients = append(l.Nodes, fmt.Sprint("node-", index)), append(l.Clients, fmt.Sprint("client-", index))
	}
	return l
}

func TestScenarioHasASixtiethOfThePeak(t *testing.T) {
	text, err := workload{RoomScale: 1, MessagesPerMinute: 1}.buildScenario(buildLayout(60), 7)
	require.NoError(t, err)
	parsed, err := scenario.Parse(bytes.NewReader(text))
	require.NoError(t, err)
	roomCount, participantCount := 0, 0
	for _, group := range parsed.Groups {
		roomCount += group.RoomCount
		participantCount += group.RoomCount * group.MinSize
	}
	require.Equal(t, []int{100, 750, 27}, []int{roomCount, participantCount, len(parsed.Events)})
}

func TestZoneLossPausesExactlyTheSecondZone(t *testing.T) {
	for _, nodeCount := range []int{3, 9, 60} {
		l, pausedCount := buildLayout(nodeCount), 0
		for _, f := range listFaults(nodeCount) {
			require.Less(t, f.index, nodeCount)
			if f.at == zoneLossAt {
				require.Equal(t, 1, l.getZone(f.index))
				pausedCount++
			}
		}
		require.Equal(t, nodeCount/zoneCount, pausedCount)
	}
}

func TestInvalidLayoutIsRefused(t *testing.T) {
	_, _, err := buildLayout(4).findHost("node-0")
	require.ErrorContains(t, err, "multiple of 3")
	l := buildLayout(3)
	_, _, err = l.findHost("node-3")
	require.ErrorContains(t, err, `--host is "node-3"`)
	l.Clients[0] = l.Nodes[0]
	_, _, err = l.findHost("node-1")
	require.ErrorContains(t, err, "each host once")
}

func TestOwnClockHasAnOffsetBelowTheRoundTrip(t *testing.T) {
	connection, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer connection.Close()
	go serveClock(connection)
	offset, err := measureClockOffset(t.Context(), connection.LocalAddr().String())
	require.NoError(t, err)
	require.Less(t, offset.Abs(), clockTimeout/2)
}

func TestSummaryCountsAcrossARestart(t *testing.T) {
	node := hostResult{role: nodeRole, moves: []move{{"a", "suspected", 3}, {"a", "crash", 16}, {"b", "crash", 17}, {"b", "rebalance", 200}}}
	for second := range 21 {
		seconds := float64(second)
		sample := usage{Seconds: seconds + 0.01, CPU: procfs.CPUStat{User: 1 + 3*seconds, Steal: 1 + seconds}}
		// The node is down in the seconds 16 and 17, and sends 1 million packets in each other second.
		if sentSeconds := second + 1; second < 16 || second > 17 {
			if second > 17 {
				sentSeconds = second - 17
			}
			sample.Metrics = parseMetrics(fmt.Appendf(nil, "# HELP\nrsfu_media_sent_packets_total %de+06\ngo_threads 9\n", sentSeconds))
		}
		node.samples = append(node.samples, sample)
	}
	var output strings.Builder
	require.NoError(t, writeSummary(&output, []hostResult{node}))
	require.Regexp(t, `node +0 to 15 +75% +0% +0% +0% +25% +1 of 1`, output.String())
	require.Regexp(t, `\n10 +1.00 .*\n15 +0.60 .* crash: 2\n`, output.String())
	require.Contains(t, output.String(), "moves: 1: 1, 2: 1\nthe same before the first fault: 1: 1\n")
}
