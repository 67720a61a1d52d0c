package cluster_test

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func signTicket(id cluster.RoomID) string {
	return ticketKey.SignTicket(id.Name, id.Epoch, room.HashSecret(secret))
}

func (f *fixture) openStandby(ticket string) owner.ConnectionID {
	return f.openStandbyInRoom(roomName, ticket)
}

// openStandbyInRoom sends a standby Hello, and opens the standby media if the agent requests it.
func (f *fixture) openStandbyInRoom(name, ticket string) owner.ConnectionID {
	fingerprint := "sha-256 AB" + strings.Repeat(":AB", 31)
	negotiator := negotiation.New(negotiation.Config{Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(2, 2))})
	negotiator.SetIntent([]negotiation.Track{{ID: "microphone"}})
	hello := protocol.Hello{Standby: &protocol.StandbyRequest{Room: name, Ticket: ticket}, Offer: negotiator.Negotiate().Message.Offer}
	connection := f.sendHello(hello, auth.Claims{Room: name})
	if len(filterEffects[cluster.OpenStandbyMedia](f)) > 0 {
		endpoint := owner.MediaEndpoint{Fingerprint: fingerprint, Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:5000")}}
		f.stepAgent(cluster.StandbyMediaOpened{Room: name, Endpoint: endpoint})
	}
	return connection
}

func TestStandbyIsPassedToTheOwnerOfAClaimedRoom(t *testing.T) {
	f := newFixture(t, peerA)
	connection := f.openStandby(signTicket(f.setOwner(peerA, store.ClaimCreate)))
	require.Equal(t, protocol.OfferAnswered, f.getLastMessage(connection).StandbyAnswer.Outcome)
	f.requireNoClaim()

	f.probeOutcome = cluster.ProbeCrashed
	f.sendResume(peerA.Incarnation)
	start := f.requireClaim(store.ClaimCrash)
	require.Equal(t, filterEffects[cluster.UpdateStandbyMedia](f)[0].Table, owner.BuildStandbyTable(start.Standbys))
	require.Empty(t, filterEffects[cluster.CloseStandbyMedia](f))

	roomOwner := owner.New(owner.Config{Epoch: start.Room.Epoch, Standbys: start.Standbys}, &room.Restored{})
	promotion := protocol.ServerMessage{Epoch: start.Room.Epoch, Promotion: true}
	require.Equal(t, []owner.Send{{Connection: connection, Message: promotion}}, roomOwner.Step(f.now).Sends)
}

func TestCrashClaimsEveryStandbyRoomOfTheCrashedOwner(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	createRoom := func(name string, node store.Node) (ticket string) {
		result, err := f.store.Claim(t.Context(), store.Claim{Room: name, Owner: node, Reason: store.ClaimCreate})
		require.NoError(t, err)
		f.stepAgent()
		return signTicket(cluster.RoomID{Name: name, Epoch: result.Ownership.Epoch})
	}
	createRoom(roomName, peerA)
	createRoom("no standby", peerA)
	f.openStandbyInRoom("biology", createRoom("biology", peerA))
	f.openStandbyInRoom("chemistry", createRoom("chemistry", peerA))
	f.openStandbyInRoom("other owner", createRoom("other owner", peerB))
	f.requireNoClaim()

	f.probeOutcome = cluster.ProbeCrashed
	f.sendResume(peerA.Incarnation)
	var startedRooms []string
	for _, start := range filterEffects[cluster.StartRoom](f) {
		require.Equal(t, store.ClaimCrash, start.Reason)
		startedRooms = append(startedRooms, start.Room.Name)
	}
	require.ElementsMatch(t, []string{roomName, "biology", "chemistry"}, startedRooms)
}

func TestStandbyWithAnInvalidTicketIsRefused(t *testing.T) {
	f := newFixture(t, peerA)
	epoch, hash := f.setOwner(peerA, store.ClaimCreate).Epoch, room.HashSecret(secret)
	for _, ticket := range []string{
		"",
		owner.TicketKey("other key").SignTicket(roomName, epoch, hash),
		ticketKey.SignTicket("other room", epoch, hash),
		ticketKey.SignTicket(roomName, epoch-1, hash),
		ticketKey.SignTicket(roomName, epoch, room.HashSecret("other secret")),
	} {
		f.requireError(f.openStandby(ticket), protocol.CodeRetry)
	}
	require.Empty(t, filterEffects[cluster.OpenStandbyMedia](f))
}

func TestDrainingNodeClosesAndRefusesStandbys(t *testing.T) {
	f := newFixture(t, peerA)
	ticket := signTicket(f.setOwner(peerA, store.ClaimCreate))
	connection := f.openStandby(ticket)
	f.stepAgent(cluster.Drain{})
	f.requireError(connection, protocol.CodeRetry)
	require.Len(t, filterEffects[cluster.CloseStandbyMedia](f), 1)
	f.requireError(f.openStandby(ticket), protocol.CodeRetry)
}

func TestWithdrawalCancelsTheResumeAndKeepsTheStandby(t *testing.T) {
	f := newFixture(t, peerA)
	connection := f.openStandby(signTicket(f.setOwner(peerA, store.ClaimCreate)))
	f.probeOutcome = cluster.ProbeSilent
	hello := protocol.Hello{Resume: &protocol.Resume{Room: roomName}, Secret: secret, Suspects: []string{peerA.Incarnation}}
	f.stepAgent(cluster.Route{Room: roomName, Attach: owner.Attach{Connection: connection, Hello: hello}})
	f.stepAgent(cluster.Withdraw{Room: roomName, Connection: connection})
	f.advanceTime(10 * time.Second)
	f.requireNoClaim()
	require.False(t, f.getLastMessage(connection).IsLast())
	require.Empty(t, filterEffects[cluster.CloseStandbyMedia](f))
}
