package clients_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/protocol"
)

// continueStaleOwner moves the room away from a paused node 0, and continues that without its links to the store
// and its peers. The functions in beforeContinue run after the move.
func (c *testCluster) continueStaleOwner(member *participant, beforeContinue ...func()) {
	c.Nodes[0].Pause()
	c.gates.Store.Block()
	c.gates.ToPeers.Block()
	c.gates.FromPeers.Block()
	member.waitForMove(c.Nodes[0])
	for _, runStep := range beforeContinue {
		runStep()
	}
	c.Nodes[0].Resume()
}

func TestStaleOwnerAcknowledgesNoTrackChange(t *testing.T) {
	c := startCluster(t)
	tutor := c.joinParticipant("tutor")
	hello := c.buildJoin("student")
	require.NoError(t, c.joinSocket(hello).CloseNow())
	waitUntil(t, "the disconnect is saved", func() bool { return tutor.findParticipant("student").Presence == protocol.PresenceReconnecting })
	c.continueStaleOwner(tutor)

	publish := func(id uint64) protocol.Request {
		return protocol.Request{ID: id, Action: protocol.ActionPublish, Track: &protocol.Track{ID: fmt.Sprint("stale-", id), Kind: protocol.KindAudio}}
	}
	student := c.joinSocket(&protocol.Hello{
		Resume: &protocol.Resume{Room: roomName, Sequence: 2, Requests: []protocol.Request{publish(1)}}, Secret: hello.Secret, Generation: 2,
	})
	isRetry := func(message protocol.ServerMessage) bool {
		if message.Outcome != nil {
			require.NotNil(t, message.Outcome.Error, "request %d was acknowledged", message.Outcome.RequestID)
			require.Equal(t, protocol.CodeRetry, message.Outcome.Error.Code)
		}
		return message.Outcome != nil
	}
	for id := uint64(2); id <= 4; id++ {
		student.sendMessage(protocol.ClientMessage{Request: new(publish(id))})
		student.readUntil(func(message protocol.ServerMessage) bool { return isRetry(message) && message.Outcome.RequestID == id })
	}
	c.gates.Store.Unblock()

	student.readUntil(func(message protocol.ServerMessage) bool { return !isRetry(message) && message.IsLast() })
	c.waitForLog("stale write refused", c.Nodes[0])
	stored, found := c.readRoom().State.FindParticipant("student")
	require.True(t, found)
	assert.Empty(t, stored.Tracks)
	assert.Equal(t, []protocol.EventType{protocol.EventJoined}, tutor.listEventTypes("student"))
}

func TestOwnerPausedPastItsTimersEndsNoSession(t *testing.T) {
	c := startCluster(t, "--resume-window", "2s")
	tutor, offlineStudent := c.joinParticipant("tutor"), c.joinParticipant("offline")
	c.continueStaleOwner(tutor, offlineStudent.Close, func() {
		waitUntil(t, "the new owner expires the absent session", func() bool { return len(tutor.Participants()) == 1 })
	})
	expected := c.readRoom()
	// A detached session makes the old owner start a commit, which gates.Store delays.
	c.waitForLog("session detached", c.Nodes[0])
	c.gates.Store.Unblock()

	c.waitForLog("stale write refused", c.Nodes[0])
	waitUntil(t, "the old owner has dropped the room", func() bool { return c.getStatus().Rooms == 0 })
	assert.Equal(t, expected, c.readRoom())
	tutor.WaitForCall(tutor.SetMuted(tutor.microphone.ID(), true))
	assert.Equal(t, tutor.Participants(), c.readRoom().State.Participants())
	assert.Equal(t, []protocol.EventType{protocol.EventJoined, protocol.EventLeft}, tutor.listEventTypes("offline"))
}

func TestFirstJoinsThroughEveryNodeGiveOneHistory(t *testing.T) {
	c := startCluster(t)
	tutor := c.joinParticipant("tutor")
	require.Equal(t, c.Nodes[0].Name, tutor.getOwnerName())
	c.Nodes[0].Pause()
	var students []*participant
	var joins errgroup.Group
	for index := range 9 {
		student := c.newParticipant(fmt.Sprint("student-", index))
		student.config.URLs, student.config.Tracks = []string{c.Nodes[index%3].URL}, nil
		students = append(students, student)
		joins.Go(student.startSession)
	}
	c.waitForLog("session attached", c.Nodes[1:]...)
	c.Nodes[0].Resume()
	require.NoError(t, joins.Wait())
	// Every student applies this event, including the last one to join.
	tutor.WaitForCall(tutor.SetMuted(tutor.microphone.ID(), true))

	for _, student := range students {
		waitUntil(t, "the roster equals the stored one", func() bool {
			return reflect.DeepEqual(student.Participants(), c.readRoom().State.Participants())
		})
		assert.Len(t, student.Participants(), len(students)+1)
		assert.Equal(t, tutor.getWelcomes()[0].RoomInstance, student.getWelcomes()[0].RoomInstance)
		waitUntil(t, "the mute is applied", func() bool { return slices.Contains(student.listEventTypes("tutor"), protocol.EventMuted) })
		student.assertSameEvents(tutor)
	}
}

// assertSameEvents asserts that p has applied the same event as reference, which joined earlier, at
// each sequence since p's join.
func (p *participant) assertSameEvents(reference *participant) {
	p.t.Helper()
	events := p.getEvents()
	offset := int(p.getWelcomes()[0].Sequence - reference.getWelcomes()[0].Sequence)
	waitUntil(p.t, "reference has applied the same sequences", func() bool { return len(reference.getEvents()) >= offset+len(events) })
	assert.Equal(p.t, reference.getEvents()[offset:offset+len(events)], events)
}

func TestSweepExpiresTheSessionsOfAnOrphanedRoom(t *testing.T) {
	c := startCluster(t, "--resume-window", "1s")
	// A standby would claim the room before the sweep does.
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	c.joinSocket(c.buildJoin("student"))
	c.Nodes[0].Kill()
	require.NoError(t, c.Nodes[1].Start(newContext(t)))

	c.waitForLog(string(protocol.CodeSessionExpired), c.waitForLog(`"reason":"orphan"`, c.Nodes[1:]...))
	assert.Empty(t, c.readRoom().State.Participants())
}

func TestLostStoreEndsSessionsAndNodesServeAgain(t *testing.T) {
	c := startCluster(t)
	tutor := c.joinParticipant("tutor")
	socket := c.joinSocket(c.buildJoin("observer"))
	require.NoError(t, c.Members[0].Wipe())
	require.NoError(t, c.Members[0].Start(newContext(t)))

	assert.Equal(t, protocol.CodeStoreLost, socket.readError().Code)
	tutor.WaitForEnd(protocol.CodeStoreLost)
	for _, node := range c.Nodes {
		c.waitForLog("store lost", node)
	}
	c.joinParticipant("tutor").waitForMediaFrom(c.joinParticipant("student"))
}
