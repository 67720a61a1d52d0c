// Package promises_test runs real nodes and store members under load and overlapping faults, records
// what their clients observe, and checks that record against each promise. See README.md.
package promises_test

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
)

var (
	seed                 = flag.Uint64("seed", 1, "seed of the workload and the faults")
	duration             = flag.Duration("duration", 36*time.Second, "time in which changes and faults start")
	nodeCount            = flag.Int("nodes", 3, "number of nodes, at least 3")
	memberCount          = flag.Int("members", 3, "number of members of each store: 3 or 5")
	cellCount            = flag.Int("cells", 0, "number of cells, whose weights keep changing; it divides -nodes (default: none)")
	lateRoomCount        = flag.Int("late-rooms", 0, "number of further rooms, which start among the faults")
	changeDelayFactor    = flag.Float64("change-delay-factor", 1, "factor on the time between a participant's changes and messages")
	recorderProcessCount = flag.Int("recorder-processes", 0, "number of `rsfu record` processes, which keep failing and whose files are audited")
	hasTwoWinners        = flag.Bool("two-winners", false, "instead of the faults, let both replicas win one epoch from a restored store, and audit only the wire")
	firstBinaryPath      = flag.String("first-binary", "", "rsfu executable that creates the store, and thus chooses the format in which -previous-binary writes")
	isUpgradeCold        = flag.Bool("cold-upgrade", false, "kill all processes at once for each change of release")
	roomCount            = flag.Int("rooms", 3, "number of rooms with participants")
	largestRoomSize      = flag.Int("largest-room", 6, "participants in the largest room; the nth room has an nth of them, and at least 3")
	faultPattern         = flag.String("faults", "", "regular expression that selects the kinds of fault (default: all)")
	hasRecorders         = flag.Bool("recorders", false, "let hidden recorders join and leave each room")
	hasGroups            = flag.Bool("groups", false, "let the backend assign breakout groups, and participants enter them")
	hasRelayFaults       = flag.Bool("relays", false, "add the faults of relays and of the owners behind them")
	nodeFlags            = flag.String("node-flags", "", "flags of every node, separated by spaces, such as --moving-transport")
	regionCount          = flag.Int("regions", 0, "number of regions, at least 3, whose faults are then added (default: none)")
	auditsWire           = flag.Bool("wire", false, "decrypt and check the datagrams that the clients send and receive")
	hasFastCamera        = flag.Bool("fast-camera", false, "let each tutor send 1,000 video packets a second, which reaches the ends of index grants")
	hedgesAudio          = flag.Bool("hedged-audio", false, "require that a single fault of an owner loses no audio")
	previousBinaryPath   = flag.String("previous-binary", "", "rsfu executable of the previous release, which the run upgrades, rolls back and upgrades again")
	lossRate             = flag.Float64("loss", 0, "fraction of the packets that every second participant loses in each direction")
	usesSimulcast        = flag.Bool("simulcast", false, "let each video have two layers, between which the subscribers keep switching")
	hasOperator          = flag.Bool("operator", false, "add an operator who moves rooms and drains nodes")
	binaryPath           = flag.String("binary", "", "rsfu executable (default: built from this checkout)")
	outputDirectory      = flag.String("output-directory", "", "directory that keeps the logs and the history (default: a temporary one, which is kept after a failure)")
	historyDirectory     = flag.String("history", "", "check the history in this directory instead of running a cluster")
)

// requiredChecks must have examined a case in every run. The others need a particular fault or coincidence.
var requiredChecks = []int{1, 6, 7, 8, 9, 11, 12, 13, 14, 17, 18, 19, 21, 22, 23, 24, 25}

func TestPromisesHoldUnderFaults(t *testing.T) {
	if *historyDirectory != "" {
		assertValidHistory(t, *historyDirectory)
		return
	}
	run := startRun(t)
	if *hasTwoWinners {
		run.provokeTwoWinners()
		assertValidWire(t, run.capture)
		return
	}
	run.recordHistory()
	if *auditsWire {
		assertValidWire(t, run.capture)
	}
	if *recorderProcessCount > 0 {
		run.assertValidRecordings()
	}
	assertValidHistory(t, run.splitHistoryByCell()...)
}

func assertValidHistory(t *testing.T, directories ...string) {
	caseCounts := map[int]int{}
	for _, directory := range directories {
		result, err := checker.Check(directory)
		require.NoError(t, err)
		for _, violation := range result.Violations {
			t.Errorf("violation of check %d in %s, %s: %s\n%s", violation.Check, violation.Room, violation.Participant, violation.Detail, strings.Join(violation.Timeline, "\n"))
		}
		for _, check := range result.Checks {
			t.Logf("check %2d: %6d cases, %d violations: %s", check.Check, check.CaseCount, check.ViolationCount, check.Title)
			caseCounts[check.Check] += check.CaseCount
		}
		t.Logf("exemptions: %v", result.Exemptions)
	}
	for _, check := range requiredChecks {
		assert.NotZero(t, caseCounts[check], "the run did not test check %d", check)
	}
}
