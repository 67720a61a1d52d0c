package checker

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// reconnectWithoutFault closes the connection of m for duration.
func (m *member) reconnectWithoutFault(duration time.Duration) {
	m.closeConnection()
	m.advance(duration)
	m.resume()
}

// causeHistories have an outage that the SDK reports, and that no injected fault explains.
var causeHistories = []invalidHistory{
	{checks: []int{5}, detail: "became reconnecting at sequence 3 without a fault", build: func(b *builder) {
		b.bob.setPresence(protocol.PresenceReconnecting)
		b.bob.setPresence(protocol.PresenceConnected)
	}},
	{checks: []int{5}, detail: "without a fault that explains it", build: func(b *builder) {
		b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: "standby", IsHarmless: true})()
		b.bob.setPresence(protocol.PresenceReconnecting)
		b.bob.setPresence(protocol.PresenceConnected)
	}},
	{checks: []int{5}, detail: "nobody saw it as reconnecting during its absence from 6s", build: func(b *builder) {
		b.advance(3 * time.Second)
		end := b.bob.goOffline()
		b.advance(7 * time.Second)
		b.bob.setPresence(protocol.PresenceReconnecting)
		b.advance(7 * time.Second)
		end()
		b.bob.resume()
	}},
	{checks: []int{5}, detail: "nobody saw it as reconnecting during its absence from 6s", build: func(b *builder) {
		b.advance(3 * time.Second)
		end := b.bob.goOffline()
		b.bob.setPresence(protocol.PresenceReconnecting)
		b.advance(time.Second)
		b.bob.setPresence(protocol.PresenceConnected)
		b.advance(13 * time.Second)
		end()
		b.bob.reattach()
	}},
	{checks: []int{5}, detail: "nobody saw it as reconnecting during its absence from 6s", build: func(b *builder) {
		b.advance(3 * time.Second)
		end := b.bob.goOffline()
		b.alice.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{CannotCommit: true}})
		b.advance(14 * time.Second)
		b.alice.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
		end()
		b.bob.reattach()
	}},
	{checks: []int{5}, detail: "nobody saw it as reconnecting during its absence from 6s", build: func(b *builder) {
		b.advance(3 * time.Second)
		end := b.bob.goOffline()
		b.killOwner()
		b.alice.resume()
		b.advance(14 * time.Second)
		end()
		b.bob.reattach()
	}},
	{checks: []int{8}, detail: "of track music", build: func(b *builder) {
		b.bob.record.RecordState(history.StateReconnecting, nil)
		b.bob.isConnected, b.sources["voice"].editPacket = false, func(packet *history.Packet) { packet.IsMuted = true }
		b.alice.makeChange(protocol.ActionPublish, "music")
		b.advance(7 * time.Second)
		b.bob.record.RecordState(history.StateConnected, nil)
		b.bob.isConnected = true
		b.bob.deliverEvents()
		b.negotiateAll()
	}},
	{checks: []int{8}, detail: "of track microphone", build: func(b *builder) {
		b.bob.refuseRequest(b.bob.sendRequest(protocol.ActionUnsubscribe, "microphone"), protocol.CodeRateLimited)
		b.advance(3 * time.Second)
		b.bob.droppedTrackID = "microphone"
		b.advance(6 * time.Second)
		b.bob.record.RecordState(history.StateReconnecting, nil)
		b.bob.record.RecordState(history.StateConnected, nil)
		b.bob.droppedTrackID = ""
	}},
	{checks: []int{18}, detail: "refused with room_full", build: func(b *builder) {
		carol, refusal := b.startJoin(history.ClientInfo{Identity: "carol"}), &protocol.Error{Code: protocol.CodeRoomFull}
		carol.receive(protocol.ServerMessage{Error: refusal})
		carol.record.RecordJoinReturn(refusal)
	}},
	{checks: []int{8}, detail: "numbers 60 to 69 of track voice", build: func(b *builder) {
		b.advance(3 * time.Second)
		b.bob.reconnectWithoutFault(time.Second)
	}},
	{checks: []int{8}, detail: "numbers 60 to 69 of track microphone", build: func(b *builder) {
		b.advance(3 * time.Second)
		defer b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: "standby"})()
		b.bob.reconnectWithoutFault(time.Second)
	}},
	{checks: []int{17}, detail: "had no outcome for over 5s without a fault", build: func(b *builder) {
		b.alice.saveChange(protocol.ActionPublish, "music")
		b.alice.saveChange(protocol.ActionMute, "music")
		b.alice.updateSections(clientSide)
		b.alice.sendOffer()
		b.advance(3 * time.Second)
		b.alice.record.RecordState(history.StateReconnecting, nil)
		b.advance(3 * time.Second)
		b.alice.record.RecordState(history.StateConnected, nil)
		b.alice.receiveAnswer()
		b.negotiateAll()
	}},
	{checks: []int{18}, detail: "of which 30s had no fault", build: func(b *builder) {
		b.bob.record.RecordLeaveCall()
		b.bob.hasEnded, b.bob.isConnected = true, false
		b.advance(30 * time.Second)
		b.bob.record.RecordState(history.StateEnded, &protocol.Error{Code: protocol.CodeLeaveTimeout})
		b.bob.commitExpiry()
	}},
}

// localHistories break what an SDK promises by itself.
var localHistories = []invalidHistory{
	{checks: []int{8}, detail: "which its user had muted", build: func(b *builder) {
		b.sources["voice"].editPacket = func(packet *history.Packet) {
			packet.Write, packet.IsMuted = history.WriteAccepted, packet.Number == 35
		}
	}},
	{checks: []int{8}, detail: "were not all sent", build: func(b *builder) {
		b.sources["voice"].editPacket = func(packet *history.Packet) { packet.Write = history.WriteRejected }
	}},
	{checks: []int{8}, detail: "the SDK sent track voice after its user had left", build: func(b *builder) {
		b.sources["voice"].editPacket = func(packet *history.Packet) { packet.Write = history.WriteAccepted }
		b.bob.leaveSlowly()
	}},
	{checks: []int{8}, detail: "it received track microphone after it had left", build: func(b *builder) { b.bob.leaveSlowly() }},
	{checks: []int{8}, detail: "the RTP headers of track voice advanced by 1h", build: func(b *builder) {
		b.sources["voice"].editPacket = func(packet *history.Packet) {
			packet.RTP = history.RTPPosition{SequenceNumber: uint16(packet.Number), Timestamp: uint32(packet.Number*4800 + packet.Number/60*3600*48_000)}
		}
	}},
	{checks: []int{16}, detail: `has the cause ""`, build: func(b *builder) {
		b.crossOffers()
		b.alice.record.RecordTransition(history.Transition{TransportID: b.alice.transportID, From: stateHaveLocalOffer, Operation: operationRollback, To: stateStable, OfferID: 2})
		b.alice.receiveCollided()
		b.alice.sendAnswer()
		b.alice.receiveAnswer()
	}},
}

// leaveSlowly keeps the media of m flowing for 2 s after its call of Leave.
func (m *member) leaveSlowly() {
	m.record.RecordLeaveCall()
	m.advance(2 * time.Second)
	m.leave()
}
