package cluster_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var unheardReply = &reachability.Reply{Unheard: []room.SecretHash{room.HashSecret(secret)}}

func TestHelloIsTunneledOnceItsOwnerNamesIt(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"healthy":  func(*fixture) {},
		"draining": func(f *fixture) { f.stepAgent(cluster.Drain{}) },
		"without the store": func(f *fixture) {
			f.renewalsFail, f.readsFail = true, true
			f.advanceTime(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA)
			f.setOwner(peerA, store.ClaimCreate)
			prepare(f)
			f.probeReply = &reachability.Reply{}
			id := f.sendResume(peerA.Incarnation)
			f.advanceTime(2 * time.Second)
			require.Empty(t, filterEffects[cluster.OpenTunnel](f))

			f.probeReply = unheardReply
			f.advanceTime(time.Minute)
			tunnels := filterEffects[cluster.OpenTunnel](f)
			require.Len(t, tunnels, 1)
			require.Equal(t, peerA, tunnels[0].Target)
			require.Equal(t, id, tunnels[0].Attach.Connection)
			require.Nil(t, f.getLastMessage(id).Error)
			f.requireNoClaim()
		})
	}
}

func TestNodeWithAnOutdatedDirectoryTunnelsToTheClientsSuspect(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.setOwner(peerA, store.ClaimCreate)
	f.renewalsFail, f.readsFail, f.probeReply = true, true, unheardReply
	f.advanceTime(time.Second)
	hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Epoch: id.Epoch + 100, Suspects: []string{peerA.Incarnation, peerB.Incarnation, "unregistered"}}
	f.sendHello(hello, auth.Claims{Room: roomName})
	tunnels := filterEffects[cluster.OpenTunnel](f)
	require.Len(t, tunnels, 1)
	require.Equal(t, peerB, tunnels[0].Target)
}

func TestTunneledHelloPassesNoSecondTunnel(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeReply = unheardReply
	hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Secret: secret, Suspects: []string{peerA.Incarnation}}
	f.stepAgent(cluster.Route{Room: roomName, Attach: replica.Attach{Connection: 1, Hello: hello, Tunnel: replica.Relay{URL: peerB.URL}}})
	f.advanceTime(6 * time.Second)
	require.Empty(t, filterEffects[cluster.OpenTunnel](f))
	f.requireError(1, protocol.CodeRetry)
}

func TestStandbyRefersTheLinksThatTheOwnerDoesNotHear(t *testing.T) {
	f := newFixture(t, peerA)
	f.probeReply = unheardReply
	f.sendReport(f.becomeStandby(roomName, peerA), replica.Report{Waiting: []room.SecretHash{room.HashSecret("heard"), room.HashSecret(secret)}})
	require.Equal(t, []replica.ReferToRelay{{Sessions: unheardReply.Unheard}}, filterRoomInputs[replica.ReferToRelay](f))
}

func TestAttachListsTheNodesThatCanRelay(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerB, Draining: true, MediaAddresses: "192.0.2.1:7900 [2001:db8::1]:7900"})
	f.sendJoin(roomName, localNode.Name)
	addresses := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7900"), netip.MustParseAddrPort("[2001:db8::1]:7900")}
	require.Equal(t, []replica.Relay{{URL: peerB.URL, MediaAddresses: addresses}}, filterRoomInputs[replica.Attach](f)[0].Relays)
}

func TestMostlyRelayedRoomGetsOnePlannedMove(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id, relayed := f.createRooms(1)[0], replica.Size{RelayURL: peerB.URL}
	f.setRoomSize(id, relayed)
	f.advanceTime(2 * time.Second)
	f.setRoomSize(id, replica.Size{})
	f.setRoomSize(id, relayed)
	f.advanceTime(10*time.Second - tick)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](f))

	f.advanceTime(29 * time.Second)
	require.Equal(t, []replica.PrepareHandover{{Target: peerB, Optional: true}}, filterRoomInputs[replica.PrepareHandover](f))
	require.Len(t, filterRoomInputs[replica.CancelHandover](f), 1, "a client did not link to the target")
	f.advanceTime(2 * time.Second)
	f.stepAgent(buildPrepared(id, peerB))
	f.requireHandoverRequest(id, peerB, store.ClaimUnreachable)
}

func TestRecentlyOverloadedOwnerKeepsAMostlyRelayedRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	for _, isOverloaded := range []bool{true, false} {
		f.stepAgent(cluster.MediaOverload{Overloaded: isOverloaded})
		f.advanceTime(2 * time.Second)
	}
	f.setRoomSize(id, replica.Size{RelayURL: peerB.URL})
	f.advanceTime(27 * time.Second)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](f))
	f.advanceTime(4 * time.Second)
	require.Len(t, filterRoomInputs[replica.PrepareHandover](f), 1)
}

// newOverloadedOwnerFixture is the standby of peerA, which sends heartbeats. The overload of the nodes in overloaded has just ended.
func newOverloadedOwnerFixture(t *testing.T, overloaded ...store.Node) (*fixture, cluster.RoomID) {
	f := newFixture(t, peerA, peerB)
	id := f.becomeStandby(roomName, peerA)
	f.stepAgent(cluster.NodeHeard{Incarnation: peerA.Incarnation, IsHeard: true})
	for _, isOverloaded := range []bool{true, false} {
		for _, node := range overloaded {
			f.putNode(store.NodeRecord{Node: node, ReadsReports: true, Overloaded: isOverloaded})
		}
		f.advanceTime(time.Second)
	}
	return f, id
}

func TestLateProbesAmongRecentlyOverloadedNodesMoveNoRoom(t *testing.T) {
	f, id := newOverloadedOwnerFixture(t, peerA, peerB)
	f.dropsProbes = true
	f.sendReport(id, silenceReport)
	f.advanceTime(4 * time.Second)
	f.requireNoClaim()
	require.NotEmpty(t, filterEffects[cluster.PutReports](f), "the sessions do not expire")
}

func TestRecentlyOverloadedOwnerThatNoClientReachesLosesItsRoom(t *testing.T) {
	t.Run("it says so", func(t *testing.T) {
		f, id := newOverloadedOwnerFixture(t, peerA, peerB)
		f.probeReply = &reachability.Reply{NodeSilence: time.Second}
		f.sendReport(id, silenceReport)
		f.advanceTime(400 * time.Millisecond)
		f.requireClaim(store.ClaimUnreachable)
	})
	t.Run("it alone is overloaded, and late with its probes", func(t *testing.T) {
		f, id := newOverloadedOwnerFixture(t, peerA)
		f.dropsProbes = true
		f.sendReport(id, silenceReport)
		f.advanceTime(time.Second)
		f.requireClaim(store.ClaimUnreachable)
	})
	t.Run("only its heartbeats say so", func(t *testing.T) {
		f, id := newOverloadedOwnerFixture(t, peerA, peerB)
		f.dropsProbes = true
		f.sendReport(id, silenceReport)
		for range 600 * time.Millisecond / tick {
			f.stepAgent(cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.LateTimeout, IsMediaSilent: true})
			f.advanceTime(tick)
		}
		f.requireClaim(store.ClaimUnreachable)
	})
}

func TestNodeWithoutTheStoreRelaysToAnOwnerThatStartedLater(t *testing.T) {
	f := newFixture(t, peerA)
	f.renewalsFail, f.readsFail, f.isWatchStalled, f.probeReply = true, true, true, unheardReply
	f.renewingPeers = append(f.renewingPeers, peerB)
	f.setOwner(peerB, store.ClaimCreate)
	answeredCount := 0
	// peerA has the store, and tells only the records that it is asked for.
	answerExchanges := func() {
		for range 3 * time.Second / tick {
			f.advanceTime(tick)
			for _, send := range filterEffects[cluster.SendExchange](f)[answeredCount:] {
				reply := cluster.ExchangeReply{HasStore: true}
				if len(send.Exchange.Ownerships) > 0 {
					reply.Ownerships = []store.Ownership{f.readOwnership()}
				}
				answeredCount++
				f.stepAgent(cluster.ExchangeResult{Request: send, Outcome: cluster.ProbeAlive, Reply: reply})
			}
		}
	}
	answerExchanges()
	f.sendResume(peerB.Incarnation)
	answerExchanges()
	tunnels, monitored := filterEffects[cluster.OpenTunnel](f), filterEffects[cluster.MonitorNodes](f)
	require.Len(t, tunnels, 1)
	require.Equal(t, peerB, tunnels[0].Target)
	require.Equal(t, peerB.Incarnation, monitored[len(monitored)-1].NewOwners[0].Incarnation)
}
