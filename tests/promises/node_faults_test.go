package promises_test

import (
	"context"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// Links of a node that a partition blocks.
const (
	toStore = 1 << iota
	toPeers
	fromPeers
	fromClients
)

var nodeFaults = faultSet{
	"node-kill":               newNodeFault(killNode),
	"node-restart":            newNodeFault(terminateNode),
	"node-pause":              newNodeFault(pauseNode),
	"node-without-store":      newNodeFault(newPartition(toStore)),
	"node-without-peers":      newNodeFault(newPartition(toPeers | fromPeers)),
	"node-without-clients":    newNodeFault(newPartition(fromClients)),
	"node-one-way-outbound":   newNodeFault(newPartition(toPeers)),
	"node-one-way-inbound":    newNodeFault(newPartition(fromPeers)),
	"node-one-way-and-store":  newNodeFault(newPartition(toStore | toPeers)),
	"node-complete-partition": newNodeFault(newPartition(toStore | toPeers | fromPeers | fromClients)),
}

var ownerFaults = faultSet{
	"owner-isolated":      newOwnerFault(1, newPartition(toStore|toPeers|fromPeers)),
	"owner-isolated-pair": newOwnerFault(2, newPartition(toStore|toPeers|fromPeers)),
	"owner-one-way":       newOwnerFault(1, newPartition(toStore|fromPeers)),
	"owner-paused":        newOwnerFault(1, pauseNode),
}

// nodeDisruption starts and records a fault of a group of nodes.
type nodeDisruption func(i *injection, group []int) (repairFault func())

func killNode(i *injection, group []int) func() {
	node := i.cluster.Nodes[group[0]]
	endFault := i.recordNodeFault(history.KillNode, group[0])
	node.Kill()
	return chainFunctions(func() { i.reportRecoveryError(node.Start(i.t.Context())) }, endFault)
}

func terminateNode(i *injection, group []int) func() {
	node := i.cluster.Nodes[group[0]]
	endFault := i.recordNodeFault(history.RestartNode, group[0])
	i.terminateProcess(node.Process)
	return chainFunctions(func() { i.reportRecoveryError(node.Start(i.t.Context())) }, endFault)
}

func (i *injection) terminateProcess(process *localcluster.Process) {
	ctx, cancel := context.WithTimeout(i.t.Context(), recoveryTimeout)
	defer cancel()
	i.reportRecoveryError(process.Terminate(ctx))
}

func pauseNode(i *injection, group []int) func() {
	node := i.cluster.Nodes[group[0]]
	endFault := i.recordNodeFault(history.PauseNode, group[0])
	node.Pause()
	return chainFunctions(node.Resume, endFault)
}

func newPartition(links int) nodeDisruption {
	return func(i *injection, group []int) func() {
		gatesByLink := map[int][]*netem.Gate{}
		gatesByLink[toStore], gatesByLink[toPeers], gatesByLink[fromPeers] = i.network.listNodeGates(group)
		var gates []*netem.Gate
		for link, linkGates := range gatesByLink {
			if links&link != 0 {
				gates = append(gates, linkGates...)
			}
		}
		if links&fromClients != 0 {
			for _, p := range i.listParticipants() {
				gates = append(gates, p.nodeGates[group[0]])
			}
		}
		var ends []func()
		for _, index := range group {
			ends = append(ends, i.recordNodeFault(history.PartitionNode, index, listPartitionSides(links)...))
		}
		return chainFunctions(blockGates(gates...), chainFunctions(ends...))
	}
}

// listPartitionSides returns the history.Fault.From of links.
func listPartitionSides(links int) (sides []string) {
	for side, mask := range map[string]int{history.FromStore: toStore, history.FromPeers: toPeers | fromPeers, history.FromClients: fromClients} {
		if links&mask != 0 {
			sides = append(sides, side)
		}
	}
	return sides
}

// lockOwner returns a room whose owner has no fault yet, or nil. It prefers the large rooms.
func (i *injection) lockOwner() (selected *room, nodeIndex int) {
	first := i.random.IntN(1 + i.random.IntN(len(i.rooms)))
	for _, candidate := range slices.Concat(i.rooms[first:], i.rooms[:first]) {
		if index := int(candidate.participants[0].nodeIndex.Load()); i.nodeLocks[index].TryLock() {
			return candidate, index
		}
	}
	return nil, 0
}

func newNodeFault(disruptNodes nodeDisruption) func(*injection) {
	return func(i *injection) {
		room, index := i.lockOwner()
		if room == nil {
			return
		}
		defer i.nodeLocks[index].Unlock()
		defer disruptNodes(i, []int{index})()
		time.Sleep(i.random.drawDuration(0.2, 8))
	}
}

// newOwnerFault pins two students to their owner, cuts that owner off, and moderates one of them
// through the new owner. Neither student learns of the command, so only the old owner can enforce it.
func newOwnerFault(groupSize int, disruptNodes nodeDisruption) func(*injection) {
	const pinnedCount, takeoverDelay = 2, time.Second
	return func(i *injection) {
		room, ownerIndex := i.lockOwner()
		if room == nil {
			return
		}
		defer i.nodeLocks[ownerIndex].Unlock()
		group := []int{ownerIndex}
		for _, index := range i.random.Perm(*nodeCount) {
			if len(group) < groupSize && i.nodeLocks[index].TryLock() {
				defer i.nodeLocks[index].Unlock()
				group = append(group, index)
			}
		}
		var pinned []*participant
		for _, p := range room.participants[1:] {
			if len(pinned) < pinnedCount && p.lockIfConnected() {
				defer p.unlockWhenResumed()
				defer i.pinParticipant(p, ownerIndex)()
				pinned = append(pinned, p)
			}
		}
		defer disruptNodes(i, group)()
		time.Sleep(takeoverDelay)
		if len(pinned) > 0 {
			room.requestModeration(drawElement(i.random, pinned))
		}
		time.Sleep(i.random.drawDuration(4, 9))
	}
}
