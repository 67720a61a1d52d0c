// Package faults_test runs the scenarios in testdata against clusters of real processes.
//
// The long forms of two scenarios take about 25 minutes:
//
//	go test ./tests/faults -count=1 -timeout 40m -full
package faults_test

import (
	"flag"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/runner"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/scenarios"
)

const (
	maxConcurrentScenarios = 3
	workerCount            = 2
	fullRestartCount       = 200
	fullStoreOutage        = 7 * time.Minute
)

var full = flag.Bool("full", false, "run 200 restarts and a store outage of 7 minutes")

type testCase struct {
	// name selects testdata/<name>.yaml, or a built-in scenario if isBuiltIn is set.
	name      string
	isBuiltIn bool
	// isExclusive runs the scenario beside no other, because its joins use all cores for seconds, or because any stall fails it.
	isExclusive bool
	// assertions apply in addition to assertPromisesHeld and assertFaultsInjected.
	assertions []assertion
	// extend, if set, converts the scenario to its form for -full.
	extend func(*scenario.Scenario)
}

// testCases start in this order. The longest come first and the exclusive ones last, which minimizes the total time.
var testCases = []testCase{
	{name: "interrupted-moves", isBuiltIn: true, assertions: []assertion{assertTakeover, assertHandover, assertDurabilityChecked}},
	{name: "stale-owner-with-quorum", assertions: []assertion{assertTakeover, assertMoveBeforePartitionEnds}},
	{name: "session-expiry", assertions: []assertion{assertTakeover, assertSingleLeftEvent}},
	{name: "repeated-restarts", assertions: []assertion{assertTakeover, assertHandover, assertRestoreSamplesCoverFaults}, extend: repeatRestarts},
	{name: "messages", assertions: []assertion{assertTakeover, assertDurabilityChecked, assertMessagesChecked}},
	{name: "lost-region", assertions: []assertion{assertTakeover, assertRegionRestored}},
	{name: "network-switches", assertions: []assertion{assertSwitchesResumed}},
	{name: "blocked-udp", assertions: []assertion{assertTakeover, assertAllRestored(scenario.KillNode), assertMediaWhileUDPBlocked}},
	{name: "limited-bandwidth", assertions: []assertion{assertVideoPausedAndResumed, assertAllPublicationsTimed}},
	{name: "crash-in-store-outage", assertions: []assertion{assertTakeover, assertAllRestored(scenario.KillNode), assertMediaBeforeStore}},
	{name: "simulcast-moves", assertions: []assertion{assertHandover, assertTakeover, assertPreferredLayers}},
	{name: "paused-store-members"},
	{name: "owner-unreachable-by-clients", assertions: []assertion{assertTakeover, assertAllRestored(scenario.PartitionNode)}},
	{name: "continuous-renegotiation", assertions: []assertion{assertCollisionsSettled}},
	{name: "paused-owner", assertions: []assertion{assertTakeover, assertAllRestored(scenario.PauseNode)}},
	{name: "owner-partitioned-from-store", assertions: []assertion{assertTakeover, assertAllRestored(scenario.PartitionNode)}},
	{name: "full-partition", assertions: []assertion{assertTakeover, assertAllRestored(scenario.PartitionNode)}},
	{name: "owner-crash", assertions: []assertion{assertTakeover, assertDurabilityChecked, assertAllRestored(scenario.KillNode)}},
	{name: "moving-transports", assertions: []assertion{assertTakeover, assertHandover, assertTransportsMoved}},
	{name: "wiped-store-member", assertions: []assertion{assertDurabilityChecked}},
	{name: "killed-store-leader", assertions: []assertion{assertDurabilityChecked}},
	{name: "owner-restart", assertions: []assertion{assertHandover, assertAllRestored(scenario.RestartNode)}},
	{name: "stale-writes", assertions: []assertion{assertTakeover, assertStaleWritesRefused}},
	{name: "store-outage", isExclusive: true, assertions: []assertion{assertNoInterruption}, extend: extendStoreOutage},
	{name: "change-storm", isExclusive: true, assertions: []assertion{assertCollisionsSettled}},
	{name: "large-room", isExclusive: true, assertions: []assertion{assertTakeover, assertAudioSelected, assertAllRestored(scenario.KillNode)}},
}

func TestScenarios(t *testing.T) {
	binary := clustertest.BuildBinary(t)
	// t.Parallel would tie the concurrency to the core count and leave the start order undefined.
	var group errgroup.Group
	group.SetLimit(maxConcurrentScenarios)
	for _, test := range testCases {
		if test.isExclusive {
			require.NoError(t, group.Wait())
			t.Run(test.name, func(t *testing.T) { runTestCase(t, test, binary) })
			continue
		}
		group.Go(func() error {
			t.Run(test.name, func(t *testing.T) { runTestCase(t, test, binary) })
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func runTestCase(t *testing.T, test testCase, binary string) {
	run := &completedRun{input: loadScenario(t, test), historyDirectory: t.TempDir()}
	if *full && test.extend != nil {
		test.extend(run.input)
	}
	var err error
	run.Report, err = runner.Run(t.Context(), run.input, runner.Options{
		ServerBinary: binary, HistoryDirectory: run.historyDirectory, Progress: t.Output(),
		Workers: newWorkerOptions(binary),
	})
	require.NoError(t, err)
	t.Log(run.FormatSummary())

	assertPromisesHeld(t, run)
	assertFaultsInjected(t, run)
	for _, assertProperty := range test.assertions {
		assertProperty(t, run)
	}
}

func newWorkerOptions(binary string) worker.Options {
	return worker.Options{Command: []string{binary, "load", "worker"}, Count: workerCount}
}

func loadScenario(t *testing.T, test testCase) *scenario.Scenario {
	nameOrPath := test.name
	if !test.isBuiltIn {
		nameOrPath = filepath.Join("testdata", test.name+".yaml")
	}
	parsed, err := scenarios.Load(nameOrPath)
	require.NoError(t, err)
	return parsed
}

// extendStoreOutage makes the scenario's first event last fullStoreOutage.
func extendStoreOutage(s *scenario.Scenario) {
	s.Duration += fullStoreOutage - s.Events[0].For
	s.Events[0].For = fullStoreOutage
}

// repeatRestarts cycles through the scenario's evenly spaced events until there are fullRestartCount.
func repeatRestarts(s *scenario.Scenario) {
	cycleLength := len(s.Events)
	for len(s.Events) < fullRestartCount {
		event := s.Events[len(s.Events)-cycleLength]
		event.At += s.Duration
		s.Events = append(s.Events, event)
	}
	s.Duration = s.Duration * fullRestartCount / time.Duration(cycleLength)
}
