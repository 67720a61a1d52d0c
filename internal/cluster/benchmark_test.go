package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// newPeakFixture returns one of 60 nodes, each with 100 rooms.
func newPeakFixture(b *testing.B) *fixture {
	var peers []store.Node
	for index := range 59 {
		peers = append(peers, buildNode(fmt.Sprint("peer-", index)))
	}
	f := newFixture(b, peers...)
	for index := range 100 {
		f.sendJoin(fmt.Sprint("local/", index), localNode.Name)
		for _, peer := range peers {
			_, err := f.store.Claim(b.Context(), store.Claim{Room: fmt.Sprint(peer.Name, "/", index), Owner: peer})
			require.NoError(b, err)
		}
	}
	f.advanceTime(20 * time.Second)
	return f
}

// BenchmarkAgentAtPeak includes the in-memory store's time.
func BenchmarkAgentAtPeak(b *testing.B) {
	runOperation := func(name string, operation func(f *fixture, iteration int)) {
		b.Run(name, func(b *testing.B) {
			f := newPeakFixture(b)
			b.ReportAllocs()
			for iteration := 0; b.Loop(); iteration++ {
				f.effects = f.effects[:0]
				operation(f, iteration)
			}
		})
	}
	runOperation("IdleSecond", func(f *fixture, _ int) { f.advanceTime(time.Second) })
	runOperation("PlaceRoom", func(f *fixture, _ int) { f.sendJoin(roomName, f.renewingPeers[0].Name) })
	runOperation("LoadUpdate", func(f *fixture, iteration int) {
		f.putNode(store.NodeRecord{Node: f.renewingPeers[0], Load: int64(iteration)})
	})
	runOperation("NodesChange", func(f *fixture, iteration int) {
		f.putNode(store.NodeRecord{Node: f.renewingPeers[iteration/2%len(f.renewingPeers)], Draining: iteration%2 == 0})
	})
}

// measureFullPasses measures the Steps that visit every held Hello. It replaces the fixture before those expire.
func measureFullPasses(b *testing.B, buildFixture func() *fixture) {
	var f *fixture
	for index := 0; b.Loop(); index++ {
		if index%40 == 0 {
			b.StopTimer()
			f = buildFixture()
			b.StartTimer()
		}
		f.now = f.now.Add(tick / 2)
		f.agent.Step(f.now)
	}
}

// BenchmarkStepWithHeldHellos measures a Step while the owner of the room does not answer, and the store is down.
func BenchmarkStepWithHeldHellos(b *testing.B) {
	for _, helloCount := range []int{2000, 16384} {
		b.Run(fmt.Sprint(helloCount), func(b *testing.B) {
			measureFullPasses(b, func() *fixture {
				f := newFixture(b, peerA, peerB)
				f.probeOutcome, f.renewalsFail = cluster.ProbeSilent, true
				var resumes []cluster.Input
				for index := range helloCount {
					name := fmt.Sprint("room-", index/8)
					if index%8 == 0 {
						f.claimRoom(cluster.RoomID{Name: name}, peerA)
					}
					hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Secret: fmt.Sprint(index), Suspects: []string{peerA.Incarnation}}
					resumes = append(resumes, cluster.Route{Room: name, Attach: replica.Attach{Connection: replica.ConnectionID(index), Hello: hello}})
				}
				f.advanceTime(time.Second)
				f.stepAgent(resumes...)
				f.advanceTime(time.Second)
				return f
			})
		})
	}
}

// BenchmarkStepWithLateLeases measures a Step that holds the Hellos of a full node, while 12 of 60 nodes lack the store.
func BenchmarkStepWithLateLeases(b *testing.B) {
	measureFullPasses(b, func() *fixture {
		f := newPeakFixture(b)
		late := f.renewingPeers[:12]
		f.renewingPeers = f.renewingPeers[12:]
		f.advanceTime(2 * time.Second)
		var resumes []cluster.Input
		for index := range 2000 {
			owner := late[index%len(late)]
			hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Secret: fmt.Sprint(index), Suspects: []string{owner.Incarnation}, StandbyURL: late[0].URL}
			attach := replica.Attach{Connection: replica.ConnectionID(1000 + index), Hello: hello}
			resumes = append(resumes, cluster.Route{Room: fmt.Sprint(owner.Name, "/", index%100), Attach: attach})
		}
		f.stepAgent(resumes...)
		f.advanceTime(time.Second)
		return f
	})
}
