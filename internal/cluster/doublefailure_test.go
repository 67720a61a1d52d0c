package cluster_test

import (
	"testing"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// resumeInStoreStall holds a resume whose owner is peerA and whose standby is peerB, until a stall has ended.
func resumeInStoreStall(t *testing.T, outcome cluster.ProbeOutcome, renewing, suspected []store.Node) *fixture {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.renewalsFail, f.renewingPeers, f.probeOutcome = true, nil, outcome
	for _, node := range suspected {
		f.stepAgent(cluster.NodeSuspected{Incarnation: node.Incarnation})
	}
	f.advanceTime(700 * time.Millisecond)
	hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Suspects: []string{peerA.Incarnation}, StandbyURL: peerB.URL}
	f.sendHello(hello, auth.Claims{Room: roomName})
	f.advanceTime(200 * time.Millisecond)
	f.renewalsFail, f.renewingPeers = false, renewing
	return f
}

func TestFailedStandbyGetsNoClaimDelay(t *testing.T) {
	f := resumeInStoreStall(t, cluster.ProbeSilent, nil, []store.Node{peerA, peerB})
	f.advanceTime(100 * time.Millisecond)
	f.requireClaim(store.ClaimSuspected)

	f = resumeInStoreStall(t, cluster.ProbeSilent, nil, nil)
	f.advanceTime(600 * time.Millisecond)
	f.requireClaim(store.ClaimLapse)
}

func TestClaimDelayHoldsIfEitherNodeRuns(t *testing.T) {
	for _, f := range []*fixture{
		resumeInStoreStall(t, cluster.ProbeSilent, []store.Node{peerB}, []store.Node{peerA}),
		resumeInStoreStall(t, cluster.ProbeSilent, []store.Node{peerA}, []store.Node{peerB}),
		resumeInStoreStall(t, cluster.ProbeAlive, []store.Node{peerA}, []store.Node{peerA, peerB}),
	} {
		f.advanceTime(time.Second)
		f.requireNoClaim()
	}
}
