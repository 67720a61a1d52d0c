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
	w := startLinkedRoom(1)
	publisher, subscriber := w.clients[0], w.clients[1]
	ownership, err := w.store.GetOwnership(t.Context(), "room")
	require.NoError(t, err)
	owner, delayEnd := w.findHost(ownership.Owner.URL).node, w.now+answerDelay
	for _, conn := range subscriber.connections {
		conn.up.isBlocked = func() bool { return conn.node != owner && w.now < delayEnd }
	}

	track := publisher.createTrack()
	track.Muted = false
	publisher.step(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: &track}})
	key := flow{subscriber, track.ID}
	for ; !publisher.isDelivered(key); w.runFor(packetInterval) {
		require.Less(t, w.now, delayEnd, "the owner delivers the track first")
	}
	owner.pendingMoveCount++
	owner.sendToAgent(w.buildMove("room", ""))
	for range 200 {
		if w.runFor(packetInterval); !publisher.isDelivered(key) {
			lostCount++
		}
	}
	require.Equal(t, 1, w.counts["move succeeded"])
	require.True(t, publisher.isDelivered(key))
	return lostCount
}

// startLinkedRoom runs the first seed from seed on whose two clients keep standbys, and subscribe automatically.
func startLinkedRoom(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}, quiet: true}
	w.store = &simulatedStore{world: w, Store: memstore.New()}
	w.oracle = &oracle{world: w, rooms: map[string]*roomHistory{}, webhooks: map[int64][]replica.Delivery{}}
	for index := range 2 {
		w.hosts = append(w.hosts, newHost(w, index))
		w.hosts[index].startNode()
	}
	w.startClient("room", "publisher")
	w.startClient("room", "subscriber")
	w.runFor(10 * time.Second)
	for _, c := range w.clients {
		if participant, _ := w.oracle.getRoom("room").state.FindParticipant(c.claims.Identity); c.hasNoStandby || !participant.AutoSubscribe {
			return startLinkedRoom(seed + 1)
		}
	}
	return w
}

func TestKnownIssueOwnerThatNoNodeCanCallGetsNoRelayedMedia(t *testing.T) {
	w := startLinkedRoom(1)
	c := w.clients[0]
	c.publishPermanentTrack()
	w.runFor(time.Second)
	owner := w.findHost(c.selection.URL)
	owner.heartbeatPartitions++
	w.runFor(2 * time.Second)
	w.oracle.mayChangePresence, c.mediaPartitions = true, []*host{owner}
	owner.peerPartitions++
	w.runFor(time.Minute)
	require.False(t, c.hasWorkingPaths())
	owner.peerPartitions--
	w.runFor(10 * time.Second)
	require.True(t, c.hasWorkingPaths())
}
