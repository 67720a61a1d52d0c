package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestSuspicionActivatesTheStandbysOfThatNode(t *testing.T) {
	for hasCrashed, reason := range map[bool]store.ClaimReason{false: store.ClaimSuspected, true: store.ClaimCrash} {
		f := newFixture(t, peerA, peerB)
		f.becomeStandby(roomName, peerA)
		f.stepAgent(cluster.NodeSuspected{Incarnation: peerB.Incarnation}, cluster.NodeSuspected{Incarnation: "unknown"})
		f.requireNoClaim()
		f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: hasCrashed})
		f.requireClaim(reason)
	}
}

// listNewStandbyURLs creates roomCount rooms, and returns the URLs of their standbys.
func (f *fixture) listNewStandbyURLs(roomCount int) map[string]bool {
	f.effects = nil
	f.createRooms(make([]int, roomCount)...)
	urls := map[string]bool{}
	for _, status := range filterRoomInputs[replica.Status](f) {
		urls[status.FallbackURLs[0]] = true
	}
	return urls
}

func TestSuspectedNodeIsNoNewStandbyUntilItRecovers(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation})
	require.Equal(t, map[string]bool{peerB.URL: true}, f.listNewStandbyURLs(4))
	f.stepAgent(cluster.NodeRecovered{Incarnation: peerA.Incarnation})
	require.Contains(t, f.listNewStandbyURLs(4), peerA.URL)
}

func TestStandbysAreDrawnFromTheMonitoredPartners(t *testing.T) {
	var peers []store.Node
	for index := range 30 {
		peers = append(peers, buildNode(fmt.Sprint("peer-", index)))
	}
	f := newFixture(t, peers...)
	updates, partnerURLs := filterEffects[cluster.MonitorNodes](f), map[string]bool{}
	for _, peer := range peers {
		for _, member := range updates[len(updates)-1].Members {
			if member.IsPartner && member.Incarnation == peer.Incarnation {
				partnerURLs[peer.URL] = true
			}
		}
	}
	require.Len(t, partnerURLs, health.PartnerCount)
	require.Equal(t, partnerURLs, f.listNewStandbyURLs(40))
}

func TestSilentStandbyIsReplacedAsSoonAsItsLeaseLapses(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
		f := newFixture(t, peerA, peerB)
		ids := f.createRooms(1, 1)
		f.advanceTime(phase)
		f.renewingPeers = []store.Node{peerB}
		f.advanceTime(250 * time.Millisecond)
		f.stepAgent(cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: 240 * time.Millisecond}, cluster.NodeSuspected{Incarnation: peerA.Incarnation})
		f.advanceTime(350 * time.Millisecond)
		require.Equal(t, map[string]int{peerB.URL: 2}, f.countStandbys(ids), phase)
	}
}
