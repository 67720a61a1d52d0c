package cluster_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// newStorelessOwner returns an owner that has just lost the store. Its peers answer, except as in outcomes.
func newStorelessOwner(t *testing.T, peers []store.Node, outcomes map[store.Node]cluster.ProbeOutcome) *fixture {
	f := newReportFixture(t, peers...)
	f.sendJoin(roomName, localNode.Name)
	f.renewalsFail, f.renewingPeers = true, nil
	maps.Copy(f.exchangeOutcomes, outcomes)
	return f
}

func (f *fixture) listSearchURLs() (urls []string) {
	for _, status := range filterRoomInputs[replica.Status](f) {
		require.False(f.t, status.IsIsolated)
		urls = append(urls, status.SearchURL)
	}
	return slices.Compact(urls)
}

func TestStoreOutageCausesNoSearchIfNoNodeIsSilent(t *testing.T) {
	peers := buildPeers(9)
	f := newStorelessOwner(t, peers, map[store.Node]cluster.ProbeOutcome{peers[0]: cluster.ProbeCrashed})
	f.advanceTime(time.Minute)
	require.Equal(t, []string{""}, f.listSearchURLs())
}

func TestOwnerWithoutTheStoreNamesItsOnlySilentPeerWithinAResumeWindow(t *testing.T) {
	peers := buildPeers(59)
	for _, silent := range peers[:4] {
		f := newStorelessOwner(t, peers, map[store.Node]cluster.ProbeOutcome{silent: cluster.ProbeSilent})
		f.advanceTime(4 * time.Second)
		require.Equal(t, []string{""}, f.listSearchURLs())
		f.advanceTime(17 * time.Second)
		require.Equal(t, []string{"", silent.URL}, f.listSearchURLs())

		f.exchangeOutcomes[silent] = cluster.ProbeAlive
		f.advanceTime(time.Second)
		require.Equal(t, []string{"", silent.URL, ""}, f.listSearchURLs())
	}
}

func TestSilentPeersAreNamedInTurn(t *testing.T) {
	peers := buildPeers(5)
	f := newStorelessOwner(t, peers, map[store.Node]cluster.ProbeOutcome{peers[0]: cluster.ProbeSilent, peers[1]: cluster.ProbeSilent})
	f.advanceTime(16 * time.Second)
	require.Subset(t, f.listSearchURLs(), []string{peers[0].URL, peers[1].URL})
}

func TestNodeWithoutAPermitSaysThatItIsIsolated(t *testing.T) {
	f := newStorelessOwner(t, []store.Node{peerA, peerB}, map[store.Node]cluster.ProbeOutcome{peerA: cluster.ProbeSilent, peerB: cluster.ProbeSilent})
	f.readsFail = true
	f.advanceTime(2100 * time.Millisecond)
	statuses := filterRoomInputs[replica.Status](f)
	require.True(t, statuses[len(statuses)-1].IsIsolated)
	require.True(t, f.getLastMessage(f.sendJoin("another room", localNode.Name)).Heartbeat.Degraded)
}
