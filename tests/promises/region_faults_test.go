package promises_test

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

const regionRTT = 80 * time.Millisecond

// Each of these faults takes every node and store member of the region in which a room runs, and moderates a student meanwhile.
var regionFaults = faultSet{
	"region-kill": newRegionFault(func(i *injection, r region) func() {
		return i.failRegion(r, killNode, (*localcluster.Process).Kill, func(*localcluster.Process) { i.launchMembers(i.cluster.Members) })
	}),
	"region-pause": newRegionFault(func(i *injection, r region) func() {
		return i.failRegion(r, pauseNode, (*localcluster.Process).Pause, (*localcluster.Process).Resume)
	}),
	"region-partition": newRegionFault(func(i *injection, r region) func() {
		var ends []func()
		for _, index := range r.nodeIndexes {
			ends = append(ends, i.recordNodeFault(history.PartitionNode, index, history.FromStore, history.FromPeers))
		}
		return chainFunctions(i.cluster.PartitionRegion(r.index), chainFunctions(ends...))
	}),
}

type region struct {
	index                      int
	nodeIndexes, memberIndexes []int
}

func getRegions() layout.Regions {
	if *regionCount == 0 {
		return layout.Regions{}
	}
	return layout.Regions{Count: *regionCount, RTT: regionRTT}
}

func findRegion(nodeIndex int) region {
	r := region{index: getRegions().GetNodeRegion(nodeIndex, *nodeCount)}
	for index := range *nodeCount {
		if getRegions().GetNodeRegion(index, *nodeCount) == r.index {
			r.nodeIndexes = append(r.nodeIndexes, index)
		}
	}
	for index := range getCells().CountStores() * *memberCount {
		if getRegions().GetMemberRegion(index) == r.index {
			r.memberIndexes = append(r.memberIndexes, index)
		}
	}
	return r
}

func newRegionFault(disruptRegion func(*injection, region) (repairFault func())) func(*injection) {
	return func(i *injection) {
		room := drawElement(i.random, i.rooms)
		r := findRegion(int(room.participants[0].nodeIndex.Load()))
		// Other faults only try these locks, or take storeLock last.
		for _, index := range r.nodeIndexes {
			i.nodeLocks[index].Lock()
			defer i.nodeLocks[index].Unlock()
		}
		i.storeLock.Lock()
		defer i.storeLock.Unlock()
		defer i.recordMemberFaults(history.KillStoreMember, r.memberIndexes)()
		defer i.waitForMembers()
		time.AfterFunc(i.random.drawDuration(0, 2), func() { room.requestModeration(room.participants[1]) })
		defer disruptRegion(i, r)()
		time.Sleep(i.random.drawDuration(0.5, 12))
	}
}

func (i *injection) failRegion(r region, failNode nodeDisruption, failMember, repairMember func(*localcluster.Process)) (repairFault func()) {
	var repairs []func()
	for _, index := range r.nodeIndexes {
		repairs = append(repairs, failNode(i, []int{index}))
	}
	for _, index := range r.memberIndexes {
		member := i.cluster.Members[index].Process
		failMember(member)
		repairs = slices.Insert(repairs, i.random.IntN(len(repairs)+1), func() { repairMember(member) })
	}
	return chainFunctions(repairs...)
}
