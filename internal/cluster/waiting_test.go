package cluster_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var waitingRooms = []cluster.WaitingRoom{{Room: roomName, Sessions: []room.SecretHash{room.HashSecret(secret)}}}

// requireReportReachesOwner starts an owner, lets deliver pass it a report, and asserts that the session counts as waiting.
func requireReportReachesOwner(t testing.TB, deliver func(*fixture)) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	deliver(f)
	f.advanceTime(500 * time.Millisecond)
	require.Contains(t, filterRoomInputs[replica.Waiting](f), replica.Waiting{IsIndirect: true, Sessions: waitingRooms[0].Sessions})
}

func requireRecordReachesOwner(t *testing.T, record store.NodeRecord) {
	record.Node = peerA
	requireReportReachesOwner(t, func(f *fixture) { f.putNode(record) })
}

func TestOwnerOfThePreviousReleaseGetsItsReportInTheNodeRecord(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeSilent
	f.stepAgent(cluster.Drain{})
	f.sendResume(peerA.Incarnation)
	f.advanceTime(1500 * time.Millisecond)
	requireRecordReachesOwner(t, f.getPublishedRecord())

	f.advanceTime(3 * time.Second)
	require.Empty(t, f.getPublishedRecord().WaitingSessions, "the client has not come back")
}

func TestNodeWithoutTheStoreReportsThroughAPeer(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome, f.renewalsFail = cluster.ProbeSilent, true
	f.sendResume(peerA.Incarnation)
	f.advanceTime(1500 * time.Millisecond)
	require.Contains(t, filterEffects[cluster.SendWaitingReport](f), cluster.SendWaitingReport{Target: peerB, Report: cluster.WaitingReport{Waiting: waitingRooms}})
}

func TestSessionThatAProbeReportsStaysOutOfTheStore(t *testing.T) {
	f := newReportFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.effects = nil
	f.sendResume(peerA.Incarnation)
	f.advanceTime(10 * time.Second)
	require.Empty(t, filterEffects[cluster.PutNode](f))
	require.Empty(t, filterEffects[cluster.PutReports](f))
}

func TestNodeThatCannotReadTheOwnerRecordReportsThroughAPeer(t *testing.T) {
	f := newFixture(t, peerA)
	f.renewalsFail, f.readsFail = true, true
	f.sendResume()
	f.advanceTime(1500 * time.Millisecond)
	require.Contains(t, filterEffects[cluster.SendWaitingReport](f), cluster.SendWaitingReport{Target: peerA, Report: cluster.WaitingReport{Waiting: waitingRooms}})
}

func TestResumesOfUnknownSessionsDoNotDisplaceAnotherRoomFromAReport(t *testing.T) {
	for name, getRoomName := range map[string]func(index int) string{
		"rooms that do not exist": func(index int) string { return fmt.Sprint("absent-", index) },
		"one room that exists":    func(int) string { return "acoustics" },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA)
			f.setOwner(peerA, store.ClaimCreate)
			f.claimRoom(cluster.RoomID{Name: "acoustics"}, peerA)
			f.probeOutcome, f.renewalsFail, f.readsFail = cluster.ProbeSilent, true, true
			f.advanceTime(time.Second)
			var resumes []cluster.Input
			for index := range 2100 {
				hello := protocol.Hello{Resume: &protocol.Resume{}, Secret: fmt.Sprint(index), Suspects: []string{peerA.Incarnation}}
				resumes = append(resumes, cluster.Route{Room: getRoomName(index), Attach: replica.Attach{Connection: replica.ConnectionID(10 + index), Hello: hello}})
			}
			f.stepAgent(resumes...)
			f.sendResume(peerA.Incarnation)
			f.advanceTime(1500 * time.Millisecond)

			report, sessionCount := listIntermediaryCalls(f)[0].Report, 0
			for _, waiting := range report.Waiting {
				sessionCount += len(waiting.Sessions)
			}
			require.Equal(t, 2000, sessionCount)
			require.Equal(t, waitingRooms[0], report.Waiting[len(report.Waiting)-1])
		})
	}
}

func TestReportInTheRecordOfALapsedNodeIsIgnored(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	encoded, err := json.Marshal(waitingRooms)
	require.NoError(t, err)
	f.putNode(store.NodeRecord{Node: peerA, WaitingSessions: string(encoded)})
	f.renewingPeers = nil
	f.advanceTime(2 * time.Second)
	f.effects = nil
	f.advanceTime(time.Second)
	require.Empty(t, filterRoomInputs[replica.Waiting](f))
}

func TestMediaOnlySessionIsReportedToItsOwner(t *testing.T) {
	report := cluster.ListReplicaInputs(cluster.ReplicaID{Room: roomName}, replica.Effects{MediaOnlySessions: waitingRooms[0].Sessions})
	requireReportReachesOwner(t, func(f *fixture) { f.stepAgent(report...) })

	f := newReportFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.stepAgent(report...)
	f.advanceTime(1500 * time.Millisecond)
	requireStoredReportReachesOwner(f)
}
