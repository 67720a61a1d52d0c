package promises_test

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// injection is one fault in progress.
type injection struct {
	*run
	kind   string
	random generator
	// active ends when no further fault may start.
	active context.Context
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
					faults[kinds[index]](&injection{r, kinds[index], newGenerator(fmt.Sprint(random.Uint64())), active})
				}
			}
		})
	}
	startSeries("store", storeFaults, 12)
	startSeries("owners", ownerFaults, 12)
	startSeries("replicas", replicaFaults, 8)
	for index := range *nodeCount / 3 {
		startSeries(fmt.Sprintf("nodes-%d", index), nodeFaults, 12)
	}
	for index := range *roomCount {
		startSeries(fmt.Sprintf("clients-%d", index), clientFaults, 5)
	}
	// Other faults can prevent an interception, so each of these also occurs before they start.
	for _, kind := range slices.Sorted(maps.Keys(lateFaults)) {
		if pattern.MatchString(kind) {
			lateFaults[kind](&injection{r, kind, newGenerator(kind), active})
		}
	}
	startSeries("late", lateFaults, 3)
	series.Wait()
	<-active.Done()
}

// recordFault returns the function that ends the fault.
func (i *injection) recordFault(nodeIndexes, memberIndexes []int) (endFault func()) {
	fault := i.newFault(nodeIndexes)
	for _, index := range memberIndexes {
		fault.Members = append(fault.Members, i.cluster.Members[index].Name)
	}
	return func() { i.endFault(&fault) }
}

func (i *injection) endFault(fault *history.Fault) {
	fault.End = i.readClock()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.record.Faults = append(i.record.Faults, *fault)
}

func (i *injection) newFault(nodeIndexes []int) history.Fault {
	fault := history.Fault{Kind: i.kind, Interval: history.Interval{Start: i.readClock()}}
	for _, index := range nodeIndexes {
		fault.Nodes = append(fault.Nodes, i.cluster.Nodes[index].Name)
	}
	return fault
}
