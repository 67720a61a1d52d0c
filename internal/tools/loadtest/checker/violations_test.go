package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// invalidHistory fails exactly the given checks, and one violation has the given detail.
type invalidHistory struct {
	checks []int
	detail string
	// build runs in the measured phase and afterQuiet before the observer joins. Either may be nil.
	build, afterQuiet func(b *builder)
	settings          history.Settings
}

func (h invalidHistory) runTest(t *testing.T) {
	b := newBuilderWithSettings(t, h.settings)
	for _, step := range []func(*builder){h.build, (*builder).runQuietPeriod, h.afterQuiet, (*builder).auditAndClose} {
		if step != nil {
			step(b)
		}
	}
	var checks []int
	var details []string
	for _, violation := range b.checkHistory().Violations {
		checks, details = append(checks, violation.Check), append(details, violation.Detail)
		assert.NotEmpty(t, violation.Timeline, violation.Detail)
	}
	assert.Equal(t, h.checks, slices.Compact(checks), strings.Join(details, "\n"))
	assert.Contains(t, strings.Join(details, "\n"), h.detail)
}

var singleCheckHistories = []invalidHistory{
	{checks: []int{1}, detail: "resumed as session other", build: func(b *builder) {
		b.bob.sessionID = "other"
		b.bob.resume()
	}},
	{checks: []int{1}, detail: "never resumed", build: func(b *builder) {
		b.bob.stayOffline(29 * time.Second)
		b.bob.refuseResume(protocol.CodeSessionNotFound)
	}},
	{checks: []int{1}, detail: "absent for only 0s", build: func(b *builder) {
		b.killOwner()
		b.alice.resume()
	}},
	{checks: []int{2}, detail: "without a request", build: func(b *builder) {
		b.bob.resume()
		b.commit(protocol.Event{Type: protocol.EventMuted, Identity: "bob", TrackID: "voice"})
	}},
	{checks: []int{2}, detail: `roster has "bob"`, build: func(b *builder) {
		b.bob.makeChange(protocol.ActionUnsubscribe, "camera")
		b.bob.resume()
	}, afterQuiet: func(b *builder) { b.state["bob"].Exceptions = nil }},
	{checks: []int{3}, detail: "track camera from alice delivered no usable media after kill_node", build: func(b *builder) {
		b.killOwner()
		b.advance(time.Second)
		b.resumeAll()
		b.setKeyframeRequests(false)
	}},
	{checks: []int{3}, detail: "track camera from alice delivered no usable media after disconnect_clients", build: func(b *builder) {
		b.alice.stayOffline(time.Second)
		b.alice.resume()
		b.setKeyframeRequests(false)
	}},
	{checks: []int{4}, detail: "joined again", build: func(b *builder) {
		b.bob.resume()
		b.commit(protocol.Event{Type: protocol.EventReplaced, Identity: "bob", Participant: b.state["bob"]})
	}},
	{checks: []int{5}, detail: "nobody saw it as reconnecting", build: func(b *builder) {
		end := b.bob.goOffline()
		b.advance(6 * time.Second)
		end()
		b.bob.resume()
	}},
	{checks: []int{5}, detail: "during its absence from 3s to 14s", build: func(b *builder) {
		defer b.pauseStoreMember("store-0")()
		end := b.bob.goOffline()
		b.advance(11 * time.Second)
		end()
		b.bob.resume()
	}},
	{checks: []int{5}, detail: "shown as reconnecting while it was connected", build: func(b *builder) {
		b.bob.stayOffline(6 * time.Second)
		b.bob.reattach()
	}},
	{checks: []int{6}, detail: "applied sequence 4 directly after 2", build: func(b *builder) {
		b.bob.appliedSequence++
		b.alice.makeChange(protocol.ActionMute, "camera")
		b.bob.receive(protocol.ServerMessage{Events: b.events[2:]})
	}},
	{checks: []int{7}, detail: "applied sequence 2 again", build: func(b *builder) { b.alice.record.RecordApplied(b.events[1]) }},
	{checks: []int{7}, detail: "already has a live session", afterQuiet: func(b *builder) {
		b.commit(protocol.Event{Type: protocol.EventJoined, Identity: "bob", Participant: &protocol.Participant{Identity: "bob", SessionID: "second"}})
	}},
	{checks: []int{8}, detail: "numbers 60 to 61 of track voice", build: func(b *builder) { b.alice.dropPackets("voice") }},
	{checks: []int{8}, detail: "numbers 0 to 59 of track piano", build: func(b *builder) {
		b.bob.makeChange(protocol.ActionPublish, "piano")
		b.alice.droppedTrackID = "piano"
		b.advance(6 * time.Second)
		b.alice.droppedTrackID = ""
	}},
	{checks: []int{8}, detail: "delivered twice", build: func(b *builder) { b.alice.receiveNextPacket("voice") }},
	{checks: []int{8}, detail: "corrupt", build: func(b *builder) { b.alice.record.RecordCorruptPacket("voice", errors.New("checksum")) }},
	{checks: []int{8}, detail: "were not all sent", afterQuiet: func(b *builder) {
		b.alice.record.RecordPacketReceived("voice", b.node.Name, history.Packet{Number: b.sources["voice"].number, Sent: b.now}, b.now)
	}},
	{checks: []int{8}, detail: "beyond its unmuted subscription", build: func(b *builder) {
		b.alice.makeChange(protocol.ActionUnsubscribe, "voice")
		b.advance(2 * time.Second)
		b.alice.receiveNextPacket("voice")
	}},
	{checks: []int{9}, detail: "acknowledged at sequence 2, where the final order has {", build: func(b *builder) {
		b.bob.completeRequest(protocol.Outcome{RequestID: b.bob.sendRequest(protocol.ActionMute, "voice").ID, Sequence: 2})
	}},
	{checks: []int{9}, detail: "matches no request", build: func(b *builder) {
		b.bob.commitRequest(protocol.Request{ID: 1, Action: protocol.ActionMute, TrackID: "voice"})
	}},
	{checks: []int{10}, detail: `roster has "bob"`, build: func(b *builder) {
		b.bob.makeChange(protocol.ActionMute, "voice")
		b.recorder.StartFault(history.Fault{Action: history.KillStoreMember, StoreMember: "store-0"})
	}, afterQuiet: func(b *builder) { b.state["bob"].Tracks[0].Muted = false }},
	{checks: []int{11}, detail: "sequence 3 is both", build: func(b *builder) {
		b.alice.makeChange(protocol.ActionMute, "camera")
		other := b.events[2]
		other.TrackID = "microphone"
		b.bob.receive(protocol.ServerMessage{Events: []protocol.Event{other}})
	}},
	{checks: []int{11}, detail: "event 3 of epoch 1 was withdrawn", build: func(b *builder) {
		b.bob.makeChange(protocol.ActionUnmute, "voice")
		b.moveRoom()
		b.events = b.events[:2]
		b.resumeAll()
		b.events = b.events[:3]
	}},
	{checks: []int{12}, detail: "first sent after a later one had been acknowledged", build: func(b *builder) {
		first := b.alice.sendRequest(protocol.ActionMute, "camera")
		b.alice.completeRequest(protocol.Outcome{RequestID: first.ID, Sequence: b.getSequence() + 2})
		b.bob.makeChange(protocol.ActionMute, "voice")
		b.alice.commitRequest(first)
	}},
	{checks: []int{12}, detail: "request 2 is ordered before request 1", build: func(b *builder) {
		first := b.bob.sendRequest(protocol.ActionMute, "voice")
		b.bob.makeChange(protocol.ActionUnmute, "voice")
		b.bob.completeRequest(b.bob.commitRequest(first))
	}},
	{checks: []int{12}, detail: "track camera existed", build: func(b *builder) {
		b.bob.refuseRequest(b.bob.sendRequest(protocol.ActionSubscribe, "camera"), protocol.CodeTrackNotFound)
	}},
	{checks: []int{13}, detail: "epoch 1 has two owners", build: func(b *builder) {
		b.node.Incarnation = "other"
		b.bob.resume()
	}},
	{checks: []int{14}, detail: "after epoch 2 was seen was acknowledged under epoch 1", build: func(b *builder) {
		b.alice.receive(protocol.ServerMessage{Redirect: &protocol.Redirect{Epoch: b.epoch + 1}})
		b.bob.makeChange(protocol.ActionMute, "voice")
		b.moveRoom()
		b.resumeAll()
	}},
	{checks: []int{15}, detail: "unsettled for 5.1s", build: func(b *builder) {
		b.crossOffers()
		b.advance(time.Second)
		b.alice.resolveCollision(4100 * time.Millisecond)
	}},
	{checks: []int{15}, detail: "unsettled for 6s", build: func(b *builder) {
		b.crossOffers()
		b.advance(3 * time.Second)
		b.alice.transportEpoch = 0 // a rebuild is not an outage
		b.alice.sendHello(protocol.Hello{Resume: &protocol.Resume{Sequence: b.alice.appliedSequence}, Offer: &protocol.Offer{}})
		b.alice.attach(nil)
		b.alice.recordTransition("stable", "local-offer", "have-local-offer")
		b.advance(3 * time.Second)
		b.alice.receiveAnswer()
		b.negotiateAll()
	}},
	{checks: []int{15}, detail: "does not match", afterQuiet: func(b *builder) {
		b.alice.sendOffer()
		b.alice.sections[0].sender = serverSide
		b.alice.receiveAnswer()
	}},
	{checks: []int{16}, detail: "is illegal in state stable", build: func(b *builder) {
		b.alice.recordTransition("have-local-offer", "remote-answer", "stable")
	}},
	{checks: []int{16}, detail: "the impolite server answered", build: func(b *builder) {
		b.alice.sendOffer()
		b.alice.receiveOffer()
		b.alice.receiveAnswer()
		b.alice.sendAnswer()
	}},
	{checks: []int{17}, detail: "the client's offer 2 had no outcome", build: func(b *builder) { b.alice.sendOffer() }},
	{checks: []int{17}, detail: "the server's offer 2 had no outcome", build: func(b *builder) { b.alice.receiveOffer() }},
	{checks: []int{17}, detail: "track music of the discarded offer 2", build: func(b *builder) {
		b.crossOffers()
		b.alice.delayNextOffer(6 * time.Second)
	}},
	{checks: []int{17}, detail: "the removal of track camera by the discarded offer 2", build: func(b *builder) {
		b.alice.saveChange(protocol.ActionUnpublish, "camera")
		stable := slices.Clone(b.alice.sections)
		b.alice.updateSections(clientSide)
		b.alice.sendOffer()
		b.alice.sections = stable
		b.alice.receiveOffer()
		b.alice.delayNextOffer(6 * time.Second)
	}},
	{checks: []int{17}, detail: "track camera of the discarded offer 2", build: func(b *builder) {
		b.alice.sendOffer()
		b.alice.transportEpoch = 0
		b.alice.sendResume()
		b.alice.attach(nil)
		b.advance(6 * time.Second)
		b.negotiateAll()
	}},
	{checks: []int{18}, detail: "has no final outcome", build: func(b *builder) { b.bob.sendRequest(protocol.ActionMute, "voice") }},
	{checks: []int{18}, detail: "request 1 was refused with permission_denied but took effect", build: func(b *builder) {
		request := b.bob.sendRequest(protocol.ActionMute, "voice")
		b.bob.commitRequest(request)
		b.bob.refuseRequest(request, protocol.CodePermissionDenied)
	}},
	{checks: []int{18}, detail: "no node refused it", build: func(b *builder) {
		request := b.bob.sendRequest(protocol.ActionMute, "voice")
		b.bob.record.RecordCompleted(protocol.Outcome{RequestID: request.ID, Error: &protocol.Error{Code: protocol.CodeSessionExpired}})
	}},
	{checks: []int{18}, detail: "no node acknowledged that", build: func(b *builder) {
		b.bob.record.RecordCompleted(protocol.Outcome{RequestID: b.bob.sendRequest(protocol.ActionMute, "voice").ID, Sequence: 3})
	}},
	{checks: []int{18}, detail: "the join failed without a final refusal", build: func(b *builder) {
		b.startJoin(history.ClientInfo{Identity: "carol"}).record.RecordJoinReturn(context.DeadlineExceeded)
	}},
	{checks: []int{18}, detail: "no call of Join returned that session", build: func(b *builder) {
		carol := b.startJoin(history.ClientInfo{Identity: "carol"})
		b.commit(protocol.Event{Type: protocol.EventJoined, Identity: "carol", Participant: &protocol.Participant{Identity: "carol"}})
		carol.refuseJoin()
	}},
	{checks: []int{19}, detail: `its roster has "alice" as null`, afterQuiet: func(b *builder) { b.bob.record.RecordRoster(b.listParticipants()[1:]) }},
	{checks: []int{19}, detail: "missing [], unexpected [camera]", build: func(b *builder) {
		b.bob.saveChange(protocol.ActionUnsubscribe, "camera")
		b.bob.updateSections(serverSide)
	}},
	{checks: []int{19}, detail: "delivered nothing in the quiet period", build: func(b *builder) {
		b.join(history.ClientInfo{Identity: "carol", Lossy: true}).droppedTrackID = "voice"
	}},
	{checks: []int{20}, detail: "expired 29s after its disconnect", build: func(b *builder) {
		b.bob.expire(29*time.Second, 40*time.Second)
		b.bob.refuseResume(protocol.CodeSessionExpired)
	}},
	{checks: []int{20}, detail: "had not expired 39s later", build: func(b *builder) {
		b.bob.expire(40*time.Second, 50*time.Second)
		b.bob.refuseResume(protocol.CodeSessionExpired)
	}},
	{checks: []int{20}, detail: "the session was absent from 3s", build: func(b *builder) {
		b.alice.leave()
		b.bob.stayOffline(50 * time.Second)
		b.bob.resume()
	}},
	{checks: []int{20}, detail: "the session was absent from 8s", build: func(b *builder) {
		defer b.pauseStoreMember("store-0")()
		b.bob.expire(51*time.Second, 55*time.Second)
		b.bob.refuseResume(protocol.CodeSessionExpired)
	}},
	{checks: []int{20}, detail: "the identity is not in the room", build: func(b *builder) {
		b.bob.expire(33*time.Second, 40*time.Second)
		b.bob.commitExpiry()
		b.bob.refuseResume(protocol.CodeSessionExpired)
	}},
	{checks: []int{20}, detail: "neither resumed nor refused", build: func(b *builder) { b.bob.expire(33*time.Second, 40*time.Second) }},
}

func TestEachCheckFailsByItself(t *testing.T) {
	covered := map[int]bool{}
	for _, h := range slices.Concat(singleCheckHistories, backendHistories, causeHistories, localHistories, messageHistories, attributeHistories, breakoutHistories) {
		require.Len(t, h.checks, 1)
		covered[h.checks[0]] = true
		t.Run(fmt.Sprint(h.checks[0], " ", h.detail), h.runTest)
	}
	assert.Len(t, covered, CheckCount)
}

func TestViolationsAreCappedAndHaveATimeline(t *testing.T) {
	b := newBuilder(t)
	b.killOwner()
	b.resumeAll()
	for range 10 {
		b.alice.record.RecordApplied(b.events[1])
	}
	result := b.finishRun()

	assert.Equal(t, 10, result.Checks[6].ViolationCount)
	assert.Equal(t, 10, result.SummarizePromises()[0].ViolationCount)
	require.Len(t, result.Violations, maxViolations)
	violation := result.Violations[0]
	assert.Equal(t, roomName, violation.Room)
	assert.Equal(t, "alice", violation.Participant)
	require.Len(t, violation.Timeline, 3)
	assert.Contains(t, violation.Timeline[0], `0.000s alice applied {"event":{"sequence":2,`)
	assert.Contains(t, violation.Timeline[1], "3.000s fault kill_node of node-0")
	assert.Contains(t, violation.Timeline[2], `3.000s alice applied {"event":{"sequence":2,`)
}
