package replica_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

const ownPort = 5000

func buildRelay(port int) replica.Relay {
	return replica.Relay{URL: fmt.Sprint("ws://relay-", port), MediaAddresses: []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))}}
}

// newRelayFixture has relays with the ports 1 to relayCount. The first one is the standby.
func newRelayFixture(t *testing.T, relayCount int) *fixture {
	f := newFixture(t)
	f.keepsLinks, f.sendsMedia = true, true
	for index := range relayCount {
		f.relays = append(f.relays, buildRelay(index+1))
	}
	f.stepOwner(replica.Status{StandbyURL: buildRelay(1).URL})
	return f
}

// readEndpoint returns the ufrag, and the ports of the candidates, of the answer to the connection's first offer.
func (f *fixture) readEndpoint(c *connection) (ufrag string, ports []int) {
	index := slices.IndexFunc(c.messages, func(message protocol.ServerMessage) bool { return message.Negotiation != nil })
	description, err := sdp.Parse(c.messages[index].Negotiation.Reply.SDP)
	require.NoError(f.t, err)
	for _, candidate := range description.Endpoint.Candidates {
		ports = append(ports, int(candidate.Port()))
	}
	return description.Endpoint.Ufrag, ports
}

func (f *fixture) requirePorts(c *connection, expected ...int) {
	f.t.Helper()
	ufrag, ports := f.readEndpoint(c)
	require.Equal(f.t, expected, ports)
	require.Equal(f.t, len(ports) > 1, len(ufrag) > 16, "only a transport with relays has a signed ufrag")
}

func TestTunneledClientKeepsOnlyATransportWhosePacketsArrive(t *testing.T) {
	f := newRelayFixture(t, 3)
	alice := f.joinRoom("alice")
	f.requirePorts(alice, ownPort)
	alice.silent = true
	f.repeatInputs(time.Second, replica.MediaReceived{TransportID: uint64(alice.id)})
	f.tunnel = buildRelay(2)
	alice = f.resumeSession("alice", 2, protocol.Resume{Sequence: 1, TransportID: 7})
	require.EqualValues(t, 1, alice.welcome.TransportID, "the Hello names the transport of the standby link")
	require.Equal(t, f.tunnel.URL, alice.welcome.RelayURL)

	alice.isMediaBlocked = true
	f.advanceTime(700 * time.Millisecond)
	alice = f.resumeSession("alice", 3, protocol.Resume{Sequence: 1, TransportID: 1})
	require.EqualValues(t, 3, alice.welcome.TransportID)
	f.requirePorts(alice, 2, ownPort)
	require.EqualValues(t, 3, f.resumeSession("alice", 4, protocol.Resume{Sequence: 1, TransportID: 3}).welcome.TransportID)

	f.stepOwner(replica.MediaReceived{TransportID: uint64(alice.id), RelayURL: f.tunnel.URL})
	f.tunnel = replica.Relay{}
	f.requirePorts(f.resumeSession("alice", 5, protocol.Resume{Sequence: 1, TransportID: 3}), ownPort, 2)
}

// The client returns from an outage, and loses its path to this node before a Hello has arrived.
func TestTunneledSenderGetsANewTransportIfItsPacketsHaveStoppedAgain(t *testing.T) {
	f := newRelayFixture(t, 3)
	alice := f.joinRoom("alice")
	alice.silent, alice.isMediaBlocked = true, true
	f.advanceTime(5 * time.Second)
	f.stepOwner(replica.MediaReceived{TransportID: uint64(alice.id)})
	f.advanceTime(1200 * time.Millisecond)
	f.tunnel = buildRelay(2)
	f.requirePorts(f.resumeSession("alice", 2, protocol.Resume{Sequence: 1, TransportID: 7}), 2, ownPort)
}

func TestTunneledClientWhosePacketsMayStillArriveGetsBothPaths(t *testing.T) {
	f := newRelayFixture(t, 3)
	f.joinRoom("alice")
	f.advanceTime(time.Second)
	f.tunnel = buildRelay(2)
	alice := f.resumeSession("alice", 2, protocol.Resume{Sequence: 1, TransportID: 1})
	f.requirePorts(alice, ownPort, 2)

	f.stepOwner(replica.MediaReceived{TransportID: uint64(alice.id)})
	f.tunnel = replica.Relay{}
	require.EqualValues(t, 2, f.resumeSession("alice", 3, protocol.Resume{Sequence: 1, TransportID: 2}).welcome.TransportID, "its media is not relayed")
}

func TestClientWithoutMediaIsOfferedEveryRelayInTurn(t *testing.T) {
	for _, keepsLinks := range []bool{false, true} {
		f := newRelayFixture(t, 22)
		f.keepsLinks, f.sendsMedia = keepsLinks, false
		alice, offered := f.joinRoom("alice"), map[int]bool{}
		for index, timeout := range []time.Duration{4 * time.Second, 8 * time.Second, 8 * time.Second} {
			f.advanceTime(timeout - tick)
			require.Empty(t, alice.errorCode)
			f.advanceTime(tick)
			require.Equal(t, protocol.CodeTransportFailed, alice.errorCode)
			alice = f.resumeSession("alice", uint64(index+2), protocol.Resume{Sequence: 1})
			_, ports := f.readEndpoint(alice)
			require.Len(t, ports, 9)
			require.Equal(t, []int{ownPort, 1}, ports[:2], "the standby is the first relay")
			for _, port := range ports[1:] {
				offered[port] = true
			}
		}
		require.Len(t, offered, 22)
		require.Nil(t, f.handover)

		f.stepOwner(replica.MediaReceived{TransportID: uint64(alice.id)})
		f.requirePorts(f.resumeSession("alice", 9, protocol.Resume{Sequence: 1}), ownPort)
	}
}

func TestClientThatReceivesNoMediaGetsRelays(t *testing.T) {
	f := newRelayFixture(t, 1)
	alice := f.joinRoom("alice")
	for range 9 {
		alice.ping.MediaSilent = !alice.ping.MediaSilent
		f.advanceTime(time.Second)
	}
	require.Empty(t, alice.errorCode)
	f.advanceTime(500 * time.Millisecond)
	require.Equal(t, protocol.CodeTransportFailed, alice.errorCode)
	f.requirePorts(f.resumeSession("alice", 2, protocol.Resume{Sequence: 1}), ownPort, 1)
}

func TestTransportStaysIfNoNodeCanRelay(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.advanceTime(time.Minute)
	require.Empty(t, alice.errorCode)
}

// startRelayStandby replaces the owner with a standby, at which alice has a link.
func (f *fixture) startRelayStandby() *connection {
	f.joinRoom("alice")
	committed := f.committed
	f.startReplica(replica.Config{})
	f.stepOwner(replica.Follow{Position: committed.Position, Instance: committed.State.Instance, Snapshot: committed.State.EncodeSnapshot()})
	return f.sendHello("alice", protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Generation: 2, Passive: true})
}

func TestPromotedStandbyOffersRelaysAtOnceIfItsLinkNeverConnected(t *testing.T) {
	for _, isMediaBlocked := range []bool{false, true} {
		f := newRelayFixture(t, 2)
		alice := f.startRelayStandby()
		alice.isMediaBlocked = isMediaBlocked
		f.advanceTime(5 * time.Second)
		require.Empty(t, alice.errorCode)
		log := f.claimRoom()
		f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log})
		require.Equal(t, isMediaBlocked, alice.errorCode == protocol.CodeTransportFailed)
	}
}

func TestStandbyRefersOnlyAClientThatNeedsAnOwner(t *testing.T) {
	f := newRelayFixture(t, 1)
	alice, referral := f.startRelayStandby(), replica.ReferToRelay{Sessions: []room.SecretHash{room.HashSecret("alice")}}
	f.stepOwner(alice.buildPing(), referral)
	require.Empty(t, alice.errorCode)

	alice.ping.NeedsOwner = true
	f.stepOwner(alice.buildPing(), referral)
	require.Equal(t, protocol.CodeRetry, alice.errorCode)
	require.Len(t, f.table.Transports, 1)
}

func TestSizeNamesTheMainRelayOnlyIfMostOfTheRoomIsRelayed(t *testing.T) {
	f := newRelayFixture(t, 2)
	var packets []replica.Input
	for index, relayURL := range []string{"a", "b", "", ""} {
		packets = append(packets, replica.MediaReceived{TransportID: uint64(f.joinRoom(fmt.Sprint("user-", index)).id), RelayURL: relayURL})
	}
	f.advanceTime(tick)
	f.stepOwner(packets...)
	require.Empty(t, f.report.Size.RelayURL)
	f.stepOwner(replica.MediaReceived{TransportID: uint64(f.lastConnectionID), RelayURL: "b"})
	require.Equal(t, "b", f.report.Size.RelayURL)
}

func TestRelayThatHasRestartedAtAnotherMediaAddressGetsANewTransport(t *testing.T) {
	f := newRelayFixture(t, 3)
	f.tunnel = buildRelay(2)
	alice := f.joinRoom("alice")
	f.stepOwner(replica.MediaReceived{TransportID: uint64(alice.id), RelayURL: f.tunnel.URL})
	f.tunnel.MediaAddresses = buildRelay(9).MediaAddresses
	alice = f.resumeSession("alice", 2, protocol.Resume{Sequence: 1, TransportID: 1})
	require.EqualValues(t, 2, alice.welcome.TransportID)
	f.requirePorts(alice, 9, ownPort)
}

func TestSilentTransportStaysUntilTheNodeGrantsARelay(t *testing.T) {
	f, isGranted := newFixture(t), false
	f.startOwner(replica.Config{TryGrantRelay: func() bool { return isGranted }})
	f.relays = []replica.Relay{buildRelay(1)}
	alice := f.joinRoom("alice")
	f.advanceTime(time.Minute)
	require.Empty(t, alice.errorCode)

	isGranted = true
	f.advanceTime(tick)
	require.Equal(t, protocol.CodeTransportFailed, alice.errorCode)
}
