package promises_test

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// Each of these faults cuts up to two students from their owner, and disrupts a node once it relays one of them.
var relayFaults = faultSet{
	"relay-killed":        newRelayFault(func(s *relaySet) { s.disruptNode(killNode, s.relay) }),
	"relay-paused":        newRelayFault(func(s *relaySet) { s.disruptNode(pauseNode, s.relay) }),
	"relay-restarted":     newRelayFault(func(s *relaySet) { s.disruptNode(terminateNode, s.relay) }),
	"relay-without-peers": newRelayFault(func(s *relaySet) { s.disruptNode(newPartition(toPeers|fromPeers), s.relay) }),
	"relay-owner-killed":  newRelayFault(func(s *relaySet) { s.disruptNode(killNode, s.owner) }),
	"relay-owner-paused":  newRelayFault(func(s *relaySet) { s.disruptNode(pauseNode, s.owner) }),
	"relay-owner-restart": newRelayFault(func(s *relaySet) { s.disruptNode(terminateNode, s.owner) }),
	"relay-owner-stale":   newRelayFault(func(s *relaySet) { s.disruptNode(newPartition(toStore|toPeers), s.owner) }),
	"relay-only-no-store": newRelayFault(func(s *relaySet) { s.outlastResumeWindow(toStore) }),
	"relay-only-no-peers": newRelayFault(func(s *relaySet) { s.outlastResumeWindow(toPeers | fromPeers) }),
}

// relaySet is a room whose students are relayed. The injection has locked the nodes with the indexes owner and relay.
type relaySet struct {
	*injection
	room         *room
	students     []*participant
	owner, relay int
}

func newRelayFault(disruptRelay func(*relaySet)) func(*injection) {
	const studentCount, relayTimeout = 2, 10 * time.Second
	return func(i *injection) {
		s := &relaySet{injection: i}
		if s.room, s.owner = i.lockOwner(); s.room == nil {
			return
		}
		defer i.nodeLocks[s.owner].Unlock()
		for _, p := range s.room.participants[1:] {
			if len(s.students) < studentCount && p.lockIfConnected() {
				defer p.unlockWhenResumed()
				defer i.recordClientFault(p, history.PartitionClient)()
				defer blockGates(p.nodeGates[s.owner], p.mediaGates[s.owner])()
				s.students = append(s.students, p)
			}
		}
		if waitUntil(relayTimeout, s.lockRelay) {
			defer i.nodeLocks[s.relay].Unlock()
			time.Sleep(i.random.drawDuration(0, 1.5))
			disruptRelay(s)
		}
	}
}

func (s *relaySet) lockRelay() (isLocked bool) {
	return slices.ContainsFunc(s.students, func(p *participant) bool {
		s.relay = int(p.relayIndex.Load())
		return s.relay >= 0 && s.nodeLocks[s.relay].TryLock()
	})
}

// disruptNode moderates a relayed student or another one while the node may hold datagrams and messages.
func (s *relaySet) disruptNode(disruptNodes nodeDisruption, nodeIndex int) {
	target := drawElement(s.random, slices.Concat(s.students, s.room.participants[1:]))
	time.AfterFunc(s.random.drawDuration(0, 0.5), func() { s.room.requestModeration(target) })
	repairFault := disruptNodes(s.injection, []int{nodeIndex})
	time.Sleep(s.random.drawDuration(0.3, 6))
	repairFault()
	time.Sleep(s.random.drawDuration(1, 3))
}

// outlastResumeWindow leaves the students only a relay whose links are blocked, for longer than an absent session lasts.
func (s *relaySet) outlastResumeWindow(links int) {
	for _, p := range s.students {
		for nodeIndex := range *nodeCount {
			if nodeIndex != s.owner && nodeIndex != s.relay {
				defer blockGates(p.nodeGates[nodeIndex], p.mediaGates[nodeIndex])()
			}
		}
	}
	defer newPartition(links)(s.injection, []int{s.relay})()
	sleepFor(s.active, resumeWindow+10*time.Second)
}
