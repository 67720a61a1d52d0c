package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

func buildRoute(id int) cluster.Route {
	return cluster.Route{Room: roomName, Attach: replica.Attach{Connection: replica.ConnectionID(id)}}
}

func TestRenewalOvertakesHellosWhichKeepTheirOrder(t *testing.T) {
	var inbox cluster.Inbox
	expected := []cluster.Input{cluster.RenewLeaseResult{Revision: 1}}
	for id := range 1000 {
		inbox.Put(buildRoute(id))
		expected = append(expected, buildRoute(id))
	}
	inbox.Put(expected[0])
	var taken []cluster.Input
	for inbox.Len() > 0 {
		inputs := inbox.Take()
		require.LessOrEqual(t, len(inputs), 257)
		taken = append(taken, inputs...)
	}
	require.Equal(t, expected, taken)
}

func TestInboxKeepsOnlyTheNewestCallOfASender(t *testing.T) {
	var inbox cluster.Inbox
	buildCalls := func(tag int) []cluster.Input {
		return []cluster.Input{
			cluster.Feed{Owner: peerA, Tag: tag}, cluster.Feed{Owner: peerB, Tag: tag}, cluster.Exchange{Sender: peerA.Incarnation, Tag: tag},
			cluster.WorkStuck{}, cluster.Probe{Sender: peerA, Waiting: make([]cluster.WaitingRoom, tag)},
		}
	}
	for tag := range 3 {
		for _, input := range buildCalls(tag) {
			inbox.Put(input)
		}
	}
	require.Equal(t, buildCalls(2), inbox.Take())
}

func TestInboxDropsTheHelloOfAClosedConnection(t *testing.T) {
	var inbox cluster.Inbox
	disconnect := cluster.Disconnect{Room: roomName, Connection: 1}
	inbox.Put(buildRoute(1))
	inbox.Put(disconnect)
	require.Empty(t, inbox.Take())

	inbox.Put(buildRoute(1))
	require.Len(t, inbox.Take(), 1)
	inbox.Put(disconnect)
	require.Equal(t, []cluster.Input{disconnect}, inbox.Take())
}

func TestReportsAreBoundedAndDoNotStarveHellos(t *testing.T) {
	var inbox cluster.Inbox
	for range 5000 {
		inbox.Put(cluster.WaitingReport{Waiting: make([]cluster.WaitingRoom, 300)})
	}
	require.Equal(t, 1024, inbox.Len())
	inbox.Put(buildRoute(1))
	inputs := inbox.Take()
	require.Len(t, inputs, 2)
	require.Equal(t, buildRoute(1), inputs[0])
}
