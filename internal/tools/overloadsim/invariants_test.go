package main

import (
	"cmp"
	"flag"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// smallRoomScale gives each node 14 rooms and 121 clients, with rooms of every size.
	smallRoomScale = 0.125
	smallNodeCount = 15
)

var (
	isFull   = flag.Bool("full", false, "run every fault with 45,000 clients, which takes about 20 minutes on 4 cores")
	testSeed = flag.Uint64("seed", peakConfig.seed, "seed of all runs")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(gcPercent)
	os.Exit(m.Run())
}

func getTestConfig() config {
	config := peakConfig
	if config.seed = *testSeed; !*isFull {
		config.roomScale = smallRoomScale
	}
	return config
}

type runKey struct {
	config    config
	faultName string
	duration  time.Duration
}

// checkedRun is a result without its simulation, and the tables that the command prints for it.
type checkedRun struct {
	checks []check
	// firstSeconds has the totals of as many seconds as a run without a fault has.
	firstSeconds       counts
	affectedCount      int
	largestInheritance float64
	// imbalance is the highest from the second second on, when the takeovers have ended.
	imbalance   float64
	claimCounts map[store.ClaimReason]int
	tables      string
}

// checkedRuns lets several tests share a run. The tests are not parallel, because each run uses all cores.
var checkedRuns = map[runKey]*checkedRun{}

// getRun takes a duration that replaces that of the fault, or 0.
func getRun(t *testing.T, config config, faultName string, duration time.Duration) *checkedRun {
	key := runKey{config, faultName, duration}
	if checkedRuns[key] == nil {
		f, exists := findFault(faultName)
		require.True(t, exists, faultName)
		f.duration = cmp.Or(duration, f.duration)
		var tables strings.Builder
		const afterSeconds = recoverySeconds + baselineSeconds
		r := runAndDescribe(&tables, config, f, afterSeconds)
		checkedRuns[key] = &checkedRun{r.listChecks(), sumSeconds(r.seconds[:afterSeconds]).counts, r.affectedClientCount, getLargestInheritance(r), sumSeconds(r.seconds[1:]).imbalance, countClaims(sumSeconds(r.seconds).claims), tables.String()}
	}
	return checkedRuns[key]
}

// faultVariants run on fewer nodes, because a similar fault runs on all.
var faultVariants = []string{
	"store-stall-joins", "store-stall-zone-loss", "store-loss-one", "pause", "zone-restart", "small-links-zone-pause", "drain", "starved-node",
	"long-full-links", "noisy-hosts", "relayed-clients", "relayed-zone", "noisy-links", "noisy-links-zone-pause",
}

func TestReactionIsSmallerThanTheFault(t *testing.T) {
	for _, f := range faults {
		config := getTestConfig()
		switch {
		case f.name == "full-links":
			// This is how release 0.3.0 collapsed at the peak.
			config.roomScale = 1
		case f.name == "busy-zone-loss" && !*isFull:
			// It sizes the processors by the load, so it needs full nodes.
			config.nodeCount, config.roomScale = smallNodeCount, 1
		case f.hasRegions && f.name != "region-leader-loss" && !*isFull:
			config.nodeCount = smallNodeCount
		case slices.Contains(faultVariants, f.name) && !*isFull:
			config.nodeCount = 2 * smallNodeCount
		}
		t.Run(f.name, func(t *testing.T) {
			run := getRun(t, config, f.name, 0)
			assert.Empty(t, listFailedChecks(run.checks), run.tables)
		})
	}
}

func TestRoomsOfAFailedNodeOrZoneSpreadEvenly(t *testing.T) {
	config := getTestConfig()
	for faultName, maxShare := range map[string]float64{"crash": 0.15, "zone-loss": 0.75} {
		assert.LessOrEqual(t, getRun(t, config, faultName, 0).largestInheritance, maxShare, faultName)
	}
}

func TestLoadOfALostZoneSpreadsEvenly(t *testing.T) {
	config := getTestConfig()
	if !*isFull {
		config.nodeCount, config.roomScale = smallNodeCount, 1
	}
	run := getRun(t, config, "busy-zone-loss", 0)
	assert.Less(t, run.imbalance, 1.15, run.tables)
}

func TestRoomsReturnToARecoveredZoneAndFewOthersMove(t *testing.T) {
	const minReturnedShare, maxOtherShare = 0.9, 0.03
	config := getTestConfig()
	if !*isFull {
		config.nodeCount = 2 * smallNodeCount
	}
	run := getRun(t, config, "noisy-links-zone-pause", 0)
	counts := run.claimCounts
	assert.GreaterOrEqual(t, float64(counts[store.ClaimReturn]), minReturnedShare*float64(counts[store.ClaimSuspected]), run.tables)
	assert.LessOrEqual(t, float64(counts[store.ClaimEvacuation]+counts[store.ClaimRebalance]), maxOtherShare*float64(counts[store.ClaimSuspected]), run.tables)
	assert.Zero(t, counts[store.ClaimReclaim], run.tables)
}

// getLargestInheritance returns the most rooms that one node has taken from the faulty ones, as a share of the rooms per faulty node.
func getLargestInheritance(r *result) float64 {
	counts, total, largest := map[*node]int{}, 0, 0
	for _, c := range sumSeconds(r.seconds).claims {
		if slices.Contains(r.faultyNodes, c.previousOwner) {
			counts[c.owner]++
			total, largest = total+1, max(largest, counts[c.owner])
		}
	}
	return float64(largest*len(r.faultyNodes)) / float64(max(total, 1))
}

// measureExtraCost returns what a fault adds to each count of the same cluster without one, per affected client.
// It omits the votes, because each needs half of the nodes.
func measureExtraCost(t *testing.T, config config, faultName string) (extra [counterCount]float64) {
	run, steady := getRun(t, config, faultName, 0), getRun(t, config, "none", 0)
	for c, count := range run.firstSeconds.events {
		extra[c] = float64(count-steady.firstSeconds.events[c]) / float64(run.affectedCount)
	}
	extra[peerCalls] -= extra[voteCalls]
	extra[peerBytes] -= extra[voteCalls] * bytesPerVote
	// Every node has a watch.
	extra[watchBytes] /= float64(config.nodeCount)
	return extra
}

func TestCostPerAffectedClientDoesNotGrowWithTheCluster(t *testing.T) {
	const maxGrowth = 1.5
	large, small := getTestConfig(), getTestConfig()
	small.nodeCount /= 3
	for _, faultName := range []string{"crash", "store-loss"} {
		largeCost, smallCost := measureExtraCost(t, large, faultName), measureExtraCost(t, small, faultName)
		for _, limit := range []struct {
			name    string
			counter counter
			noise   float64
		}{
			{"client connections", clientConnections, 0.2},
			{"peer calls", peerCalls, 0.5},
			{"peer bytes", peerBytes, 500},
			{"store bytes", storeBytes, 300},
			{"bytes on each watch", watchBytes, 100},
		} {
			actual, expected := largeCost[limit.counter], smallCost[limit.counter]
			t.Logf("%s: %s per affected client are %.1f with %d nodes and %.1f with %d", faultName, limit.name, actual, large.nodeCount, expected, small.nodeCount)
			assert.LessOrEqual(t, actual, maxGrowth*max(expected, 0)+limit.noise, "%s: %s", faultName, limit.name)
		}
	}
}

// The links end at 0.9 to 1.25 times the mean load, so about a third of them are full, and the others nearly.
func TestNearlyFullLinksEverywhereMoveFewRooms(t *testing.T) {
	const maxMovedShare = 0.02
	config := getTestConfig()
	config.nodeCount = 2 * smallNodeCount
	roomCount := 0
	limitLinks := func(sim *simulation, _ time.Duration) []*node {
		for _, s := range sim.shards {
			roomCount += len(s.rooms)
		}
		meanLoad := sim.computeMeanLoad()
		for _, n := range sim.nodes {
			n.usage.maxLinkLoad = (0.9 + 0.35*sim.random.Float64()) * meanLoad
		}
		return sim.nodes
	}
	var tables strings.Builder
	r := runAndDescribe(&tables, config, fault{name: "small-links", inject: limitLinks}, 12)
	assert.Empty(t, listFailedChecks(r.checkService()), tables.String())
	assert.LessOrEqual(t, float64(len(sumSeconds(r.seconds).claims)), maxMovedShare*float64(roomCount), tables.String())
}

func TestMediaContinuesIfBothReplicasLoseTheStore(t *testing.T) {
	config := getTestConfig()
	config.nodeCount = 2 * smallNodeCount
	run := getRun(t, config, "store-loss", 12*time.Second)
	assert.Empty(t, listFailedChecks(run.checks), run.tables)
}
