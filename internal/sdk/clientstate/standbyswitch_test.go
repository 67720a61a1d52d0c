package clientstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestStandbyConnectionFromBeforeANetworkChangeIsReplacedBeforeAMove(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.stepClient(clientstate.NetworkChanged{})
	f.advanceTime(silenceTimeout, buildOwnerHeartbeat(), buildReceived(generation, 0, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}}))
	f.receiveFromOwner(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Link: &protocol.Link{URL: standbyURL, Urgent: true}}})
	f.advanceTime(protocol.PingInterval, buildOwnerHeartbeat())
	require.Empty(t, f.getLastMessage(joinGeneration).Ping.ReadyURL)

	hello := f.completeDial(standbyURL)
	require.NotContains(t, f.effects, clientstate.Close{Generation: generation})
	welcome := protocol.Welcome{Node: buildNode(standbyURL), TransportID: hello.Resume.TransportID}
	f.stepClient(buildReceived(hello.Generation, 0, protocol.ServerMessage{Welcome: &welcome}))
	f.stepClient(clientstate.PathChanged{TransportID: generation, State: clientstate.PathConnected})
	require.Equal(t, standbyURL, f.getLastMessage(joinGeneration).Ping.ReadyURL)
}

func TestClientLinksToItsStandbyWhileTheOwnerIsDegraded(t *testing.T) {
	f := newFixture(t)
	degraded := buildReceived(joinGeneration, firstEpoch, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Degraded: true, SearchURL: standbyURL}})
	f.stepClient(degraded)
	held := f.completeDial(standbyURL)
	f.effects = nil
	f.advanceTime(3*protocol.PingInterval, degraded, buildReceived(held.Generation, 0, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}}))
	require.True(t, f.completeDial(standbyURL).Passive)
}

func TestStandbyThatHasMissedAHeartbeatIsNotReady(t *testing.T) {
	f := newFixture(t)
	f.connectStandby()
	f.receiveFromOwner(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Link: &protocol.Link{URL: standbyURL, Urgent: true}}})
	require.Equal(t, standbyURL, f.getLastMessage(joinGeneration).Ping.ReadyURL)
	f.advanceTime(protocol.PassiveInterval+silenceTimeout, buildOwnerHeartbeat())
	require.Empty(t, f.getLastMessage(joinGeneration).Ping.ReadyURL)
}
