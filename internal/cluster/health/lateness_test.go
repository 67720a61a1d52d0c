package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

// pollLateness advances by intervalCount intervals, and returns what the node "a" has reported.
func (n *network) pollLateness(intervalCount int) (changes []health.Lateness) {
	for range intervalCount {
		n.advanceTime(health.Interval)
		changes = append(changes, n.nodes["a"].PollLateness()...)
	}
	return changes
}

func TestNodeIsLateAfterTwoMissedHeartbeatsUntilItsNextOne(t *testing.T) {
	for _, nodeCount := range []int{2, 4} {
		n := startNetwork(nodeCount)
		for range 3 {
			n.nodes["b"].isPaused = true
			require.Empty(t, n.pollLateness(1))
			require.Equal(t, []health.Lateness{{Incarnation: "b", Silence: 2 * health.Interval}}, n.pollLateness(1))
			require.Empty(t, n.pollLateness(2))
			n.nodes["b"].isPaused = false
			require.Equal(t, []health.Lateness{{Incarnation: "b"}}, n.pollLateness(1))
		}
		require.Empty(t, n.events)
	}
}

func TestClosedPortIsLateAtOnce(t *testing.T) {
	n := startNetwork(3)
	n.nodes["b"].isDead = true
	require.Equal(t, []health.Lateness{{Incarnation: "b", Silence: health.LateTimeout}}, n.pollLateness(1))
	require.Len(t, n.pollLateness(100), 4, "the report is repeated for a second")
}

func TestCommonLatenessIsNotReported(t *testing.T) {
	n := startNetwork(4)
	n.isCut = func(string, string) bool { return true }
	require.Empty(t, n.pollLateness(100))

	n = startNetwork(4)
	n.nodes["a"].isPaused = true
	n.advanceTime(200 * time.Millisecond)
	n.nodes["a"].isPaused = false
	require.Empty(t, n.pollLateness(10), "the node itself has stalled")

	n.nodes["b"].isPaused, n.nodes["c"].isPaused = true, true
	require.Len(t, n.pollLateness(5), 2, "two of three partners have failed together")
}

func TestSilentMediaPortMakesANodeLate(t *testing.T) {
	n := startNetwork(2)
	for _, isSilent := range []bool{true, false} {
		n.now += health.Interval
		heartbeat, _ := n.nodes["b"].BuildHeartbeat()
		heartbeat.Timestamp, heartbeat.IsMediaSilent = n.now, isSilent
		decoded, err := health.DecodeHeartbeat(nil, heartbeat.Encode(nil, "b"))
		require.NoError(t, err)
		n.nodes["a"].Step(n.now, []health.Heartbeat{decoded})
		changes := n.nodes["a"].PollLateness()
		require.Len(t, changes, 1)
		require.Equal(t, isSilent, changes[0].Silence > 0)
		require.Equal(t, isSilent, changes[0].IsMediaSilent)
	}
}

func TestOnlyABusyMediaPortIsSilent(t *testing.T) {
	for countPerInterval, expectedCount := range map[uint64]int{0: 0, 5: 0, 40: 49} {
		var detector health.MediaSilenceDetector
		silentCount := 0
		for step := range uint64(200) {
			if detector.Step(time.Duration(step)*health.Interval, min(step, 100)*countPerInterval) {
				require.Greater(t, step, uint64(100))
				silentCount++
			}
		}
		require.Equal(t, expectedCount, silentCount, "%d datagrams per interval", countPerInterval)
	}
}

func TestEarlySilenceIsReportedOnceAndOnlyForASingleNode(t *testing.T) {
	countReports := func(n *network, intervalCount int) (count int) {
		for _, change := range n.pollLateness(intervalCount) {
			if change.IsEarlySilence {
				count++
			}
		}
		return count
	}
	n := startNetwork(4)
	n.nodes["b"].isPaused = true
	require.Zero(t, countReports(n, 5))
	require.Equal(t, 1, countReports(n, 2))
	require.Zero(t, countReports(n, 20))

	n = startNetwork(4)
	n.nodes["b"].isPaused, n.nodes["c"].isPaused = true, true
	require.Zero(t, countReports(n, 20))
}

func TestHostsAreQuietOnlyLongAfterAShortStallOfAnyNode(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		stalledNode    string
		stall, elapsed time.Duration
		expected       bool
	}{
		"no stall":                     {"c", 0, 10 * time.Second, true},
		"a node that has just started": {"c", 0, 5 * time.Second, false},
		"a stall of 60 ms":             {"c", 60 * ms, 10 * time.Second, true},
		"a stall of 80 ms":             {"c", 80 * ms, 9 * time.Minute, false},
		"a stall of this node":         {"a", 80 * ms, 10 * time.Second, false},
		"an old stall":                 {"c", 240 * ms, 11 * time.Minute, true},
		"a failure":                    {"c", time.Second, 10 * time.Second, true},
	} {
		n := startNetwork(4)
		n.nodes[test.stalledNode].isPaused = true
		n.advanceTime(test.stall)
		n.nodes[test.stalledNode].isPaused = false
		n.advanceTime(test.elapsed)
		n.nodes["b"].isPaused = true
		changes := n.pollLateness(7)
		require.True(t, changes[len(changes)-1].IsEarlySilence, name)
		require.Equal(t, test.expected, changes[len(changes)-1].AreHostsQuiet, name)
	}
}
