package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// permitDuration is the longest time for which a node forwards without verifying its rooms.
const permitDuration = 2 * time.Second

// splitRoom is a room that another node has claimed from node 0, which cannot reach the store. The
// tutor and the assistant have followed the room; the student and the classmate reach only node 0.
type splitRoom struct {
	*testCluster
	tutor, assistant, student, classmate *participant
}

func startSplitRoom(t *testing.T, gates *clustertest.Gates) splitRoom {
	room := joinSplitRoom(startClusterWithConfig(t, localcluster.Config{Router: gates}))
	gates.Store.Block()
	room.waitForMove()
	return room
}

func joinSplitRoom(c *testCluster) splitRoom {
	room := splitRoom{c, c.joinParticipant("tutor"), c.joinParticipant("assistant"), c.joinParticipant("student"), c.joinParticipant("classmate")}
	room.student.BlockSignaling(c.Nodes[1:]...)
	room.classmate.BlockSignaling(c.Nodes[1:]...)
	room.classmate.waitForAudioFrom(room.student)
	return room
}

func (r splitRoom) waitForMove() {
	waitUntil(r.t, "the room has moved", func() bool {
		return runJSONCommand[admin.Room](r.testCluster, "room", "show", roomName).Node != r.Nodes[0].Name
	})
}

// requireSilentStudent uses the audio at the new owner as its clock, first for the packets in transit to arrive.
func (r splitRoom) requireSilentStudent() {
	r.t.Helper()
	r.assistant.waitForAudioFrom(r.tutor)
	expected := r.classmate.countPacketsFrom(r.student)
	r.assistant.waitForAudioFrom(r.tutor)
	require.Equal(r.t, expected, r.classmate.countPacketsFrom(r.student))
}

func TestConfirmedMuteHoldsOnAPreviousOwnerWithoutTheStore(t *testing.T) {
	gates := clustertest.NewGates(t)
	gates.ToPeers.Block()
	room := startSplitRoom(t, gates)
	room.runCommand("room", "mute", roomName, "student")
	room.requireSilentStudent()
}

func TestPreviousOwnerThatNobodyReachesLearnsOfTheClaimFromItsPeers(t *testing.T) {
	gates := clustertest.NewGates(t)
	gates.FromPeers.Block()
	room := startSplitRoom(t, gates)
	room.student.WaitForState(client.StateReconnecting)
	// A replica that has learned of a claim forwards what still reaches it until the permit that it had then expires.
	time.Sleep(permitDuration)
	// Node 0 may relay the classmate to the new owner, but must not forward any packet itself.
	packetCount := getCounter(&room.classmate.nodePacketCounts, room.Nodes[0].Name)
	room.assistant.waitForAudioFrom(room.tutor)
	expected := packetCount.Load()
	require.Positive(t, expected)
	room.assistant.waitForAudioFrom(room.tutor)
	require.Equal(t, expected, packetCount.Load())
}

func TestConfirmedMuteHoldsOnAPreviousOwnerThatNobodyReaches(t *testing.T) {
	gates := clustertest.NewGates(t)
	gates.FromPeers.Block()
	room := startSplitRoom(t, gates)
	room.runCommand("room", "mute", roomName, "student")
	room.requireSilentStudent()
}

func TestConfirmedMuteHoldsOnAnIsolatedOwner(t *testing.T) {
	gates := clustertest.NewGates(t)
	gates.ToPeers.Block()
	gates.FromPeers.Block()
	room := startSplitRoom(t, gates)
	room.runCommand("room", "mute", roomName, "student")
	room.requireSilentStudent()
}

func TestWokenOwnerForwardsNothingAfterAConfirmedMute(t *testing.T) {
	gates := clustertest.NewGates(t)
	room := joinSplitRoom(startClusterWithConfig(t, localcluster.Config{Router: gates}))
	room.Nodes[0].Pause()
	// Otherwise the news of the claim would race with the queued packets.
	gates.Store.Block()
	gates.ToPeers.Block()
	gates.FromPeers.Block()
	room.waitForMove()
	room.runCommand("room", "mute", roomName, "student")
	expected := room.classmate.countPacketsFrom(room.student)
	room.Nodes[0].Resume()
	room.requireSilentStudent()
	require.Equal(t, expected, room.classmate.countPacketsFrom(room.student))
}

// The student reaches only node 0, which cannot take the room and cannot call its owner.
func TestSessionSurvivesBehindADrainedNodeThatCannotCallTheOwner(t *testing.T) {
	gates := clustertest.NewGates(t)
	c := startClusterWithConfig(t, localcluster.Config{Router: gates, NodeArguments: []string{"--resume-window", "5s"}})
	student := c.joinParticipant("student")
	absent := c.joinParticipant("absent")
	c.joinParticipant("tutor")
	c.runCommand("node", "drain", c.Nodes[0].Name)
	splitRoom{testCluster: c}.waitForMove()
	student.setMuted(true)
	gates.ToPeers.Block()
	student.BlockSignaling(c.Nodes[1:]...)
	student.MediaGate.Block()
	student.WaitForState(client.StateReconnecting)

	// A session that disconnects later, and reaches no node, shows when the resume window has passed.
	time.Sleep(2 * time.Second)
	absent.BlockSignaling(c.Nodes...)
	absent.MediaGate.Block()
	var output string
	waitUntil(t, "the absent session has expired", func() bool {
		output = c.runCommand("room", "participants", roomName)
		return !strings.Contains(output, "absent")
	})
	require.Contains(t, output, "student")
}
