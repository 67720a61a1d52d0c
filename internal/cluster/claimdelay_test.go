package cluster_test

import (
	"testing"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func (f *fixture) sendResumeWithStandby(standbyURL string) {
	hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Suspects: []string{peerA.Incarnation}, StandbyURL: standbyURL}
	f.sendHello(hello, auth.Claims{Room: roomName})
}

func TestNodeThatHeldAHelloBeforeTheCrashClaimsAfterTheStandby(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeAlive
	f.sendResumeWithStandby(peerB.URL)
	f.advanceTime(time.Second)
	f.probeOutcome = cluster.ProbeCrashed
	f.advanceTime(1500*time.Millisecond - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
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
	for name, test := range map[string]struct {
		sendHello          func(*fixture)
		expectedClaimDelay time.Duration
	}{
		"running standby":      {func(f *fixture) { f.sendResumeWithStandby(peerB.URL) }, 1500 * time.Millisecond},
		"failed standby":       {func(f *fixture) { f.sendResumeWithStandby(peerC.URL) }, 0},
		"no standby":           {func(f *fixture) { f.sendResumeWithStandby("") }, 300 * time.Millisecond},
		"standby was released": {func(f *fixture) { f.sendResumeWithStandby(localNode.URL) }, 300 * time.Millisecond},
		"join": {func(f *fixture) {
			f.sendHello(protocol.Hello{Join: &protocol.Join{}, Suspects: []string{peerA.Incarnation}}, auth.Claims{Room: roomName})
		}, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB, peerC)
			f.setOwner(peerA, store.ClaimCreate)
			f.probeOutcome = cluster.ProbeCrashed
			f.stepAgent(cluster.NodeSuspected{Incarnation: peerC.Incarnation, HasCrashed: true})
			if test.sendHello(f); test.expectedClaimDelay > 0 {
				f.advanceTime(test.expectedClaimDelay - tick)
				f.requireNoClaim()
				f.advanceTime(tick)
			}
			f.requireClaim(store.ClaimCrash)
		})
	}
}

// The sweep skips a room for which a Hello waits.
func TestClaimDelayEndsAlthoughAnOwnerWithoutTheStoreKeepsAnswering(t *testing.T) {
	for standbyURL, leaseAge := range map[string]time.Duration{peerB.URL: 5 * time.Second, "": 2 * time.Second} {
		f := newFixture(t, peerA, peerB)
		f.setOwner(peerA, store.ClaimCreate)
		f.renewingPeers = []store.Node{peerB}
		f.advanceTime(time.Second)
		f.sendResumeWithStandby(standbyURL)
		f.advanceTime(leaseAge - time.Second - tick)
		f.requireNoClaim()
		f.advanceTime(300 * time.Millisecond)
		f.requireClaim(store.ClaimIsolated)
	}
}
