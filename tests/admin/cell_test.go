package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// In these tests, node-0 and node-2 are cell-0, and node-1 is cell-1.

const bannedIdentity = "mallory"

// listRoomsWithHome returns count names whose home is cellName while both cells have the default weight.
func listRoomsWithHome(cellName string, count int) (rooms []string) {
	cells := cell.Map{Cells: []cell.Cell{{Name: "cell-0", Weight: 10}, {Name: "cell-1", Weight: 10}}}
	for index := 0; len(rooms) < count; index++ {
		if room := fmt.Sprint(roomName, index); cells.SelectHome(room) == cellName {
			rooms = append(rooms, room)
		}
	}
	return rooms
}

func (c *testCluster) signRoomToken(room, identity string) string {
	token, err := c.Key.Sign(auth.Claims{Room: room, Identity: identity, Grants: auth.AllGrants(), IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(c.t, err)
	return token
}

func (c *testCluster) joinAtNode(nodeIndex int, room, identity string) *participant {
	c.t.Helper()
	c.joinURLs = []string{c.Nodes[nodeIndex].URL}
	return c.joinWithToken(c.signRoomToken(room, identity))
}

func (c *testCluster) requireBanAtEveryNode(room string) {
	c.t.Helper()
	for _, node := range c.Nodes {
		c.joinURLs = []string{node.URL}
		c.requireRefusedJoin(c.signRoomToken(room, bannedIdentity), protocol.CodeBanned)
	}
}

func (c *testCluster) requireFailedCommand(expected string, arguments ...string) {
	c.t.Helper()
	output, err := c.attemptCommand(arguments...)
	require.Error(c.t, err, output)
	require.Regexp(c.t, expected, output)
}

func (c *testCluster) listCellsByRoom() map[string]string {
	cellsByRoom := map[string]string{}
	for _, room := range runJSONCommand[[]admin.Room](c, "room", "list") {
		require.NotContains(c.t, cellsByRoom, room.Name)
		cellsByRoom[room.Name] = room.Cell
	}
	return cellsByRoom
}

func TestCellsAreAddedAndRetiredDuringALesson(t *testing.T) {
	c := startClusterWithConfig(t, localcluster.Config{Cells: 2, SpareCellCount: 1})
	rooms, atSecondCell, peerURL := listRoomsWithHome("cell-1", 3), "--admin-url="+c.Nodes[1].AdminURL, "http://"+c.Nodes[1].PeerAddress
	lesson, emptyRoom, newRoom := rooms[0], rooms[1], rooms[2]
	tutor := c.joinAtNode(0, lesson, "tutor")
	c.runCommand("room", "ban", emptyRoom, bannedIdentity)

	c.requireFailedCommand(`setting cell of node "node-1" is "cell-1", expected "cell-2"`, "cell", "add", "cell-2", peerURL)
	require.Regexp(t, `cell-0 +10 +2 +2 +true +-\ncell-1 +10 +1 +2 +true +-\n`, c.runCommand("cell", "add", "cell-1", peerURL))
	student := c.joinAtNode(1, lesson, "student")
	student.waitForAudioFrom(tutor)
	c.requireBanAtEveryNode(emptyRoom)
	c.joinAtNode(0, newRoom, "tutor")
	require.Equal(t, map[string]string{lesson: "cell-0", emptyRoom: "cell-0", newRoom: "cell-1"}, c.listCellsByRoom())

	// The first command goes to the home of its room, and back.
	c.runCommand("room", "ban", lesson, bannedIdentity)
	c.runCommand("room", "ban", newRoom, bannedIdentity)
	c.requireBanAtEveryNode(lesson)
	c.requireBanAtEveryNode(newRoom)
	require.Len(t, runJSONCommand[[]admin.Node](c, "node", "list", atSecondCell), 3)
	require.True(t, runJSONCommand[admin.Node](c, "node", "drain", "node-0", atSecondCell).Draining)

	c.requireFailedCommand("retire it first", "cell", "remove", "cell-0", atSecondCell)
	c.runCommand("cell", "retire", "cell-0", atSecondCell)
	c.requireFailedCommand("no cell would have a weight", "cell", "retire", "cell-1")
	c.requireFailedCommand(`cell "cell-0" has 2 rooms`, "cell", "remove", "cell-0")
	tutor.waitForAudioFrom(student)

	c.runCommand("room", "force-delete", lesson, atSecondCell)
	c.joinAtNode(2, lesson, "tutor")
	require.Equal(t, "cell-1", runJSONCommand[admin.Room](c, "room", "show", lesson).Cell)
	c.runCommand("room", "force-delete", emptyRoom)
	require.Len(t, runJSONCommand[[]admin.Cell](c, "cell", "remove", "cell-0"), 1)
}

func TestStalledOrLostCellDelaysOnlyItsOwnRooms(t *testing.T) {
	c := startClusterWithConfig(t, localcluster.Config{Cells: 2})
	healthyRoom, stalledRoom, atStalledCell := listRoomsWithHome("cell-0", 1)[0], listRoomsWithHome("cell-1", 1)[0], "--admin-url="+c.Nodes[1].AdminURL
	c.runCommand("room", "ban", stalledRoom, bannedIdentity)

	c.Members[1].Pause()
	tutor, student := c.joinAtNode(1, healthyRoom, "tutor"), c.joinAtNode(0, healthyRoom, "student")
	student.waitForAudioFrom(tutor)
	c.runCommand("room", "ban", healthyRoom, bannedIdentity, atStalledCell)
	c.requireBanAtEveryNode(healthyRoom)
	c.requireFailedCommand(`list omits the cells \["cell-1"\]`, "room", "pending-recordings")

	c.Members[1].Kill()
	c.Nodes[1].Kill()
	require.Regexp(t, `cell-1 .*connection refused`, c.runCommand("cell", "list"))
	require.Len(t, runJSONCommand[[]admin.Cell](c, "cell", "force-remove", "cell-1"), 1)
	c.joinAtNode(0, stalledRoom, "tutor")

	require.NoError(t, c.Members[1].Wipe())
	require.NoError(t, c.Members[1].Start(newContext(t)))
	require.NoError(t, c.Nodes[1].Start(newContext(t)))
	c.runCommand("cell", "add", "cell-1", "http://"+c.Nodes[1].PeerAddress)
	c.joinAtNode(1, stalledRoom, "student")
	require.Equal(t, map[string]string{healthyRoom: "cell-0", stalledRoom: "cell-0"}, c.listCellsByRoom())
}

func TestRestoredCellKeepsTheBansOfItsBackup(t *testing.T) {
	c := startClusterWithConfig(t, localcluster.Config{Cells: 2})
	rooms, peerURL := listRoomsWithHome("cell-1", 3), "http://"+c.Nodes[1].PeerAddress
	keptRoom, movedRoom, laterRoom := rooms[0], rooms[1], rooms[2]
	c.runCommand("room", "ban", keptRoom, bannedIdentity)
	c.runCommand("room", "ban", movedRoom, bannedIdentity)
	restoreDisk := clustertest.BackUpDisk(t, c.Members[1])

	// After the backup, one room ends and starts again in the other cell, and another gets a ban that the backup lacks.
	c.runCommand("room", "ban", laterRoom, bannedIdentity)
	c.runCommand("room", "force-delete", movedRoom)
	c.runCommand("cell", "retire", "cell-1")
	c.joinAtNode(0, movedRoom, "tutor")
	revokedToken, err := c.Key.Sign(auth.Claims{
		Room: laterRoom, Identity: bannedIdentity, Grants: auth.AllGrants(), IssuedAt: time.Now().Add(-2 * time.Second), ExpiresAt: time.Now().Add(time.Hour),
	})
	require.NoError(t, err)

	c.Nodes[1].Kill()
	restoreDisk()
	require.NoError(t, c.Members[1].Start(newContext(t)))
	require.NoError(t, c.Nodes[1].Start(newContext(t)))
	c.requireFailedCommand("rsfu cell restore", "cell", "add", "cell-1", peerURL)
	c.runCommand("cell", "restore", "cell-1", peerURL)
	c.requireBanAtEveryNode(keptRoom)
	c.joinAtNode(1, movedRoom, bannedIdentity)
	require.Equal(t, "cell-0", runJSONCommand[admin.Room](c, "room", "show", movedRoom, "--admin-url="+c.Nodes[1].AdminURL).Cell)
	c.requireRefusedJoin(revokedToken, protocol.CodeInvalidToken)
}

func TestPlainClusterKeepsWorkingAfterItHasBecomeTheFirstCell(t *testing.T) {
	c := startCluster(t)
	require.Empty(t, runJSONCommand[[]admin.Cell](c, "cell", "list"))
	require.Len(t, runJSONCommand[[]admin.Cell](c, "cell", "init", "first"), 1)
	c.joinParticipant("tutor")
	c.requireFailedCommand(`setting cell of node "node-1" is "", expected "second"`, "cell", "add", "second", "http://"+c.Nodes[1].PeerAddress)
}
