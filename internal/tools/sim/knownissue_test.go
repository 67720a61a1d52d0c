package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/protocol"
)

// The target of a planned move waits at most 1 s for its links.
func TestKnownIssueSlowNegotiationInAPlannedMoveLosesPackets(t *testing.T) {
	require.Zero(t, countPacketsLostInMove(t, 700*time.Millisecond))
	require.Positive(t, countPacketsLostInMove(t, 1700*time.Millisecond))
}

// countPacketsLostInMove moves a room just after a publication. The subscriber's answer to the target takes answerDelay.
func countPacketsLostInMove(t *testing.T, answerDelay time.Duration) (lostCount int) {
	sim := startLinkedRoom(1)
	publisher, subscriber := sim.clients[0], sim.clients[1]
	ownership, err := sim.store.GetOwnership(t.Context(), "room")
	require.NoError(t, err)
	owner, delayEnd := sim.findHost(ownership.Owner.URL).node, sim.now+answerDelay
	for _, conn := range subscriber.connections {
		conn.up.isBlocked = func() bool { return conn.node != owner && sim.now < delayEnd }
	}

	track := publisher.createTrack()
	track.Muted = false
	publisher.step(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: &track}})
	key := flow{subscriber, track.ID}
	for ; !publisher.isDelivered(key); sim.runFor(packetInterval) {
		require.Less(t, sim.now, delayEnd, "the owner delivers the track first")
	}
	owner.pendingMoveCount++
	owner.sendToAgent(sim.buildMove("room", ""))
	for range 200 {
		if sim.runFor(packetInterval); !publisher.isDelivered(key) {
			lostCount++
		}
	}
	require.Equal(t, 1, sim.counts["move succeeded"])
	require.True(t, publisher.isDelivered(key))
	return lostCount
}

// startLinkedRoom runs the first seed from seed on whose two clients keep standbys, and subscribe automatically.
func startLinkedRoom(seed uint64) *simulation {
	sim := &simulation{random: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}, quiet: true}
	sim.store = &simulatedStore{simulation: sim, Store: memstore.New()}
	sim.oracle = &oracle{simulation: sim, rooms: map[string]*roomHistory{}, webhooks: map[int64][]replica.Delivery{}}
	for index := range 2 {
		sim.hosts = append(sim.hosts, newHost(sim, index))
		sim.hosts[index].startNode()
	}
	sim.startClient("room", "publisher")
	sim.startClient("room", "subscriber")
	sim.runFor(10 * time.Second)
	for _, c := range sim.clients {
		if participant, _ := sim.oracle.getRoom("room").state.FindParticipant(c.claims.Identity); c.hasNoStandby || !participant.AutoSubscribe {
			return startLinkedRoom(seed + 1)
		}
	}
	return sim
}

func TestKnownIssueOwnerThatNoNodeCanCallGetsNoRelayedMedia(t *testing.T) {
	sim := startLinkedRoom(1)
	c := sim.clients[0]
	c.publishPermanentTrack()
	sim.runFor(time.Second)
	owner := sim.findHost(c.selection.URL)
	owner.heartbeatPartitions++
	sim.runFor(2 * time.Second)
	sim.oracle.mayChangePresence, c.mediaPartitions = true, []*host{owner}
	owner.peerPartitions++
	sim.runFor(time.Minute)
	require.False(t, c.hasWorkingPaths())
	owner.peerPartitions--
	sim.runFor(10 * time.Second)
	require.True(t, c.hasWorkingPaths())
}
