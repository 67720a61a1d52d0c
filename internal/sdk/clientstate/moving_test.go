package clientstate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// firstVersion is that of the joined transport after the owner's answer.
var firstVersion = protocol.TransportVersion{TransportID: joinGeneration, Version: 1}

// newMovableFixture returns a client whose transport has a checked path to the standby, and the generation of that link.
func newMovableFixture(t *testing.T) (f *fixture, generation uint64) {
	f = newFixtureWithSeeds(t, []string{ownerURL}, protocol.CapabilityMovingTransport)
	generation = f.connectStandby()
	continuation := &protocol.Continuation{TransportID: joinGeneration, Candidates: []string{"127.0.0.2:5000"}}
	f.stepClient(buildReceived(generation, 0, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Continues: continuation}}))
	require.Len(t, filterEffects[clientstate.CheckStandbyPath](f), 1)
	require.Nil(t, f.getLastMessage(generation).Ping, "the version needs an answered path")
	f.stepClient(clientstate.StandbyPathChanged{TransportID: joinGeneration, URL: standbyURL, IsAnswered: true})
	require.Equal(t, firstVersion, f.getLastMessage(generation).Ping.Movable)
	f.effects = nil
	return f, generation
}

func buildMove(generation uint64, version protocol.TransportVersion) clientstate.Received {
	return buildReceived(generation, 0, protocol.ServerMessage{Move: &version})
}

func (f *fixture) listSent(generation uint64, matches func(protocol.ClientMessage) bool) (messages []protocol.ClientMessage) {
	for _, send := range filterEffects[clientstate.Send](f) {
		if send.Generation == generation && matches(send.Message) {
			messages = append(messages, send.Message)
		}
	}
	return messages
}

func TestMoveKeepsTheTransportAndEndsTheSecondOne(t *testing.T) {
	for _, isMediaFirst := range []bool{false, true} {
		f, generation := newMovableFixture(t)
		if isMediaFirst {
			f.stepClient(clientstate.TransportMoved{TransportID: joinGeneration, URL: standbyURL})
		}
		f.stepClient(buildMove(generation, firstVersion), buildActivation(generation))
		require.Len(t, filterEffects[clientstate.MoveTransport](f), 1)
		require.Len(t, f.listSent(generation, func(message protocol.ClientMessage) bool { return message.Moved != nil }), 1)
		selections := filterEffects[clientstate.SelectTransports](f)
		require.Equal(t, clientstate.SelectTransports{SendID: joinGeneration, URL: standbyURL, Activation: standbyActivation}, selections[len(selections)-1])
		require.Empty(t, filterEffects[clientstate.CloseTransport](f))

		f.advanceTime(25*tick, buildOwnerHeartbeat(), buildActivation(generation))
		require.Equal(t, []clientstate.CloseTransport{{TransportID: generation}}, filterEffects[clientstate.CloseTransport](f))
		require.Empty(t, filterEffects[clientstate.Close](f), "the owner still carries the session")
		require.Empty(t, filterEffects[clientstate.StateChanged](f))
	}
}

func TestMoveWithAnotherVersionLeadsToANewTransport(t *testing.T) {
	f, generation := newMovableFixture(t)
	f.stepClient(buildMove(generation, protocol.TransportVersion{TransportID: joinGeneration, Version: 2}))
	require.Contains(t, f.effects, clientstate.CloseTransport{TransportID: joinGeneration})
	require.Zero(t, f.completeDial(standbyURL).Resume.TransportID)
}

func TestOwnerThatReversesAMoveGetsANewTransport(t *testing.T) {
	f, generation := newMovableFixture(t)
	f.stepClient(buildMove(generation, firstVersion), buildActivation(generation))
	f.receiveWelcome(joinGeneration, nextEpoch, protocol.Welcome{Node: buildNode(ownerURL)})
	require.Empty(t, filterEffects[clientstate.Attached](f))
	require.Zero(t, f.completeDial(ownerURL).Resume.TransportID)
}

func TestClientVotesForOneReplicaOfEachGrant(t *testing.T) {
	f, generation := newMovableFixture(t)
	listVotes := func(generation uint64, epoch int64, numbers ...uint32) (votes []uint32) {
		f.effects = nil
		for _, number := range numbers {
			f.stepClient(buildReceived(generation, epoch, protocol.ServerMessage{Ballot: &protocol.Ballot{TransportID: joinGeneration, Number: number}}))
		}
		for _, message := range f.listSent(generation, func(message protocol.ClientMessage) bool { return message.Vote != nil }) {
			votes = append(votes, message.Vote.Number)
		}
		return votes
	}
	require.Empty(t, listVotes(generation, 0, 5), "the standby does not have the transport")
	require.Equal(t, []uint32{4, 4}, listVotes(joinGeneration, firstEpoch, 4, 4, 2))
	f.stepClient(buildMove(generation, firstVersion), buildActivation(generation))
	require.Equal(t, []uint32{7}, listVotes(generation, 0, 5, 7, 6))
	require.Empty(t, listVotes(joinGeneration, firstEpoch, 8))
}

func TestPreviousOwnerOfAPlannedMoveIsDialedWithoutDelay(t *testing.T) {
	for _, isPlanned := range []bool{false, true} {
		f, generation := newMovableFixture(t)
		f.receiveFromOwner(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Link: &protocol.Link{URL: standbyURL, Urgent: isPlanned}}})
		f.stepClient(buildMove(generation, firstVersion))
		f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL), TransportID: joinGeneration, Link: &protocol.Link{URL: ownerURL}})
		f.advanceTime(tick)
		require.Len(t, filterEffects[clientstate.Attached](f), 1)
		require.Equal(t, isPlanned, slices.Contains(f.listDialedURLs(), ownerURL))
	}
}
