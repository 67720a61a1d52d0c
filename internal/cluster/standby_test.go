package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// deliverFeed sends follow for the room id from owner, as its standby with number.
func (f *fixture) deliverFeed(owner store.Node, id cluster.RoomID, number uint64, follow replica.Follow) cluster.FeedReply {
	follow.Position.Epoch = id.Epoch
	f.stepAgent(cluster.Feed{Incarnation: localNode.Incarnation, Owner: owner, Rooms: []cluster.FeedRoom{{Room: id.Name, Number: number, Follow: follow}}})
	replies := filterEffects[cluster.SendFeedReply](f)
	return replies[len(replies)-1].Reply
}

// becomeStandby creates the room name on owner, and feeds it to localNode at index 1.
func (f *fixture) becomeStandby(name string, owner store.Node) cluster.RoomID {
	id := cluster.RoomID{Name: name, Epoch: f.claimRoom(cluster.RoomID{Name: name}, owner).Epoch}
	f.deliverFeed(owner, id, 1, replica.Follow{Position: replica.Position{Index: 1}, Snapshot: []byte("state")})
	f.sendReport(id, replica.Report{})
	return id
}

func TestCrashActivatesEveryStandbyOfThatOwnerBeforeItsClaim(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.becomeStandby(roomName, peerA)
	f.becomeStandby("biology", peerA)
	f.becomeStandby("other owner", peerB)
	f.claimRoom(cluster.RoomID{Name: "no standby"}, peerA)

	f.probeOutcome, f.effects = cluster.ProbeCrashed, nil
	f.sendReport(id, replica.Report{Waiting: []room.SecretHash{room.HashSecret(secret)}})
	var inputs []string
	for _, send := range filterEffects[cluster.SendToRoom](f) {
		switch send.Input.(type) {
		case replica.Activate:
			inputs = append(inputs, "activate "+send.Room)
		case replica.Promote:
			inputs = append(inputs, "promote "+send.Room)
		case replica.Stop:
			inputs = append(inputs, "stop "+send.Room)
		}
	}
	require.Equal(t, []string{"activate algebra", "activate biology", "promote algebra", "promote biology"}, inputs)
}

func TestStandbyActivatesWhenMostClientsReportSilence(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.becomeStandby(roomName, peerA)
	f.advanceTime(2 * time.Second)
	report := replica.Report{Waiting: []room.SecretHash{room.HashSecret(secret)}}
	f.sendReport(id, report)
	f.requireNoClaim()

	report.IsOwnerSilent, report.SilentCount = true, 2
	f.sendReport(id, report)
	f.advanceTime(300 * time.Millisecond)
	require.Equal(t, []replica.Activate{{Activation: protocol.Activation{Epoch: id.Epoch, Number: 1}}}, filterRoomInputs[replica.Activate](f))
	f.requireClaim(store.ClaimUnreachable)
}

func TestStandbyAcceptsOnlyTheNextBatches(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.becomeStandby(roomName, peerA)
	for _, step := range []struct{ index, expected uint64 }{{3, 1}, {2, 2}, {2, 2}, {3, 3}} {
		reply := f.deliverFeed(peerA, id, 1, replica.Follow{Position: replica.Position{Index: step.index}, Batches: [][]byte{{1}}})
		require.Equal(t, step.expected, reply.Rooms[0].ReceivedIndex)
	}
	require.Len(t, filterRoomInputs[replica.Follow](f), 3)
}

func TestStandbyEndsWithoutItsOwnersFeed(t *testing.T) {
	for name, end := range map[string]func(*fixture, cluster.RoomID){
		"release": func(f *fixture, id cluster.RoomID) {
			f.deliverFeed(peerA, id, 0, replica.Follow{})
			f.advanceTime(2 * time.Second)
		},
		"silence":     func(f *fixture, _ cluster.RoomID) { f.advanceTime(11 * time.Second) },
		"later epoch": func(f *fixture, id cluster.RoomID) { f.claimRoom(id, peerB); f.advanceTime(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB)
			end(f, f.becomeStandby(roomName, peerA))
			require.Len(t, filterRoomInputs[replica.Stop](f), 1)
			passive := protocol.Hello{Passive: true, Resume: &protocol.Resume{Room: roomName, Sequence: 1}}
			f.requireError(f.sendHello(passive, auth.Claims{Room: roomName}), protocol.CodeRetry)
		})
	}
}

func TestPreviousOwnerStaysAsTheStandby(t *testing.T) {
	f := newFixture(t, peerA)
	previous := f.createRooms(1)[0]
	id := cluster.RoomID{Name: previous.Name, Epoch: f.claimRoom(previous, peerA).Epoch}
	f.deliverFeed(peerA, id, 1, replica.Follow{Position: replica.Position{Index: 1}, Snapshot: []byte("state")})
	require.Len(t, filterEffects[cluster.LimitForwarding](f), 1, "the limit holds until the new state is installed")
	f.sendReport(id, replica.Report{})
	f.advanceTime(5 * time.Second)
	require.Zero(t, filterEffects[cluster.LimitForwarding](f)[1].Deadline)
	require.Empty(t, filterRoomInputs[replica.Stop](f))
	require.Len(t, filterEffects[cluster.StartReplica](f), 1)
}

func TestStandbyWhoseClaimResultWasLostClaimsAgainAndKeepsItsLinks(t *testing.T) {
	f := newFixture(t, peerA)
	f.claimRoom(f.becomeStandby(roomName, peerA), localNode)
	f.requireClaim(store.ClaimOrphan)
	require.Len(t, filterEffects[cluster.StartReplica](f), 1)
}

func TestHandoverTargetWaitsBrieflyForItsLinks(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.becomeStandby(roomName, peerA)
	f.sendReport(id, replica.Report{IsNegotiating: true})
	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{id}, Reason: store.ClaimHandover})
	f.advanceTime(time.Second - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
	f.requireClaim(store.ClaimHandover)
}

func TestOwnerHoldsNewStreamsOnlyForAPlannedClaim(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.stepAgent(buildPrepared(id, peerA))
	require.Empty(t, filterEffects[cluster.SendHandover](f), "no move is planned")
	f.stepAgent(f.addRevision(cluster.MoveRoom{Room: id.Name, TargetName: peerA.Name}))
	require.Empty(t, filterRoomInputs[replica.HoldNewStreams](f))
	f.stepAgent(buildPrepared(id, peerA))
	require.Len(t, filterRoomInputs[replica.HoldNewStreams](f), 1)
}

func TestStandbyWithoutTheStoreDoesNotSplitARoomOnABriefSuspicion(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.becomeStandby(roomName, peerA)
	f.renewalsFail, f.probeOutcome = true, cluster.ProbeSilent
	f.advanceTime(time.Second)
	f.sendReport(id, replica.Report{HasSingleLinkClient: true, Waiting: []room.SecretHash{room.HashSecret(secret)}})
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation})
	f.advanceTime(1500*time.Millisecond - tick)
	require.Empty(t, filterRoomInputs[replica.Activate](f))
	f.advanceTime(tick)
	require.Len(t, filterRoomInputs[replica.Activate](f), 1)
}
