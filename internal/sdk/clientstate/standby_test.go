package clientstate_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// connectStandby completes the standby's connection and transport, and clears the recorded effects.
func (f *fixture) connectStandby() (generation uint64) {
	f.advanceTime(2*time.Second, buildOwnerHeartbeat())
	hello := f.completeDial(standbyURL)
	require.Equal(f.t, &protocol.StandbyRequest{Room: "algebra", Ticket: "ticket"}, hello.Standby)
	f.stepClient(buildReceived(hello.Generation, 0, protocol.ServerMessage{StandbyAnswer: f.answerOffer(hello.Offer)}))
	f.stepClient(clientstate.PathChanged{TransportID: hello.Generation, State: clientstate.PathConnected})
	f.effects = nil
	return hello.Generation
}

// startPlannedHandover moves the session to its standby, in the phase HandoverPrepare.
func (f *fixture) startPlannedHandover() (generation uint64) {
	generation = f.connectStandby()
	f.receiveFromOwner(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Standby: &protocol.Standby{URL: standbyURL, Urgent: true}}})
	require.Equal(f.t, &protocol.Ping{Sequence: 1, StandbyURL: standbyURL}, f.getLastMessage(joinGeneration).Ping)
	f.stepClient(buildReceived(generation, nextEpoch, protocol.ServerMessage{Promotion: true}))
	f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL), Handover: protocol.HandoverPrepare})
	return generation
}

func TestResumeUsesTheStandbyConnectionAndTransport(t *testing.T) {
	for name, triggerResume := range map[string]func(*fixture, uint64){
		"silence":       func(f *fixture, _ uint64) { f.advanceTime(silenceTimeout) },
		"closed socket": func(f *fixture, _ uint64) { f.stepClient(clientstate.Closed{Generation: joinGeneration}) },
		"promotion": func(f *fixture, generation uint64) {
			f.stepClient(buildReceived(generation, nextEpoch, protocol.ServerMessage{Promotion: true}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			generation := f.connectStandby()
			triggerResume(f, generation)
			require.NotContains(t, f.listDialedURLs(), standbyURL)
			hello := f.getLastMessage(generation).Hello
			require.NotNil(t, hello.Resume)
			require.Equal(t, generation, hello.Generation)

			f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL)})
			require.Contains(t, f.effects, clientstate.SelectTransports{CurrentID: generation})
			require.Equal(t, []clientstate.CloseTransport{{TransportID: joinGeneration}}, filterEffects[clientstate.CloseTransport](f))
		})
	}
}

func TestMessageFromTheOwnerWithdrawsTheResumeAndKeepsTheStandby(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.advanceTime(silenceTimeout)
	firstOffer := f.getLastMessage(generation).Hello.Offer
	f.stepClient(buildOwnerHeartbeat())
	require.True(t, f.getLastMessage(generation).Withdraw)
	require.NotContains(t, f.effects, clientstate.Close{Generation: generation})

	f.advanceTime(silenceTimeout)
	require.Equal(t, *firstOffer, *f.getLastMessage(generation).Hello.Offer)
}

func TestWelcomeThatCrossesAWithdrawalClosesTheStandby(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.advanceTime(silenceTimeout)
	f.stepClient(buildOwnerHeartbeat())
	f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL)})
	require.Contains(t, f.effects, clientstate.Close{Generation: generation})
	require.Empty(t, filterEffects[clientstate.Attached](f))
}

func TestPlannedHandoverKeepsBothTransportsThroughTheSwitch(t *testing.T) {
	f := newFixture(t)
	generation := f.startPlannedHandover()
	require.True(t, f.getLastMessage(generation).Ping.MediaReady)
	f.stepClient(buildReceived(generation, nextEpoch, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Handover: protocol.HandoverSwitch}}))
	require.Equal(t, []clientstate.SelectTransports{
		{CurrentID: generation, PreviousID: joinGeneration},
		{CurrentID: generation, PreviousID: joinGeneration, Switching: true},
	}, filterEffects[clientstate.SelectTransports](f))
	require.Empty(t, filterEffects[clientstate.CloseTransport](f))
	require.Empty(t, filterEffects[clientstate.StateChanged](f))
}

func TestPreviousTransportIsClosedBeforeALaterEventIsApplied(t *testing.T) {
	f := newFixture(t)
	generation := f.startPlannedHandover()
	effects := f.client.Step(f.now,
		buildReceived(generation, nextEpoch, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Handover: protocol.HandoverNone}}),
		buildReceived(generation, nextEpoch, protocol.ServerMessage{Events: []protocol.Event{buildMuteEvent(2)}}),
	)
	eventIndex := slices.IndexFunc(effects, func(effect clientstate.Effect) bool {
		return reflect.DeepEqual(effect, clientstate.Applied{Event: buildMuteEvent(2)})
	})
	require.Positive(t, eventIndex)
	require.Contains(t, effects[:eventIndex], clientstate.CloseTransport{TransportID: joinGeneration})
}

// replayDuringHandover returns a client to which a new owner has replayed bob's join and then events, all from the old owner.
func replayDuringHandover(t *testing.T, events ...protocol.Event) *fixture {
	bob := protocol.Participant{Identity: "bob", Tracks: []protocol.Track{{ID: "camera", Kind: protocol.KindVideo}}}
	events = slices.Insert(events, 0, protocol.Event{Type: protocol.EventJoined, Identity: "bob", Participant: &bob})
	for index := range events {
		events[index].Sequence, events[index].Epoch = uint64(index+2), firstEpoch
	}
	f := newFixture(t)
	generation := f.connectStandby()
	f.stepClient(buildReceived(generation, nextEpoch, protocol.ServerMessage{Promotion: true}))
	f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL), Handover: protocol.HandoverPrepare, Sequence: uint64(len(events) + 1)})
	f.stepClient(buildReceived(generation, nextEpoch, protocol.ServerMessage{Events: events}))
	require.Empty(t, filterEffects[clientstate.CloseTransport](f))
	return f
}

func TestReplayedUnsubscribeStopsOnlyItsTrackOnThePreviousTransport(t *testing.T) {
	f := replayDuringHandover(t,
		protocol.Event{Type: protocol.EventUnsubscribed, Identity: "bob", TrackID: microphone.ID},
		protocol.Event{Type: protocol.EventUnsubscribed, Identity: "alice", TrackID: "camera"},
		protocol.Event{Type: protocol.EventSubscribed, Identity: "bob", TrackID: microphone.ID})
	require.Equal(t, []clientstate.StopReceiving{{TransportID: joinGeneration, TrackID: "camera"}}, filterEffects[clientstate.StopReceiving](f))
}

func TestReplayedResubscribeKeepsItsTrackOnThePreviousTransport(t *testing.T) {
	f := replayDuringHandover(t,
		protocol.Event{Type: protocol.EventUnsubscribed, Identity: "alice", TrackID: "camera"},
		protocol.Event{Type: protocol.EventSubscribed, Identity: "alice", TrackID: "camera"})
	require.Empty(t, filterEffects[clientstate.StopReceiving](f))
}

func TestPublisherSwitchesAfterATimeoutWithoutTheSwitchPhase(t *testing.T) {
	f := newFixture(t)
	generation := f.startPlannedHandover()
	heartbeat := buildReceived(generation, nextEpoch, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Handover: protocol.HandoverPrepare}})
	switching := clientstate.SelectTransports{CurrentID: generation, PreviousID: joinGeneration, Switching: true}
	f.advanceTime(1200*time.Millisecond-tick, heartbeat)
	require.NotContains(t, f.effects, switching)

	f.advanceTime(tick, heartbeat)
	require.Contains(t, f.effects, switching)
	require.Empty(t, filterEffects[clientstate.CloseTransport](f))
}
