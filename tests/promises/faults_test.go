package promises_test

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// injection is one fault in progress.
type injection struct {
	*run
	kind   string
	random generator
	// active ends when no further fault may start.
	active context.Context
	// isHarmless is the history.Fault.IsHarmless of the faults that start from now on.
	isHarmless bool
}

// faultSet maps each kind of fault to a function that injects and repairs it.
type faultSet map[string]func(*injection)

// injectFaults runs several series of faults at once, so that their faults overlap.
func (r *run) injectFaults(active context.Context) {
	pattern, err := regexp.Compile(*faultPattern)
	require.NoError(r.t, err, "-faults")
	var series sync.WaitGroup
	startSeries := func(name string, faults faultSet, maxGapSeconds float64) {
		kinds := slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(kind string) bool { return !pattern.MatchString(kind) })
		random := newGenerator(name)
		series.Go(func() {
			// Each kind occurs once before any occurs again.
			for len(kinds) > 0 {
				for _, index := range random.Perm(len(kinds)) {
					if !sleepFor(active, random.drawDuration(1, maxGapSeconds)) {
						return
					}
					faults[kinds[index]](&injection{run: r, kind: kinds[index], random: newGenerator(fmt.Sprint(random.Uint64())), active: active})
				}
			}
		})
	}
	if *previousBinaryPath != "" {
		upgrade, nodeScript := &injection{run: r, kind: "upgrade", random: newGenerator("upgrade"), active: active}, r.writeNodeScript()
		series.Go(func() { upgrade.upgradeCluster(nodeScript) })
	}
	startSeries("store", storeFaults, 12)
	startSeries("owners", ownerFaults, 12)
	startSeries("replicas", replicaFaults, 8)
	if *regionCount > 0 {
		startSeries("regions", regionFaults, 15)
	}
	if *cellCount > 0 {
		startSeries("cells", cellFaults, 4)
	}
	if *recorderProcessCount > 0 {
		series.Go(func() { r.recordings.startProcesses(active) })
		startSeries("recorders", recorderFaults, 15)
	}
	if *hasOperator {
		startSeries("operator", operatorFaults, 4)
	}
	if *hasRelayFaults {
		startSeries("relays", relayFaults, 3)
	}
	for index := range *nodeCount / 3 {
		startSeries(fmt.Sprintf("nodes-%d", index), nodeFaults, 12)
	}
	for index := range *roomCount {
		startSeries(fmt.Sprintf("clients-%d", index), clientFaults, 5)
	}
	// Other faults can prevent an interception, so each of these also occurs before they start.
	for _, kind := range slices.Sorted(maps.Keys(lateFaults)) {
		if pattern.MatchString(kind) {
			lateFaults[kind](&injection{run: r, kind: kind, random: newGenerator(kind), active: active})
		}
	}
	startSeries("late", lateFaults, 3)
	series.Wait()
	<-active.Done()
}

// recordFault returns the function that ends the fault.
func (i *injection) recordFault(fault history.Fault) (endFault func()) {
	fault.IsHarmless = i.isHarmless
	i.logFault(fault.Node + fault.StoreMember)
	return i.recorder.StartFault(fault)
}

func (i *injection) recordNodeFault(action string, nodeIndex int, from ...string) (endFault func()) {
	return i.recordFault(history.Fault{Action: action, Node: i.cluster.Nodes[nodeIndex].Name, From: from})
}

func (i *injection) recordMemberFaults(action string, memberIndexes []int) (endFaults func()) {
	var ends []func()
	for _, index := range memberIndexes {
		ends = append(ends, i.recordFault(history.Fault{Action: action, StoreMember: i.cluster.Members[index].Name}))
	}
	return chainFunctions(ends...)
}

func (i *injection) logFault(target string) {
	i.t.Logf("%.2fs: %s %s", i.readClock().Seconds(), i.kind, target)
}

func chainFunctions(functions ...func()) func() {
	return func() {
		for _, function := range functions {
			function()
		}
	}
}
