package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestCrashedOwnerIsReplacedImmediatelyAndIsNotCalled(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeCrashed
	f.sendResume(peerA.Incarnation)
	f.requireClaim(store.ClaimCrash)
	require.Empty(t, filterEffects[cluster.SendExchange](f))
	require.Len(t, filterRoomInputs[replica.Attach](f), 1)
}

func TestLapsedLeaseIsClaimedUnderAStoreCondition(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.renewingPeers, f.probeOutcome = nil, cluster.ProbeSilent
	f.sendResume(peerA.Incarnation)
	f.advanceTime(400*time.Millisecond - tick)
	f.requireNoClaim()

	f.advanceTime(250 * time.Millisecond) // includes one renewal interval and one read interval
	f.requireClaim(store.ClaimLapse)
	require.Equal(t, peerA.Incarnation, filterEffects[cluster.Claim](f)[0].Claim.Lapse.Incarnation)
}

func TestGapInOwnRenewalsAgesNoLease(t *testing.T) {
	for name, interruptRenewals := range map[string]func(*fixture){
		"store stall": func(f *fixture) {
			f.renewalsFail = true
			f.advanceTime(10 * time.Second)
			f.renewalsFail = false
		},
		"own pause": func(f *fixture) { f.now = f.now.Add(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA)
			f.setOwner(peerA, store.ClaimCreate)
			f.renewingPeers = nil
			f.advanceTime(200 * time.Millisecond) // The last renewal in the store is now this node's.
			interruptRenewals(f)
			f.sendResume(peerA.Incarnation)
			f.advanceTime(1700*time.Millisecond - tick) // The 200 ms count toward the 2 s, and the gap as one renewal interval.
			f.requireNoClaim()

			f.advanceTime(500 * time.Millisecond)
			f.requireClaim(store.ClaimIsolated)
		})
	}
}

func TestUnreachableOwnerIsReplacedAfterATimeout(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeSilent
	f.sendResume(peerA.Incarnation)
	f.advanceTime(1500*time.Millisecond - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
	f.requireClaim(store.ClaimUnreachable)
}

func TestUnreachableClaimsAreRateLimited(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimUnreachable)
	f.probeOutcome = cluster.ProbeSilent
	f.advanceTime(16 * time.Second)
	f.sendResume(peerA.Incarnation)
	f.advanceTime(4*time.Second - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
	f.requireClaim(store.ClaimUnreachable)
}

func TestRateLimitedClaimPrecedesTheExpiryOfAWaitingSession(t *testing.T) {
	// Each Hello is refused after 5 s, and the next dial takes as long as the SDKs allow.
	const sessionExpiry, helloInterval = 33 * time.Second, 5*time.Second + 3500*time.Millisecond
	for firstHelloAt := time.Duration(0); firstHelloAt < helloInterval; firstHelloAt += time.Second {
		f := newFixture(t, peerA)
		f.setOwner(peerA, store.ClaimUnreachable)
		f.probeOutcome = cluster.ProbeSilent
		f.advanceTime(firstHelloAt)
		for elapsed := firstHelloAt; elapsed < sessionExpiry; elapsed += helloInterval {
			f.sendResume(peerA.Incarnation)
			f.advanceTime(min(helloInterval, sessionExpiry-elapsed))
		}
		f.requireClaim(store.ClaimUnreachable)
	}
}

func TestUnreachableClaimFromBeforeTheNodeStartedDelaysNoClaim(t *testing.T) {
	earlier := newFixture(t, peerA)
	earlier.setOwner(peerA, store.ClaimUnreachable)
	f := startAgent(t, earlier.store, peerA)
	f.probeOutcome = cluster.ProbeSilent
	f.sendResume(peerA.Incarnation)
	f.advanceTime(1500 * time.Millisecond)
	f.requireClaim(store.ClaimUnreachable)
}

func TestSweepClaimsTheRoomOfALapsedNode(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.renewingPeers = nil
	f.advanceTime(5*time.Second - tick)
	f.requireNoClaim()
	f.advanceTime(2500 * time.Millisecond) // One sweep reads the leases, and the next one claims.
	f.requireClaim(store.ClaimOrphan)
}

func TestSweepClaimsAnOwnRoomThatIsNotRunning(t *testing.T) {
	f := newFixture(t, peerA)
	previous := f.setOwner(localNode, store.ClaimCreate) // as after a claim whose result was lost
	f.advanceTime(time.Second)
	require.Greater(t, f.requireClaim(store.ClaimOrphan).Room.Epoch, previous.Epoch)
}

func TestRefusedProbesProveNoCrashOnceTheNodeHasRenewedItsLease(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeCrashed
	f.sendResume(peerA.Incarnation)
	f.requireClaim(store.ClaimCrash)
	f.setOwner(peerA, store.ClaimHandover)
	f.advanceTime(1500 * time.Millisecond)

	f.effects = nil
	f.sendResume(peerA.Incarnation)
	f.advanceTime(1500*time.Millisecond - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
	f.requireClaim(store.ClaimUnreachable)
}

func TestDeadOwnerIsReplacedAfterAnUnreachableMoveAndAStoreStall(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimUnreachable)
	f.probeOutcome, f.renewingPeers, f.renewalsFail = cluster.ProbeSilent, nil, true
	f.advanceTime(400 * time.Millisecond)
	f.renewalsFail = false
	f.sendResume(peerA.Incarnation)
	f.advanceTime(1500 * time.Millisecond)
	f.requireClaim(store.ClaimLapse)
}

func TestThirdUnreachableMoveInARowLastsUntilAbsentSessionsHaveExpired(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	for _, owner := range []store.Node{peerA, peerB, peerA} {
		f.setOwner(owner, store.ClaimUnreachable)
	}
	f.probeOutcome = cluster.ProbeSilent
	f.advanceTime(34 * time.Second)
	f.sendResume(peerA.Incarnation)
	f.advanceTime(4*time.Second - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
	f.requireClaim(store.ClaimUnreachable)
}

// The node cannot relay the client, because it cannot call the owner.
func TestOverloadedNodeThatCannotCallTheOwnerClaimsAsALastResort(t *testing.T) {
	for _, isOverloadCommon := range []bool{false, true} {
		f := newFixture(t, peerA, peerB)
		f.setOwner(peerA, store.ClaimCreate)
		f.probeOutcome = cluster.ProbeSilent
		f.putNode(store.NodeRecord{Node: peerB, Overloaded: isOverloadCommon})
		f.stepAgent(cluster.MediaOverload{Overloaded: true})
		f.advanceTime(2 * time.Second)
		f.sendResume(peerA.Incarnation)
		f.advanceTime(4*time.Second - tick)
		f.requireNoClaim()
		if f.advanceTime(tick); isOverloadCommon {
			f.requireNoClaim()
		} else {
			f.requireClaim(store.ClaimUnreachable)
		}
	}
}
