package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// The times of a run with cells, from the start of its measured phase.
const (
	cellsJoinDuration      = 50 * time.Second
	streamAt, streamLength = 5 * time.Second, 40 * time.Second
	// A wave of the stream joins within waveInterval, and each of its people stays for streamStay.
	waveInterval, streamStay       = 5 * time.Second, 10 * time.Second
	nodeCrashAt                    = 10 * time.Second
	cellZoneLossAt                 = 15 * time.Second
	storeStallAt, storeStallLength = 25 * time.Second, 6 * time.Second
	// A whole cell or region is lost last, because the reconnects of its clients can saturate their hosts.
	lastFaultAt = 35 * time.Second
	lossLength  = 10 * time.Second
	cellsEndAt  = 50 * time.Second
)

var cellsTimeline = timeline{
	generatorsAt: -cellsJoinDuration - 5*time.Second, endAt: cellsEndAt, serversEndAt: cellsEndAt + checksDuration, usageInterval: timelineStep,
	phaseStarts:  []time.Duration{0, streamAt, lastFaultAt, lastFaultAt + lossLength},
	profileTimes: []time.Duration{cellZoneLossAt, lastFaultAt},
}

const (
	// joinsPerNodeSecond gives 200 nodes 1,500 joins a second.
	joinsPerNodeSecond = 7.5
	// A site has a lecture for each nodesPerLecture nodes. With the observer of the checks, it has 250 people.
	nodesPerLecture, lectureSize = 11, 249
	// A thinned track has this many packets a second. A join ends with a packet of each track, so the stream has more.
	thinnedPacketRate, streamPacketRate = 2.5, 10
)

// workersByKind gives a worker at most about 600 people, because a client that searches holds up to 16 of its 20,000 descriptors.
var workersByKind = map[string]workers{"real": {2, 3}, "thinned": {4, 2}, "stream": {1, 2}}

// thinnedRoomCounts has each node's rooms of the sizes in roomTypes: 154 rooms with 735 people.
var thinnedRoomCounts = [...]float64{98, 35, 17, 4}

// linkShares divides the thinned rooms among links.
var linkShares = [len(links)]float64{0.5, 0.35, 0.15}

// cellWorkload is the workload of a run with cells.
type cellWorkload struct {
	workload    `embed:""`
	LosesRegion bool `name:"lose-region" help:"End with the loss of a region of every cell, instead of that of one cell."`
}

// listCellFaults returns the faults of one cell, in time order. The first cell loses a node and a zone.
// The store of the third stalls. Then all of the third is lost, or with LosesRegion the last region of every cell.
func (w cellWorkload) listCellFaults(l cellLayout, cellIndex int) (faults []fault) {
	if cellIndex == 0 {
		crashedNode, zone := l.listMediaNodes()
		faults = append(faults, fault{nodeCrashAt, killNode, crashedNode.index, faultLength})
		for _, n := range zone {
			faults = append(faults, fault{cellZoneLossAt, pauseNode, n.index, lossLength})
		}
	}
	isFailingCell := cellIndex == min(2, len(l.Cells)-1)
	for regionIndex := range regionCount {
		if isFailingCell {
			faults = append(faults, fault{storeStallAt, pauseMember, cellIndex*regionCount + regionIndex, storeStallLength})
		}
		if w.LosesRegion && regionIndex == regionCount-1 || !w.LosesRegion && isFailingCell {
			faults = append(faults, l.listSitePauses(cellIndex, regionIndex, lastFaultAt)...)
		}
	}
	slices.SortStableFunc(faults, func(a, b fault) int { return cmp.Compare(a.at, b.at) })
	return faults
}

func (l cellLayout) listSitePauses(cellIndex, regionIndex int, at time.Duration) []fault {
	faults := []fault{{at, pauseMember, cellIndex*regionCount + regionIndex, lossLength}}
	for _, n := range l.listNodes(cellIndex, regionIndex) {
		faults = append(faults, fault{at, pauseNode, n.index, lossLength})
	}
	return faults
}

// listMediaNodes returns the nodes whose rooms have real media: the first and the last zone of the first site.
func (l cellLayout) listMediaNodes() (crashedNode node, zone []node) {
	nodes := l.listNodes(0, 0)
	return nodes[0], slices.DeleteFunc(slices.Clone(nodes), func(n node) bool { return n.zone != nodes[len(nodes)-1].zone })
}

// buildCellGenerators returns the generators of a host of clients. Their scenarios have only the faults of their rooms' cell,
// so the checks accept no effect of another cell's fault.
func (w cellWorkload) buildCellGenerators(l cellLayout, at position) ([]generator, error) {
	crashedNode, zone := l.listMediaNodes()
	mediaNodes := append([]node{crashedNode}, zone...)
	s := l.Cells[at.cellIndex][at.regionIndex]
	groupsByKind, hostCount := map[string][]object{}, len(s.Clients)
	if at.isMediaClient {
		hostCount = len(l.MediaClients)
		for _, n := range mediaNodes {
			groupsByKind["real"] = append(groupsByKind["real"], w.buildGroups(n.index, fmt.Sprintf("real-%d-", n.index))...)
		}
	} else {
		thinnedNodeCount := len(s.Nodes)
		if at.cellIndex == 0 && at.regionIndex == 0 {
			thinnedNodeCount -= len(mediaNodes)
		}
		groupsByKind["thinned"], groupsByKind["stream"] = w.buildThinnedGroups(thinnedNodeCount, len(s.Nodes)), w.buildStreamGroups(len(s.Nodes))
	}
	var generators []generator
	for kind, groups := range groupsByKind {
		scenario, err := w.buildCellScenario(l, at, groups)
		if err != nil {
			return nil, err
		}
		generators = append(generators, generator{
			name: fmt.Sprintf("cell-%d-%s", at.cellIndex, kind), scenario: scenario, shardIndex: at.index, shardCount: hostCount, workers: workersByKind[kind],
			entryURLs: l.listEntryURLs(at), nodeNames: l.listNodeNames(),
		})
	}
	return generators, nil
}

func (w cellWorkload) buildCellScenario(l cellLayout, at position, groups []object) ([]byte, error) {
	for _, group := range groups {
		if group["start_at"] == nil {
			group["join_over"] = cellsJoinDuration.String()
		}
		// The hosts' network has the distance between the regions.
		group["cell"], group["region"], group["added_rtts"] = at.cellIndex, at.regionIndex, slices.Repeat([]string{"0s"}, regionCount)
	}
	return json.MarshalIndent(object{
		"name": "cells", "seed": 5000 + at.cellIndex*regionCount + at.regionIndex, "duration": cellsEndAt.String(),
		"rooms": groups, "events": buildEvents(w.listCellFaults(l, at.cellIndex)),
		"cluster": object{"nodes": len(l.listNodeNames()), "cells": len(l.Cells), "regions": regionCount, "store_members": len(l.Cells) * regionCount},
	}, "", " ")
}

// buildThinnedGroups returns the rooms of nodeCount nodes, and the lectures of a site with siteNodeCount nodes.
func (w workload) buildThinnedGroups(nodeCount, siteNodeCount int) (groups []object) {
	for typeIndex, room := range roomTypes {
		for linkIndex := range links {
			count := thinnedRoomCounts[typeIndex] * linkShares[linkIndex] * float64(nodeCount)
			groups = append(groups, w.buildThinnedGroup("thinned-", room, linkIndex, count, thinnedPacketRate)...)
		}
	}
	lecture := roomType{size: lectureSize, cameraShare: 0.01}
	return append(groups, w.buildThinnedGroup("thinned-", lecture, 0, float64(siteNodeCount)/nodesPerLecture, thinnedPacketRate)...)
}

// buildStreamGroups returns the rooms that start and end during the faults, with the sizes and links of the thinned rooms.
func (w workload) buildStreamGroups(nodeCount int) (groups []object) {
	var peoplePerNode float64
	for typeIndex, room := range roomTypes {
		peoplePerNode += thinnedRoomCounts[typeIndex] * float64(room.size)
	}
	nodesPerWave := float64(nodeCount) * joinsPerNodeSecond * waveInterval.Seconds() / peoplePerNode
	for typeIndex, room := range roomTypes {
		for linkIndex := range links {
			// Each wave gets the difference of two rounded totals, so rare rooms occur at their mean rate.
			countPerWave := thinnedRoomCounts[typeIndex] * linkShares[linkIndex] * nodesPerWave * w.RoomScale
			for wave := range int(streamLength / waveInterval) {
				count := math.Round(float64(wave+1)*countPerWave) - math.Round(float64(wave)*countPerWave)
				startAt := streamAt + time.Duration(wave)*waveInterval
				for _, group := range w.buildThinnedGroup(fmt.Sprintf("thinned-stream-%.0f-", startAt.Seconds()), room, linkIndex, count/w.RoomScale, streamPacketRate) {
					group["start_at"], group["end_at"], group["join_over"] = startAt.String(), (startAt + streamStay).String(), waveInterval.String()
					groups = append(groups, group)
				}
			}
		}
	}
	return groups
}

// buildThinnedGroup is buildGroup for rooms in which only one person sends, with packetRate packets a second on each track.
func (w workload) buildThinnedGroup(prefix string, room roomType, linkIndex int, count, packetRate float64) []object {
	groups := w.buildGroup(prefix, room, linkIndex, count)
	for _, group := range groups {
		group["silent"], group["muted_audio"] = 1-1/float64(room.size), 0
		group["media"] = object{"audio": object{"kbps": 0.4 * packetRate, "packets_per_second": packetRate}, "video": object{"kbps": 0.8 * packetRate, "fps": packetRate}}
	}
	return groups
}
