package cluster_test

import (
	"testing"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestNodeThatHeldAHelloBeforeTheCrashClaimsAfterTheStandby(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeAlive
	f.sendResume(peerA.Incarnation)
	f.advanceTime(time.Second)
	f.probeOutcome = cluster.ProbeCrashed
	f.advanceTime(time.Second)
	f.requireNoClaim()
	f.advanceTime(300 * time.Millisecond)
	f.requireClaim(store.ClaimCrash)
}

func TestNodeThatHeldAHelloBeforeTheCrashSendsNoClaimToAStalledStore(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeAlive
	f.sendResume(peerA.Incarnation)
	f.advanceTime(2500 * time.Millisecond)
	f.probeOutcome, f.renewalsFail = cluster.ProbeCrashed, true
	f.advanceTime(2 * time.Second)
	f.requireNoClaim()
}

func TestNodeThatGetsAHelloAfterTheCrashClaimsAfterTheStandby(t *testing.T) {
	for _, hasStandbyFailed := range []bool{false, true} {
		f := newFixture(t, peerA, peerB, peerC)
		f.setOwner(peerA, store.ClaimCreate)
		f.probeOutcome = cluster.ProbeCrashed
		if hasStandbyFailed {
			f.stepAgent(cluster.NodeSuspected{Incarnation: peerB.Incarnation, HasCrashed: true})
		}
		hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Suspects: []string{peerA.Incarnation}, StandbyURL: peerB.URL}
		f.sendHello(hello, auth.Claims{Room: roomName})
		if !hasStandbyFailed {
			f.advanceTime(300*time.Millisecond - tick)
			f.requireNoClaim()
			f.advanceTime(tick)
		}
		f.requireClaim(store.ClaimCrash)
	}
}
