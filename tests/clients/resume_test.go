package clients_test

import (
	"context"
	"net"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestSignalingWithoutMediaIsNotReportedAsRecovery(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	student.MediaGate.Block()
	student.disconnect()
	student.Link.Attach()

	student.WaitForCall(student.SetMuted(student.microphone.ID(), true))
	assert.Never(t, func() bool { return student.State() != client.StateReconnecting }, time.Second, time.Millisecond)
	student.MediaGate.Unblock()
	student.WaitForState(client.StateConnected)
	student.waitForMediaFrom(tutor)
}

func TestSlowFirstReconnectDoesNotDisplaceTheSecond(t *testing.T) {
	c := startSingleNode(t)
	join := c.buildJoin("student", protocol.Track{ID: "microphone", Kind: protocol.KindAudio})
	c.joinSocket(join)
	buildResume := func(generation uint64) *protocol.Hello {
		return &protocol.Hello{Resume: &protocol.Resume{Room: roomName, Sequence: 1}, Secret: join.Secret, Generation: generation}
	}
	second, first := c.joinSocket(buildResume(3)), c.dialSocket()
	first.sendMessage(protocol.ClientMessage{Hello: buildResume(2)})
	assert.Equal(t, protocol.CodeRetry, first.readError().Code)

	second.sendMessage(protocol.ClientMessage{Request: &protocol.Request{ID: 1, Action: protocol.ActionMute, TrackID: "microphone"}})
	assert.Nil(t, second.readUntil(func(message protocol.ServerMessage) bool { return message.Outcome != nil }).Outcome.Error)
}

func TestJoinOnAnOlderConnectionDoesNotReplaceTheSession(t *testing.T) {
	c := startSingleNode(t)
	delayed := c.dialSocket()
	current := c.joinSocket(c.buildJoin("student"))
	join := c.buildJoin("student")
	delayed.sendMessage(protocol.ClientMessage{Hello: join})
	reply := delayed.readUntil(func(message protocol.ServerMessage) bool { return message.Heartbeat == nil })
	require.Nil(t, reply.Welcome)
	require.Equal(t, protocol.CodeRetry, reply.Error.Code)

	c.joinSocket(join)
	assert.Equal(t, protocol.CodeSessionReplaced, current.readError().Code)
}

// replyLosingConn completes the WebSocket upgrade, and then fails instead of delivering a welcome.
type replyLosingConn struct {
	net.Conn
	lostCount *atomic.Int32
	readCount int
}

func (c *replyLosingConn) Read(buffer []byte) (int, error) {
	const minWelcomeBytes = 200
	count, err := c.Conn.Read(buffer)
	if c.readCount++; c.readCount > 1 && count >= minWelcomeBytes && c.lostCount.Add(1) == 1 {
		return 0, net.ErrClosed
	}
	return count, err
}

func TestJoinWithLostReplyGivesOneParticipant(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.newParticipant("student")
	var lostCount atomic.Int32
	student.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := student.Link.Dial(ctx, network, address)
		if err == nil && network == "tcp" && strings.HasSuffix(c.Nodes[0].URL, address) {
			conn = &replyLosingConn{Conn: conn, lostCount: &lostCount}
		}
		return conn, err
	}
	tutor.waitForMediaFrom(student.joinRoom())

	require.Positive(t, lostCount.Load(), "no reply was lost")
	c.waitForLog("session detached", c.Nodes[0])
	assert.Equal(t, []protocol.EventType{protocol.EventJoined}, tutor.listEventTypes("student"))
}

func TestRosterCatchesUpWithChangesDuringAnAbsence(t *testing.T) {
	c := startCluster(t)
	offlineStudent, leaver := c.joinParticipant("offline"), c.joinParticipant("leaver")
	reconnect := offlineStudent.disconnect()
	require.NoError(t, leaver.Leave(newContext(t)))
	lateJoiner := c.joinParticipant("newcomer")
	reconnect()

	offlineStudent.waitForMediaFrom(lateJoiner)
	waitUntil(t, "the rosters agree", func() bool {
		return reflect.DeepEqual(offlineStudent.Participants(), c.readRoom().State.Participants())
	})
	assert.Equal(t, []protocol.EventType{protocol.EventJoined, protocol.EventLeft}, offlineStudent.listEventTypes("leaver"))
}

func TestNewOwnerDiesDuringTheResume(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.newParticipant("student")
	var killedSecond atomic.Bool
	student.config.Trace.Received = func(_ uint64, url string, message protocol.ServerMessage) {
		for _, node := range c.Nodes[1:] {
			if message.Welcome != nil && message.Epoch != 0 && node.URL == url && !killedSecond.Swap(true) {
				node.Kill()
			}
		}
	}
	student.joinRoom().WaitForCall(student.SetSubscribed(tutor.camera.ID(), false))
	expected := student.Participants()
	c.Nodes[0].Kill()

	waitUntil(t, "the third node has the whole state", func() bool {
		return len(student.getWelcomes()) >= 3 && student.State() == client.StateConnected && reflect.DeepEqual(student.Participants(), expected)
	})
	tutor.waitForMediaFrom(student)
	student.waitForPackets(tutor.microphone.ID())
}

func TestResumeOutlivesTheToken(t *testing.T) {
	c := startCluster(t)
	student := c.newParticipant("student")
	const lifetime = 4 * time.Second
	student.config.Token = c.signToken("student", lifetime)
	student.joinRoom()
	time.Sleep(lifetime)
	c.Nodes[0].Kill()
	student.waitForMove(c.Nodes[0])

	_, err := client.Join(newContext(t), client.Config{URLs: c.URLs(), Token: student.config.Token})
	clustertest.RequireErrorCode(t, protocol.CodeTokenExpired, err)
	student.WaitForCall(student.SetMuted(student.microphone.ID(), true))
}

func TestPageReloadReplacesTheSessionInOneEvent(t *testing.T) {
	c := startCluster(t)
	tutor, oldPage := c.joinParticipant("tutor"), c.joinParticipant("student")
	tutor.waitForMediaFrom(c.joinParticipant("student"))

	oldPage.WaitForEnd(protocol.CodeSessionReplaced)
	assert.Equal(t, []protocol.EventType{protocol.EventJoined, protocol.EventReplaced}, tutor.listEventTypes("student"))
}
