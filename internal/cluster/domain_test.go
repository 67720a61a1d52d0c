package cluster_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestStandbyIsInTheMostDistantFailureDomain(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, [2]string{localHost, localZone}, [2]string{f.getPublishedRecord().Host, f.getPublishedRecord().Zone})
	for _, record := range []store.NodeRecord{
		{Node: peerA, Host: localHost, Zone: localZone},
		{Node: peerB, Host: "other", Zone: localZone},
		{Node: peerC, Host: "remote", Zone: "other"},
	} {
		f.renewingPeers = append(f.renewingPeers, record.Node)
		f.advanceTime(tick)
		existing := f.createRooms(100, 1000)
		f.putNode(record)
		ids := slices.Concat(existing, f.createRooms(100, 100, 1000, 1000))
		require.Equal(t, map[string]int{record.URL: len(ids)}, f.countStandbys(ids))
	}
	f.putNode(store.NodeRecord{Node: peerC, Host: "remote", Zone: "other", Draining: true})
	require.Equal(t, map[string]bool{peerB.URL: true}, f.listNewStandbyURLs(4))
}

func TestAdmissionReservesTheLargestFailureDomain(t *testing.T) {
	for name, test := range map[string]struct {
		hosts, zones      [3]string
		reservedNodeCount int64
	}{
		"one host":        {hosts: [3]string{localHost, localHost, localHost}, reservedNodeCount: 1},
		"two hosts":       {hosts: [3]string{localHost, "other", "other"}, reservedNodeCount: 2},
		"one zone":        {zones: [3]string{localZone, localZone, localZone}, reservedNodeCount: 1},
		"unequal zones":   {zones: [3]string{localZone, localZone, "other"}, reservedNodeCount: 3},
		"no zone or host": {reservedNodeCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB, peerC)
			var record store.NodeRecord
			for index, peer := range f.renewingPeers {
				record = store.NodeRecord{Node: peer, Host: test.hosts[index], Zone: test.zones[index]}
				f.putNode(record)
			}
			record.Load = (4-test.reservedNodeCount)*capacity - 1
			f.putNode(record)
			require.Nil(t, f.getLastMessage(f.sendJoin("admitted", "")).Error)
			record.Load++
			f.putNode(record)
			f.requireError(f.sendJoin("refused", ""), protocol.CodeNoCapacity)
		})
	}
}
