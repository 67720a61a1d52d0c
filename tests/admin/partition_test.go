package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// splitRoom is a room that another node has claimed from node 0, which cannot reach the store. The
// tutor and the assistant have followed the room; the student and the classmate reach only node 0.
type splitRoom struct {
	*testCluster
	tutor, assistant, student, classmate *participant
}

func startSplitRoom(t *testing.T, gates *clustertest.Gates) splitRoom {
	c := startClusterWithConfig(t, localcluster.Config{Router: gates})
	room := splitRoom{c, c.joinParticipant("tutor"), c.joinParticipant("assistant"), c.joinParticipant("student"), c.joinParticipant("classmate")}
	room.student.BlockSignaling(c.Nodes[1:]...)
	room.classmate.BlockSignaling(c.Nodes[1:]...)
	room.classmate.waitForAudioFrom(room.student)
	gates.Store.Block()
	waitUntil(t, "the room has moved", func() bool {
		return runJSONCommand[admin.Room](c, "room", "show", roomName).Node != c.Nodes[0].Name
	})
	return room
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
