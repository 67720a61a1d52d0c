package replica_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

func isOffer(message protocol.ServerMessage) bool {
	return message.Negotiation != nil && message.Negotiation.Offer != nil
}

func TestOfferIsSentAlthoughEveryStepPublishesACommit(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	f.writesBlocked = true
	f.stepOwner(alice.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionSubscribe, TrackID: "bob"}))
	require.True(t, f.owner.Step(f.now, replica.WriteResult{Epoch: f.epoch}, bob.buildMute(1)).NeedsStep)

	effects := f.owner.Step(f.now.Add(tick), replica.WriteResult{Epoch: f.epoch}, bob.buildMute(2))
	require.True(t, slices.ContainsFunc(effects.Sends, func(send replica.Send) bool { return isOffer(send.Message) }))
}

func TestOfferWaitsBrieflyForTheNextTrackChange(t *testing.T) {
	for name, test := range map[string]struct {
		finish             func(*fixture)
		expectedTrackCount int
	}{
		"fast store": {(*fixture).unblockWrites, 2},
		"slow store": {func(f *fixture) { f.advanceTime(tick) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			alice := f.sendHello("alice", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
			f.writesBlocked = true
			f.joinRoom("bob")
			f.joinRoom("carol")
			f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
			require.Len(t, alice.events, 1)
			require.False(t, slices.ContainsFunc(alice.messages, isOffer))

			test.finish(f)
			require.Len(t, alice.messages[slices.IndexFunc(alice.messages, isOffer)].Negotiation.Offer.Tracks, test.expectedTrackCount)
		})
	}
}

func TestSubscriberInARoomWithoutTracksIsOfferedAnIdleSection(t *testing.T) {
	f := newFixture(t)
	subscriber := f.openConnection("alice", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
	observer := f.openConnection("bob", protocol.Hello{Join: &protocol.Join{}, Generation: 1})
	f.advanceTime(tick)
	require.False(t, slices.ContainsFunc(subscriber.messages, isOffer))

	f.advanceTime(time.Second)
	offers := slices.DeleteFunc(subscriber.messages, func(message protocol.ServerMessage) bool { return !isOffer(message) })
	require.Len(t, offers, 1)
	require.Contains(t, offers[0].Negotiation.Offer.SDP, "a=recvonly")
	require.False(t, slices.ContainsFunc(observer.messages, isOffer))
}

func TestRenewedSubscriptionDoesNotResumeAnEndingStream(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("bob")
	alice := f.openConnection("alice", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
	negotiator := negotiation.New(negotiation.Config{Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, 1))})
	answerLastOffer := func() {
		offers := slices.DeleteFunc(slices.Clone(alice.messages), func(message protocol.ServerMessage) bool { return !isOffer(message) })
		output, err := negotiator.Receive(*offers[len(offers)-1].Negotiation)
		require.NoError(t, err)
		f.stepOwner(replica.Receive{Connection: alice.id, Message: protocol.ClientMessage{Negotiation: output.Message}})
	}
	answerLastOffer()
	require.Len(t, f.table.Transports[1].Downlinks, 1)

	f.stepOwner(alice.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionUnsubscribe, TrackID: "bob"}))
	f.stepOwner(alice.buildRequest(protocol.Request{ID: 2, Action: protocol.ActionSubscribe, TrackID: "bob"}))
	require.Empty(t, f.table.Transports[1].Downlinks)

	answerLastOffer()
	answerLastOffer()
	require.Len(t, f.table.Transports[1].Downlinks, 1)
}

func TestNewOwnerAnswersAResumeBeforeItOffers(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("bob")
	f.sendHello("alice", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
	f.startOwner(replica.Config{})

	messages := f.resumeSession("alice", 2, protocol.Resume{}).messages
	messages = slices.DeleteFunc(messages, func(message protocol.ServerMessage) bool { return message.Negotiation == nil })
	require.Len(t, messages, 2)
	require.NotNil(t, messages[0].Negotiation.Reply)
	require.Nil(t, messages[0].Negotiation.Offer)
	require.Len(t, messages[1].Negotiation.Offer.Tracks, 1)
}
