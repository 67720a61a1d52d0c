package main

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// The limits that hold for every fault. docs/overload-model.md explains them.
const (
	maxStepCost = 10 * time.Millisecond
	// A node without the store may ask half of the nodes for a vote four times per permit, until voteTailSeconds after the fault.
	votesPerSecondAndNode = 1
	bytesPerVote          = 1000
	voteTailSeconds       = 1
	// Each connection that the fault allows may cause these, as a room's log and standby move and as other nodes report a client.
	peerCallsPerConnection  = 0.25
	peerBytesPerConnection  = 1000
	storeBytesPerConnection = 1000
	cpuTimePerConnection    = 3 * time.Millisecond
	// A node that loses its rooms may cause these, as the others probe it and read the leases.
	peerCallsPerNode  = 200
	storeBytesPerNode = 200_000
	// Each watch may carry these for a claim and the changes of load that follow from it, for a node that loses its rooms,
	// and for every node, which rewrites its record when another is swept or its overload changes.
	watchBytesPerClaim      = 1000
	watchBytesPerFaultyNode = 10_000
	watchBytesPerNode       = 600
	// maxRecordGrowth limits the size of the node records, and steadyFactor any steady cost, relative to the baseline.
	maxRecordGrowth = 1.5
	steadyFactor    = 1.25
	// Rebalancing counts as continuing for rebalancingSeconds after a move, which covers the start of its next round.
	rebalancingSeconds = 6
)

// check compares one count of a run with its limit.
type check struct {
	name         string
	value, limit float64
}

func (c check) hasFailed() bool { return c.value > c.limit }

// listChecks returns the invariants of the cluster's reaction to the fault.
func (r *result) listChecks() []check {
	return slices.Concat(r.checkService(), r.checkMoves(), r.checkCost(), r.checkRecovery(), r.checkRegions())
}

func (r *result) checkService() []check {
	total := sumSeconds(r.seconds)
	return []check{
		{"sessions ended", float64(total.events[endedSessions]), 0},
		{"client-seconds without media", float64(total.events[samplesWithoutMedia]) / samplesPerSecond, float64(r.affectedClientCount) * r.fault.timeWithoutMedia.Seconds()},
		{"client-seconds without media, unaffected", float64(total.events[unaffectedSamplesWithoutMedia]) / samplesPerSecond, 0},
		{"longest step of an agent, ms", 1e3 * total.longestStep.Seconds(), 1e3 * maxStepCost.Seconds()},
	}
}

// checkMoves allows a room that the fault has moved to return, and rebalancing to even out the others, but not to move one of them again.
func (r *result) checkMoves() []check {
	var forcedCount, needlessCount, rebalanceCount, repeatedCount float64
	hasMoved, leftURLs := map[string]bool{}, map[string]string{}
	for _, c := range sumSeconds(r.seconds).claims {
		switch {
		case c.owner == c.previousOwner:
			continue
		case c.reason == store.ClaimReturn && (c.owner.self.URL == leftURLs[c.room] || c.owner.region != c.previousOwner.region):
			delete(leftURLs, c.room)
			continue
		case c.reason == store.ClaimRebalance:
			rebalanceCount++
		case r.fault.mayMoveRooms && slices.Contains(r.faultyNodes, c.previousOwner),
			r.fault.mayRelieveNodes && c.reason == store.ClaimEvacuation && c.previousOwner.usage.wasOverloaded:
			forcedCount++
			leftURLs[c.room] = c.previousOwner.self.URL
		default:
			needlessCount++
		}
		if hasMoved[c.room] {
			repeatedCount++
		}
		hasMoved[c.room] = true
	}
	return []check{
		{"needless moves", needlessCount, 0},
		{"repeated moves", repeatedCount, 0},
		{"rebalancing moves", rebalanceCount, forcedCount},
	}
}

// checkCost limits the totals to the steady cost, plus amounts that follow from the size of the fault.
func (r *result) checkCost() []check {
	baseline, total := sumSeconds(r.baseline), sumSeconds(r.seconds)
	steadyScale := steadyFactor * float64(len(r.seconds)) / float64(len(r.baseline))
	checkCounter := func(name string, c counter, extra float64) check {
		return check{name, float64(total.events[c]), steadyScale*float64(baseline.events[c]) + extra}
	}
	connections, nodes, votes := float64(r.affectedClientCount)*r.fault.connectionsPerClient, float64(len(r.faultyNodes)), 0.0
	if r.fault.needsVotes {
		votes = nodes * float64(r.nodeCount*votesPerSecondAndNode*(r.fault.getSeconds()+voteTailSeconds))
	}
	if !r.fault.mayMoveRooms {
		nodes = 0
	}
	// The first vote between two nodes needs a handshake.
	voteCost := 2 * (peerCall.getCost(1) + agentStep.getCost(1) + jsonByte.getCost(bytesPerVote) + peerHandshake.getCost(1)/time.Duration(r.fault.getSeconds()+voteTailSeconds))
	extraSeconds := connections*cpuTimePerConnection.Seconds() + votes*voteCost.Seconds()
	if r.fault.needsRelays {
		extraSeconds += relayedPacket.getCost(total.work[relayedPacket]).Seconds()
	}
	bytesPerWatch := float64((len(total.claims)+total.events[createdRooms])*watchBytesPerClaim+r.nodeCount*(1+2*r.fault.overloadsPerNode)*watchBytesPerNode) + nodes*watchBytesPerFaultyNode
	return []check{
		checkCounter("client connections", clientConnections, connections),
		checkCounter("peer calls", peerCalls, votes+connections*peerCallsPerConnection+nodes*peerCallsPerNode),
		checkCounter("peer bytes", peerBytes, votes*bytesPerVote+connections*peerBytesPerConnection),
		checkCounter("store bytes", storeBytes, connections*storeBytesPerConnection+nodes*storeBytesPerNode),
		checkCounter("watch bytes", watchBytes, float64(r.nodeCount)*bytesPerWatch),
		{"bytes in node records", float64(total.recordByteCount), maxRecordGrowth * float64(baseline.recordByteCount)},
		{"CPU seconds", total.work.getCost().Seconds(), steadyScale*baseline.work.getCost().Seconds() + extraSeconds},
	}
}

// checkRecovery compares the last seconds of the run with the baseline. Rebalancing and returns may continue, with their handshakes.
func (r *result) checkRecovery() []check {
	baseline, last := sumSeconds(r.baseline), sumSeconds(r.seconds[len(r.seconds)-len(r.baseline):])
	isRebalancing := func(c claim) bool { return c.reason == store.ClaimRebalance || c.reason == store.ClaimReturn }
	claims, extraSeconds := slices.DeleteFunc(last.claims, isRebalancing), 0.0
	if recent := r.seconds[max(len(r.seconds)-rebalancingSeconds, 0):]; slices.ContainsFunc(sumSeconds(recent).claims, isRebalancing) {
		extraSeconds = float64(last.events[clientConnections]) * cpuTimePerConnection.Seconds()
	}
	unservedCount := last.events[samplesWithoutMedia] + last.events[samplesReconnecting] + last.events[samplesWithLateChange]
	return []check{
		{"at the end: samples of unserved clients", float64(unservedCount), 0},
		{"at the end: samples of overloaded nodes", float64(last.events[overloadedSamples]), 0},
		{"at the end: claims", float64(len(claims)), 0},
		{"at the end: CPU seconds", last.work.getCost().Seconds(), steadyFactor*baseline.work.getCost().Seconds() + extraSeconds},
	}
}
