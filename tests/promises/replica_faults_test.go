package promises_test

import (
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// Each of these faults targets the two replicas of one room, and moderates one of its students meanwhile.
var replicaFaults = faultSet{
	"replica-cut":                      newReplicaFault((*replicaSet).cutReplicas),
	"replica-both-fail":                newReplicaFault((*replicaSet).failBothReplicas),
	"replica-standby-paused":           newReplicaFault((*replicaSet).pauseStandby),
	"replica-standby-isolated":         newReplicaFault((*replicaSet).isolateStandbyWithStudents),
	"replica-crash-without-store":      newReplicaFault(func(s *replicaSet) { s.crashInStoreOutage(false) }),
	"replica-two-fail-without-store":   newReplicaFault(func(s *replicaSet) { s.crashInStoreOutage(true) }),
	"replica-false-suspicion":          newReplicaFault((*replicaSet).pauseOwnerBriefly),
	"replica-join-during-activation":   newReplicaFault((*replicaSet).joinDuringActivation),
	"replica-switch-during-activation": newReplicaFault((*replicaSet).switchDuringActivation),
}

// replicaSet is a room with the indexes of its replicas, whose nodes the injection has locked.
type replicaSet struct {
	*injection
	room           *room
	owner, standby int
}

func newReplicaFault(disruptReplicas func(*replicaSet)) func(*injection) {
	const lockTimeout = 5 * time.Second
	return func(i *injection) {
		var set *replicaSet
		if waitUntil(lockTimeout, func() bool { set = i.lockReplicas(); return set != nil }) {
			defer i.nodeLocks[set.owner].Unlock()
			defer i.nodeLocks[set.standby].Unlock()
			disruptReplicas(set)
		}
	}
}

// lockReplicas returns nil unless a room has an owner and a standby without a fault.
func (i *injection) lockReplicas() *replicaSet {
	room, owner := i.lockOwner()
	if room == nil {
		return nil
	}
	standby := int(room.participants[0].standbyIndex.Load())
	if standby < 0 || !i.nodeLocks[standby].TryLock() {
		i.nodeLocks[owner].Unlock()
		return nil
	}
	return &replicaSet{i, room, owner, standby}
}

// moderateStudent requests a command within maxDelaySeconds.
func (s *replicaSet) moderateStudent(maxDelaySeconds float64) {
	target := drawElement(s.random, s.room.participants[1:])
	time.AfterFunc(s.random.drawDuration(0, maxDelaySeconds), func() { s.room.requestModeration(target) })
}

// failNode kills or pauses the node.
func (s *replicaSet) failNode(index int) (repairFault func()) {
	return drawElement(s.random, []nodeDisruption{killNode, pauseNode})(s.injection, []int{index})
}

// cutReplicas names only the standby in its record, so that it excuses no loss of media.
func (s *replicaSet) cutReplicas() {
	s.isHarmless = true
	defer s.recordNodeFault(history.PartitionNode, s.standby, history.FromPeers)()
	defer blockGates(s.network.peerGates[s.owner][s.standby], s.network.peerGates[s.standby][s.owner])()
	s.moderateStudent(2)
	time.Sleep(s.random.drawDuration(3, 8))
}

func (s *replicaSet) failBothReplicas() {
	s.moderateStudent(1)
	defer s.failNode(s.owner)()
	time.Sleep(s.random.drawDuration(0, 0.15))
	defer s.failNode(s.standby)()
	time.Sleep(s.random.drawDuration(3, 8))
}

func (s *replicaSet) pauseStandby() {
	s.isHarmless = true
	defer pauseNode(s.injection, []int{s.standby})()
	s.moderateStudent(1)
	time.Sleep(s.random.drawDuration(0.5, 8))
}

// isolateStandbyWithStudents leaves the students only a standby that gets no batch and cannot claim. They
// never learn of the command, so it holds only if that standby stops forwarding before the confirmation.
func (s *replicaSet) isolateStandbyWithStudents() {
	var resumes sync.WaitGroup
	defer resumes.Wait()
	for _, p := range s.room.participants[1:] {
		if p.lockIfConnected() {
			defer resumes.Go(p.unlockWhenResumed)
			defer s.pinParticipant(p, s.standby)()
			defer blockGates(slices.Concat(p.mediaGates[:s.standby], p.mediaGates[s.standby+1:])...)()
		}
	}
	defer newPartition(toStore|toPeers|fromPeers)(s.injection, []int{s.standby})()
	s.moderateStudent(1.5)
	time.Sleep(s.random.drawDuration(5, 9))
}

// crashInStoreOutage lasts long enough for the checker to require media from the standby. With
// hasSecondFailure, the standby then fails too, and the store returns up to 3 s later.
func (s *replicaSet) crashInStoreOutage(hasSecondFailure bool) {
	s.storeLock.Lock()
	defer s.storeLock.Unlock()
	cellIndex := getCells().GetNodeCell(s.owner)
	defer s.recordMemberFaults(history.PauseStoreMember, s.shuffleMembers(cellIndex))()
	s.moderateStudent(1)
	time.Sleep(s.random.drawDuration(0, 0.5))
	for _, member := range s.cluster.ListCellMembers(cellIndex) {
		member.Pause()
	}
	time.Sleep(s.random.drawDuration(0, 1))
	defer killNode(s.injection, []int{s.owner})()
	time.Sleep(s.random.drawDuration(7, 9))
	if hasSecondFailure {
		defer s.failNode(s.standby)()
		time.Sleep(s.random.drawDuration(0.2, 3))
	}
	for _, member := range s.cluster.ListCellMembers(cellIndex) {
		member.Resume()
	}
	s.waitForMembers()
}

// pauseOwnerBriefly exceeds the time after which the owner's partners suspect it.
func (s *replicaSet) pauseOwnerBriefly() {
	s.isHarmless = true
	s.moderateStudent(0.4)
	defer pauseNode(s.injection, []int{s.owner})()
	time.Sleep(s.random.drawDuration(0.1, 0.35))
}

// failOwnerDuring runs action within the 200 ms in which the standby activates.
func (s *replicaSet) failOwnerDuring(action func(student *participant)) {
	s.moderateStudent(0.3)
	defer s.failNode(s.owner)()
	time.Sleep(s.random.drawDuration(0, 0.2))
	action(drawElement(s.random, s.room.participants[1:]))
	time.Sleep(s.random.drawDuration(0.2, 4))
}

func (s *replicaSet) joinDuringActivation() {
	s.failOwnerDuring(func(student *participant) {
		select {
		case student.reloadRequests <- struct{}{}:
		default:
		}
	})
}

func (s *replicaSet) switchDuringActivation() {
	s.failOwnerDuring(func(student *participant) {
		if student.lockIfConnected() {
			defer student.unlockWhenResumed()
			s.switchNetwork(student, s.random.drawDuration(0, 0.5))
		}
	})
}
