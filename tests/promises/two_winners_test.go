package promises_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/protocol"
)

// ballotBox is one index grant of one transport. Its two replicas send the ballots 2*serial and 2*serial+1.
type ballotBox struct {
	session     *sessionRecorder
	transportID uint64
	serial      uint32
}

func (b ballotBox) String() string {
	return fmt.Sprintf("%s/%s, transport %d, grant %d", b.session.participant.room.name, b.session.participant.identity, b.transportID, b.serial)
}

// ballotCounts are indexed by a ballot's lowest bit.
type ballotCounts struct{ received, votes [2]int }

// countBallot ignores a nil ballot.
func (c *capture) countBallot(session *sessionRecorder, ballot *protocol.Ballot, isVote bool) {
	if ballot == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	box := ballotBox{session, ballot.TransportID, ballot.Number / 2}
	if c.ballots[box] == nil {
		c.ballots[box] = &ballotCounts{}
	}
	if isVote {
		c.ballots[box].votes[ballot.Number%2]++
	} else {
		c.ballots[box].received[ballot.Number%2]++
	}
}

func (a *wireAudit) checkBallots() {
	for box, counts := range a.capture.ballots {
		if slices.Min(counts.received[:]) > 0 {
			a.counts["grants with ballots from both replicas"]++
		}
		if slices.Min(counts.votes[:]) > 0 {
			a.reportViolation("one grant has two winners", box, "%+v", *counts)
		}
		a.counts["votes for a grantor"] += min(counts.votes[0], 1)
		a.counts["votes for a standby"] += min(counts.votes[1], 1)
	}
}

// provokeTwoWinners lets the standby claim the room, restores the store to its state before that claim, and lets the owner
// claim the same epoch. No node can notice the restore: the owner has seen nothing newer, and the others no longer reach the store.
// Every second student stays with the owner until its ballot. The others reach only its media port, so the audit has what both send to them.
func (r *run) provokeTwoWinners() {
	// collisionPacketCount takes the standby into the indexes that the owner would use after a win. Those are one rollover
	// higher, and their numbers may skip 13 units of 2,048.
	const collisionPacketCount = 1<<16 + 16*2048
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*recoveryTimeout)
	defer cancel()
	random, room, member := newGenerator("two-winners"), r.rooms[0], r.cluster.Members[0]
	room.joinParticipants(ctx)
	time.Sleep(settleDuration + random.drawDuration(0, 3))
	tutor := room.participants[0]
	owner, standby := int(tutor.nodeIndex.Load()), int(tutor.standbyIndex.Load())
	require.GreaterOrEqual(r.t, standby, 0, "the room has no standby")
	// A replica uses the indexes of a stream only while it receives that stream.
	tutor.copySocket.Store(r.capture.findSocket(tutor, owner))

	ownerStoreGates, outbound, inbound := r.network.listNodeGates([]int{owner})
	reconnectOwner := blockGates(ownerStoreGates...)
	member.Pause()
	time.Sleep(pollInterval) // SIGSTOP is asynchronous.
	image, err := readDiskImage(member.DataDirectory)
	member.Resume()
	require.NoError(r.t, err)
	time.Sleep(pollInterval)
	var lateGates []*netem.Gate
	for _, p := range room.participants {
		if p.index%2 == 1 {
			lateGates = append(lateGates, p.nodeGates[standby], p.mediaGates[standby], p.nodeGates[3-owner-standby])
		} else {
			p.nodeGates[owner].Block()
		}
	}
	reconnectStudents := blockGates(lateGates...)
	blockGates(slices.Concat(outbound, inbound)...)
	if *seed%2 == 0 {
		r.cluster.Nodes[owner].Pause()
	}
	require.True(r.t, waitUntil(recoveryTimeout, func() bool { return int(tutor.nodeIndex.Load()) == standby }), "the standby has not claimed the room")
	r.t.Logf("%v: the standby has claimed", r.readClock())
	lastNumber := tutor.fastSource.countPackets() + collisionPacketCount

	otherStoreGates, _, _ := r.network.listNodeGates([]int{(owner + 1) % *nodeCount, (owner + 2) % *nodeCount})
	blockGates(otherStoreGates...)
	member.Kill()
	require.NoError(r.t, r.network.resetStoreConnections(owner))
	require.NoError(r.t, image.restoreFiles())
	require.NoError(r.t, member.Start(ctx))
	reconnectOwner()
	r.cluster.Nodes[owner].Resume()
	r.t.Logf("%v: the store is restored", r.readClock())
	require.True(r.t, waitUntil(recoveryTimeout, func() bool {
		log, _ := os.ReadFile(r.cluster.Nodes[owner].LogPath)
		return bytes.Contains(log, []byte(`"reason":"reclaim"`))
	}), "the owner has not won the epoch too")
	time.Sleep(random.drawDuration(0, 1))
	reconnectStudents()
	require.True(r.t, waitUntil(4*recoveryTimeout, func() bool { return tutor.fastSource.countPackets() > lastNumber }), "the fast source is too slow")
	for _, p := range room.participants {
		p.closeSession()
	}
}
