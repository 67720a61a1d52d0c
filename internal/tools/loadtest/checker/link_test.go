package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// crashInStoreOutage runs whileDown between the crash and the return of the store. The standby then claims.
func (b *builder) crashInStoreOutage(whileDown func()) {
	b.linkAll()
	endOutage := b.stopStore()
	b.crashOwner()
	whileDown()
	endOutage()
	b.promoteAll()
}

func TestActivationRestoresMediaAndTheClaimRestoresChanges(t *testing.T) {
	b := newBuilder(t)
	var request protocol.Request
	b.crashInStoreOutage(func() {
		b.advance(200 * time.Millisecond)
		b.activateAll()
		b.advance(time.Second)
		request = b.bob.sendRequest(protocol.ActionUnmute, "voice")
		b.advance(7 * time.Second)
	})
	b.bob.completeRequest(b.bob.commitRequest(request))
	measurements := measureRun(b)

	assert.Equal(t, []int64{300, 300}, convertToMilliseconds(measurements.Restore[history.KillNode]))
	assert.Equal(t, []int64{8200}, convertToMilliseconds(measurements.RestoreChange[history.KillNode]))
	assert.Equal(t, []int64{200, 0, 0, 0, 100}, convertToMilliseconds(measurements.NodeRestores[history.KillNode][0].Phases[:]))
	assert.Equal(t, []int{1, 0, 0}, []int{measurements.Activations, measurements.NeedlessActivations, measurements.TransportRebuilds})
}

func TestActivationWithoutAFaultIsCountedAsNeedless(t *testing.T) {
	b := newBuilder(t)
	b.linkAll()
	b.activateAll()
	b.advance(packetInterval)
	b.promoteAll()
	assert.Equal(t, 1, measureRun(b).NeedlessActivations)
}

func TestPromotedLinkContinuesItsNegotiation(t *testing.T) {
	b := newBuilder(t)
	b.linkAll()
	b.bob.makeChange(protocol.ActionPublish, "piano")
	b.bob.negotiateLink(clientSide, false)
	b.crashOwner()
	b.promoteAll()
	b.bob.recordTransition("stable", "local-offer", "have-local-offer")
	b.bob.receiveAnswer()
	b.negotiateAll()
	assert.Empty(t, b.finishRun().Violations)
}

func TestEndOfAPassiveLinkEndsNeitherTheSessionNorAnOffer(t *testing.T) {
	b := newBuilder(t)
	b.bob.openLink()
	b.bob.negotiateLink(clientSide, false)
	b.bob.receiveOnLink(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.CodeSessionNotFound}})
	b.bob.record.RecordDisconnected(b.bob.standby.generation)
	assert.Empty(t, b.finishRun().Violations)
}

func TestFormerOwnerRestoresAStreamOnlyAfterItsPause(t *testing.T) {
	b := newBuilder(t)
	b.linkAll()
	endPause := b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: b.node.Name})
	b.activateAll()
	b.alice.standby.isActive = false
	b.advance(300 * time.Millisecond)
	endPause()
	b.advance(500 * time.Millisecond)
	b.promoteAll()

	samples := convertToMilliseconds(measureRun(b).Restore[history.PauseNode])
	require.Len(t, samples, 2)
	assert.EqualValues(t, 400, samples[1])
}

// receiveCopy delivers the last packet of the track through the named node.
func (m *member) receiveCopy(trackID, node string) {
	m.record.RecordPacketReceived(trackID, node, history.Packet{Number: m.sources[trackID].number - 1, Sent: m.sources[trackID].lastSent}, m.now)
}

// forwardPacket makes publisher send one packet of its track, muted or not, which a replica forwards to m.
func (m *member) forwardPacket(publisher *member, trackID string) {
	m.now += time.Millisecond
	source := m.sources[trackID]
	source.number, source.lastSent = source.number+1, m.now
	publisher.record.RecordPacketSent(trackID, history.Packet{Number: source.number - 1, Sent: source.lastSent})
	m.receiveCopy(trackID, "node-1")
}

var linkDefectHistories = map[string]invalidHistory{
	"a subscriber gets the copies of both links": {checks: []int{8}, detail: "were delivered twice", build: func(b *builder) {
		b.bob.receiveCopy("microphone", "node-1")
	}},
	"two subscribers get the copies of different links": {checks: []int{8}, detail: "came through both node-0 and node-1", build: func(b *builder) {
		carol := b.join(history.ClientInfo{Identity: "carol"})
		carol.droppedTrackID = "camera"
		b.advance(packetInterval)
		carol.receiveCopy("camera", "node-1")
		carol.droppedTrackID = ""
	}},
	"a replica ignores a mute": {checks: []int{8}, detail: "node-1 forwarded a packet of track microphone that was sent after its mute", build: func(b *builder) {
		b.alice.makeChange(protocol.ActionMute, "microphone")
		b.bob.forwardPacket(b.alice, "microphone")
	}},
	"a replica ignores a mute that has not reached the subscriber": {checks: []int{8}, detail: "sent after its mute", build: func(b *builder) {
		b.bob.isConnected = false
		b.alice.makeChange(protocol.ActionMute, "microphone")
		b.advance(2 * time.Second)
		b.bob.forwardPacket(b.alice, "microphone")
		b.bob.resume()
	}},
	"a wrong activation causes a presence event": {checks: []int{5}, detail: "made it appear as reconnecting", build: func(b *builder) {
		b.linkAll()
		b.activateAll()
		b.promoteAll()
		b.bob.setPresence(protocol.PresenceReconnecting)
		b.bob.setPresence(protocol.PresenceConnected)
	}},
	"a short pause causes a presence event": {checks: []int{5}, detail: "made it appear as reconnecting", build: func(b *builder) {
		b.linkAll()
		endPause := b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: b.node.Name})
		b.activateAll()
		endPause()
		b.bob.setPresence(protocol.PresenceReconnecting)
		b.promoteAll()
		b.bob.setPresence(protocol.PresenceConnected)
	}},
	"the standby waits for the store": {checks: []int{3, 8}, detail: "served again only 6s after kill_node", build: func(b *builder) {
		b.crashInStoreOutage(func() { b.advance(6 * time.Second) })
		b.setKeyframeRequests(true)
	}},
	"the activated standby requests no keyframe": {checks: []int{3}, detail: "no usable media for 6.2s", build: func(b *builder) {
		b.crashInStoreOutage(func() {
			b.advance(packetInterval)
			b.activateAll()
			b.setKeyframeRequests(false)
			b.advance(6 * time.Second)
			b.setKeyframeRequests(true)
		})
	}},
	"the activated standby loses packets": {checks: []int{8}, detail: "missing on a lossless link", build: func(b *builder) {
		b.crashInStoreOutage(func() {
			b.activateAll()
			b.bob.dropPackets("microphone")
		})
	}},
	"the activated standby claims late": {checks: []int{3}, detail: "had an owner again only 6s after kill_node", build: func(b *builder) {
		b.linkAll()
		b.crashOwner()
		b.activateAll()
		b.advance(6 * time.Second)
		b.promoteAll()
	}},
	"a standby sends an event": {checks: []int{13}, detail: "node-1 sent an event or a final outcome without an epoch", build: func(b *builder) {
		b.linkAll()
		b.bob.receiveOnLink(protocol.ServerMessage{Events: b.events[:1]})
	}},
	"a standby answers no offer": {checks: []int{17, 19}, detail: "the client's offer 2 had no outcome", build: func(b *builder) {
		b.linkAll()
		b.bob.makeChange(protocol.ActionPublish, "piano")
		b.bob.negotiateLink(clientSide, false)
	}},
	"a standby link lacks a track": {checks: []int{19}, detail: "standby link's negotiated media has 3 tracks, expected 4", build: func(b *builder) {
		b.linkAll()
		b.bob.makeChange(protocol.ActionPublish, "piano")
	}},
	"a promotion replays with a gap": {checks: []int{6}, detail: "received sequence 4 directly after 2", build: func(b *builder) {
		b.linkAll()
		b.crashOwner()
		b.commit(protocol.Event{Type: protocol.EventPresence, Identity: "alice", Presence: protocol.PresenceConnected})
		b.bob.appliedSequence++
		b.promoteAll()
		b.alice.setPresence(protocol.PresenceConnected)
	}},
}

func TestLinkDefectsAreDetected(t *testing.T) {
	for name, h := range linkDefectHistories {
		t.Run(name, h.runTest)
	}
}
