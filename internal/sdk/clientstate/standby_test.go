package clientstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

var standbyActivation = protocol.Activation{Epoch: firstEpoch, Number: 1}

// connectStandby completes the link to the standby, and clears the recorded effects.
func (f *fixture) connectStandby() (generation uint64) {
	f.advanceTime(1200*time.Millisecond, buildOwnerHeartbeat())
	hello := f.completeDial(standbyURL)
	require.True(f.t, hello.Passive)
	f.receiveWelcome(hello.Generation, 0, protocol.Welcome{Node: buildNode(standbyURL)})
	f.stepClient(buildReceived(hello.Generation, 0, protocol.ServerMessage{Negotiation: &protocol.Negotiation{Reply: f.answerOffer(hello.Offer)}}))
	f.stepClient(clientstate.PathChanged{TransportID: hello.Generation, State: clientstate.PathConnected})
	f.effects = nil
	return hello.Generation
}

func buildActivation(generation uint64) clientstate.Received {
	return buildReceived(generation, 0, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Activation: standbyActivation}})
}

func (f *fixture) listSendURLs() (urls []string) {
	for _, selection := range filterEffects[clientstate.SelectTransports](f) {
		if len(urls) == 0 || urls[len(urls)-1] != selection.URL {
			urls = append(urls, selection.URL)
		}
	}
	return urls
}

func TestActivationOnEitherPathMovesMediaAtOnce(t *testing.T) {
	for _, isOnMediaPath := range []bool{false, true} {
		f := newFixture(t)
		generation := f.connectStandby()
		if isOnMediaPath {
			f.stepClient(clientstate.Activated{TransportID: generation, Activation: standbyActivation})
		} else {
			f.stepClient(buildActivation(generation))
		}
		require.Equal(t, []string{standbyURL}, f.listSendURLs())
		require.Equal(t, standbyActivation, f.getLastMessage(joinGeneration).Ping.Activation)
	}
}

func TestActivatedStandbyServesTheSessionUntilItsClaim(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.stepClient(clientstate.Closed{Generation: joinGeneration}, buildActivation(generation))
	f.submitMutes(1)
	f.advanceTime(time.Minute, buildActivation(generation))
	require.NotContains(t, f.listDialedURLs(), standbyURL)
	require.Contains(t, f.listDialedURLs(), thirdURL, "the standby may be the only node without the store")

	f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL)})
	require.Len(t, filterEffects[clientstate.Attached](f), 1)
	require.True(t, f.hasSentRequest(generation))
	require.Empty(t, filterEffects[clientstate.StateChanged](f))
	require.Equal(t, []clientstate.CloseTransport{{TransportID: joinGeneration}}, filterEffects[clientstate.CloseTransport](f))
}

func (f *fixture) hasSentRequest(generation uint64) bool {
	for _, send := range filterEffects[clientstate.Send](f) {
		if send.Generation == generation && send.Message.Request != nil {
			return true
		}
	}
	return false
}

func TestClientReturnsToTheOwnerIfTheActivatedStandbyFails(t *testing.T) {
	f := newFixture(t)
	f.stepClient(buildActivation(f.connectStandby()))
	f.advanceTime(time.Second, buildOwnerHeartbeat())
	require.Equal(t, []string{standbyURL, ownerURL}, f.listSendURLs())
}

func TestClientDoesNotReturnToAnEarlierEpoch(t *testing.T) {
	f := newFixture(t)
	f.receiveWelcome(f.connectStandby(), nextEpoch, protocol.Welcome{Node: buildNode(standbyURL), Link: &protocol.Link{URL: ownerURL}})
	f.advanceTime(5*time.Second, buildOwnerHeartbeat())
	require.Equal(t, []string{standbyURL}, f.listSendURLs())
}

func TestSuspicionCostsOnlyAPingOnTheStandbyLink(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.advanceTime(silenceTimeout)
	require.Equal(t, &protocol.Ping{NeedsOwner: true, OwnerSilent: true}, f.getLastMessage(generation).Ping)
	require.NotContains(t, f.listDialedURLs(), standbyURL)

	f.stepClient(buildOwnerHeartbeat())
	require.Equal(t, &protocol.Ping{Sequence: 1}, f.getLastMessage(generation).Ping)
}

func TestShortSilenceIsNoSuspicionWhileMediaArrives(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.advanceTime(time.Second-tick, clientstate.MediaReceived{})
	require.Empty(t, f.listDialedURLs())
	f.advanceTime(tick, clientstate.MediaReceived{})
	require.Equal(t, &protocol.Ping{NeedsOwner: true}, f.getLastMessage(generation).Ping)
}

func TestPlannedMoveKeepsThePreviousLinkForLatePackets(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.receiveFromOwner(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Link: &protocol.Link{URL: standbyURL, Urgent: true}}})
	require.Equal(t, standbyURL, f.getLastMessage(joinGeneration).Ping.ReadyURL)
	f.stepClient(buildReceived(joinGeneration, 0, protocol.ServerMessage{NewOwner: &protocol.Redirect{Node: buildNode(standbyURL), Epoch: nextEpoch}}))
	f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL)})

	heartbeat := buildReceived(generation, nextEpoch, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
	f.advanceTime(3*time.Second-tick, heartbeat)
	require.Empty(t, filterEffects[clientstate.CloseTransport](f))
	f.advanceTime(tick, heartbeat)
	require.Equal(t, []clientstate.CloseTransport{{TransportID: joinGeneration}}, filterEffects[clientstate.CloseTransport](f))
	require.Empty(t, f.listDialedURLs())
	require.Empty(t, filterEffects[clientstate.StateChanged](f))
}

func TestEnteringAGroupClosesTheLinkToAPreviousOwner(t *testing.T) {
	for action, expectedCount := range map[protocol.Action]int{protocol.ActionEnterGroup: 1, protocol.ActionMute: 0} {
		f := newFixture(t)
		generation := f.connectStandby()
		f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL), Capabilities: []string{protocol.CapabilityMessages}})
		f.stepClient(clientstate.Submit{Request: protocol.Request{Action: action, Group: "red", TrackID: microphone.ID}})
		f.advanceTime(100 * time.Millisecond)
		require.Empty(t, filterEffects[clientstate.CloseTransport](f))
		f.stepClient(buildReceived(generation, nextEpoch, protocol.ServerMessage{Outcome: &protocol.Outcome{RequestID: 1}}))
		require.Len(t, filterEffects[clientstate.Completed](f), 1)
		require.Len(t, filterEffects[clientstate.CloseTransport](f), expectedCount)
	}
}
