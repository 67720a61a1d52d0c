package admin_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// blockableConn discards what is written while isBlocked is set.
type blockableConn struct {
	net.Conn
	isBlocked *atomic.Bool
}

func (c blockableConn) Write(data []byte) (int, error) {
	if c.isBlocked.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (p *participant) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := p.Link.Dial(ctx, network, address)
	if err != nil || network != "tcp" {
		return conn, err
	}
	return blockableConn{Conn: conn, isBlocked: &p.isSignalingBlocked}, nil
}

func TestMediaKeepsASessionWithoutSignalingAndCanBeMuted(t *testing.T) {
	// Without media, the session would expire after 7 s: the silence timeout, the window and the reconnect allowance.
	const blockDuration = 9 * time.Second
	// A client without signaling cannot follow a move, and with one node no stall causes one.
	c := startClusterWithConfig(t, localcluster.Config{NodeCount: 1, NodeArguments: []string{"--resume-window=1s"}})
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	student.waitForAudioFrom(tutor)
	tutor.waitForAudioFrom(student)
	tutor.isSignalingBlocked.Store(true)
	time.Sleep(blockDuration)
	student.waitForAudioFrom(tutor)

	c.runCommand("room", "mute", roomName, "tutor")
	tutor.waitForAudioFrom(student) // lets the packets in transit arrive
	packetCount := student.countPacketsFrom(tutor)
	tutor.waitForAudioFrom(student)
	require.Equal(t, packetCount, student.countPacketsFrom(tutor))
	tutor.isSignalingBlocked.Store(false)
	tutor.WaitForState(client.StateConnected)
}
