package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestEveryCheckExaminesACase(t *testing.T) {
	b := newBuilderWithSettings(t, withWebhooks)
	b.crossOffers()
	b.alice.resolveCollision(time.Second)
	b.retryCommand(b.moderate(history.Mute, b.bob))
	b.alice.saveMessage()
	b.alice.saveAttributes(raiseHand, raiseHand)
	b.startRecording()
	b.alice.enterGroup("blue")
	b.bob.enterGroup("blue")
	b.readRoom(nil)
	b.killOwner()
	b.resumeAll()
	b.alice.stayOffline(10 * time.Second)
	b.alice.resume()
	b.bob.expire(33*time.Second, 50*time.Second)
	b.bob.refuseResume(protocol.CodeSessionExpired)
	b.deliverWebhooks(nil)
	result := b.finishRun()

	require.Empty(t, result.Violations)
	var summarized []int
	for _, promise := range result.SummarizePromises() {
		assert.Positive(t, promise.CaseCount, promise.Promise)
		summarized = append(summarized, promise.Checks...)
	}
	require.Len(t, summarized, CheckCount)
	for _, check := range result.Checks {
		assert.Positive(t, check.CaseCount, "check %d", check.Check)
		assert.NotEmpty(t, check.Title, "check %d", check.Check)
		assert.True(t, slices.Contains(summarized, check.Check), "check %d belongs to no promise", check.Check)
	}
}

var validHistories = map[string]func(b *builder){
	"every kind of change": func(b *builder) {
		for _, change := range []struct {
			member *member
			action protocol.Action
		}{
			{b.alice, protocol.ActionMute}, {b.alice, protocol.ActionUnmute}, {b.bob, protocol.ActionUnsubscribe},
			{b.bob, protocol.ActionSubscribe}, {b.alice, protocol.ActionUnpublish},
		} {
			change.member.makeChange(change.action, "camera")
			b.advance(7 * time.Second)
		}
	},
	"resume after 29 s, twice": func(b *builder) {
		for range 2 {
			b.bob.stayOffline(29 * time.Second)
			b.bob.resume()
		}
	},
	"everyone leaves": func(b *builder) {
		b.alice.leave()
		b.bob.leave()
	},
	"everyone expires, so nobody receives the events": func(b *builder) {
		end := b.alice.goOffline()
		b.bob.expire(33*time.Second, 50*time.Second)
		b.alice.commitExpiry()
		end()
		b.alice.refuseResume(protocol.CodeSessionExpired)
		b.bob.refuseResume(protocol.CodeSessionNotFound)
	},
	"a store outage delays presence and expiry": func(b *builder) {
		defer b.pauseStoreMember("store-0")()
		endStoreFault := b.pauseStoreMember("store-1")
		end := b.bob.goOffline()
		b.advance(time.Minute)
		end()
		endStoreFault()
		b.bob.resume()
	},
	"a store election delays presence": func(b *builder) {
		defer b.pauseStoreMember("store-0")()
		end := b.bob.goOffline()
		b.advance(9 * time.Second)
		end()
		b.bob.resume()
	},
	"a degraded owner delays presence": func(b *builder) {
		defer b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: "standby"})()
		b.alice.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Degraded: true}})
		end := b.bob.goOffline()
		b.advance(10 * time.Second)
		end()
		b.alice.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
		b.bob.resume()
	},
	"a second join replaces a session": func(b *builder) {
		b.bob.isConnected = false
		b.join(history.ClientInfo{Identity: "bob"})
		b.bob.endSession(protocol.CodeSessionReplaced)
	},
	"the room moves without a fault": func(b *builder) {
		b.moveRoom()
		b.advance(time.Second)
		b.resumeAll()
	},
	"a stale owner welcomes a resume": func(b *builder) {
		staleNode := b.node
		b.moveRoom()
		b.alice.resume()
		b.alice.makeChange(protocol.ActionMute, "camera")
		current := *b
		b.node, b.epoch, b.events = staleNode, b.epoch-1, b.events[:b.bob.appliedSequence]
		b.bob.sendResume()
		b.bob.attach(nil)
		b.node, b.epoch, b.events = current.node, current.epoch, current.events
		b.bob.resume()
	},
	"a lossy link loses packets": func(b *builder) {
		carol := b.join(history.ClientInfo{Identity: "carol", Lossy: true})
		carol.dropPackets("voice")
	},
	"the server drops packets until an unmute has committed": func(b *builder) {
		b.alice.makeChange(protocol.ActionMute, "microphone")
		b.advance(3 * time.Second)
		b.alice.makeChange(protocol.ActionUnmute, "microphone")
		b.bob.droppedTrackID = "microphone"
		b.advance(2 * time.Second)
		b.bob.droppedTrackID = ""
	},
	"a collision spans an outage": func(b *builder) {
		b.crossOffers()
		b.alice.stayOffline(20 * time.Second)
		b.alice.sendResume()
		b.alice.attach(nil)
		b.alice.resolveCollision(time.Second)
		b.alice.setPresence(protocol.PresenceConnected)
	},
	"a subscribe is refused during an unpublish": func(b *builder) {
		unpublish := b.alice.sendRequest(protocol.ActionUnpublish, "camera")
		b.bob.refuseRequest(b.bob.sendRequest(protocol.ActionSubscribe, "camera"), protocol.CodeTrackNotFound)
		b.alice.completeRequest(b.alice.commitRequest(unpublish))
		b.negotiateAll()
	},
	"a stopping node sends retry before the hello": func(b *builder) {
		b.moveRoom()
		b.bob.generation++
		b.bob.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.CodeRetry}})
		b.resumeAll()
	},
	"the only new track of a rolled-back offer is unpublished": func(b *builder) {
		b.crossOffers()
		b.alice.saveChange(protocol.ActionUnpublish, "music")
		b.alice.rollBackOffer()
		b.alice.sendAnswer()
		b.negotiateAll()
	},
	"a join is refused": func(b *builder) {
		b.startJoin(history.ClientInfo{Identity: "carol"}).refuseJoin()
	},
}

func TestValidHistoriesHaveNoViolation(t *testing.T) {
	for name, build := range validHistories {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			build(b)
			result := b.finishRun()
			assert.Empty(t, result.Violations)
			assert.Zero(t, result.Measurements.UnrecoveredParticipants)
		})
	}
}

// dropPackets loses two packets of the track, 3 s after and before anything else.
func (m *member) dropPackets(trackID string) {
	m.advance(3 * time.Second)
	m.droppedTrackID = trackID
	m.advance(2 * packetInterval)
	m.droppedTrackID = ""
	m.advance(3 * time.Second)
}

func (m *member) refuseJoin() {
	m.moderateAbsent(history.Ban, m.identity)
	refusal := &protocol.Error{Code: protocol.CodeBanned}
	m.receive(protocol.ServerMessage{Error: refusal})
	m.record.RecordJoinReturn(refusal)
}
