package clientstate_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	ownerURL, standbyURL, thirdURL = "ws://owner", "ws://standby", "ws://third"

	firstEpoch, nextEpoch = 10, 20
	// joinGeneration identifies the first connection and its transport.
	joinGeneration = 1
	tick           = 50 * time.Millisecond
)

var (
	fingerprint = "sha-256 AB" + strings.Repeat(":AB", 31)
	microphone  = protocol.Track{ID: "microphone", Kind: protocol.KindAudio}
)

// fixture drives one Client on a virtual clock. The test supplies the messages of the nodes.
type fixture struct {
	t       *testing.T
	now     time.Time
	client  *clientstate.Client
	effects []clientstate.Effect
	// capabilities are those of every Welcome.
	capabilities []string
}

// newFixture returns a client that has joined at ownerURL, at sequence 1, with a connected transport.
func newFixture(t *testing.T) *fixture {
	return newFixtureWithSeeds(t, []string{ownerURL})
}

func newFixtureWithSeeds(t *testing.T, urls []string, capabilities ...string) *fixture {
	f := &fixture{t: t, capabilities: capabilities, now: time.Unix(1_800_000_000, 0), client: clientstate.New(clientstate.Config{
		URLs: urls, Join: protocol.Join{Tracks: []protocol.Track{microphone}},
		Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, 1)), MovesTransport: slices.Contains(capabilities, protocol.CapabilityMovingTransport),
	})}
	f.stepClient()
	hello := f.completeDial(f.listDialedURLs()[0])
	f.receiveWelcome(joinGeneration, firstEpoch, protocol.Welcome{
		Node:         buildNode(ownerURL),
		FallbackURLs: []string{standbyURL, thirdURL},
		Link:         &protocol.Link{URL: standbyURL},
		Participants: []protocol.Participant{{Identity: "alice", Tracks: hello.Join.Tracks}},
	})
	f.receiveFromOwner(protocol.ServerMessage{Negotiation: &protocol.Negotiation{Reply: f.answerOffer(hello.Offer)}})
	f.stepClient(clientstate.PathChanged{TransportID: joinGeneration, State: clientstate.PathConnected})
	require.Contains(t, f.effects, clientstate.StateChanged{State: clientstate.StateConnected})
	f.effects = nil
	return f
}

func buildNode(url string) protocol.Node {
	return protocol.Node{URL: url, Incarnation: "incarnation of " + url}
}

func buildMuteEvent(sequence uint64) protocol.Event {
	return protocol.Event{Sequence: sequence, Type: protocol.EventMuted, Identity: "alice", TrackID: microphone.ID}
}

func (f *fixture) stepClient(inputs ...clientstate.Input) {
	f.effects = append(f.effects, f.client.Step(f.now, inputs...)...)
}

// advanceTime steps the client with inputs on every tick of duration.
func (f *fixture) advanceTime(duration time.Duration, inputs ...clientstate.Input) {
	for range duration / tick {
		f.now = f.now.Add(tick)
		f.stepClient(inputs...)
	}
}

func buildReceived(generation uint64, epoch int64, message protocol.ServerMessage) clientstate.Received {
	message.Epoch = epoch
	return clientstate.Received{Generation: generation, Message: message}
}

func buildOwnerHeartbeat() clientstate.Received {
	return buildReceived(joinGeneration, firstEpoch, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
}

// receiveFromOwner delivers message on the connection of the join.
func (f *fixture) receiveFromOwner(message protocol.ServerMessage) {
	f.stepClient(buildReceived(joinGeneration, firstEpoch, message))
}

// receiveWelcome accepts the Hello of generation with a new transport.
func (f *fixture) receiveWelcome(generation uint64, epoch int64, welcome protocol.Welcome) {
	welcome.Room, welcome.Identity, welcome.Sequence, welcome.TransportID = "algebra", "alice", max(welcome.Sequence, 1), generation
	welcome.Capabilities = append(welcome.Capabilities, f.capabilities...)
	f.stepClient(buildReceived(generation, epoch, protocol.ServerMessage{Welcome: &welcome}))
}

// completeDial opens the first recorded Dial of url and returns the Hello sent on it.
func (f *fixture) completeDial(url string) *protocol.Hello {
	f.t.Helper()
	index := slices.Index(f.listDialedURLs(), url)
	require.NotEqual(f.t, -1, index, "no Dial of %s", url)
	generation := filterEffects[clientstate.Dial](f)[index].Generation
	f.stepClient(clientstate.Opened{Generation: generation})
	return f.getLastMessage(generation).Hello
}

func newServerNegotiator() *negotiation.Negotiator {
	return negotiation.New(negotiation.Config{
		Role: negotiation.Impolite, Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(2, 2)),
		Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:5000")},
	})
}

func (f *fixture) answerOffer(offer *protocol.Offer) *protocol.OfferReply {
	output, err := newServerNegotiator().Receive(protocol.Negotiation{Offer: offer})
	require.NoError(f.t, err)
	return output.Message.Reply
}

func (f *fixture) listDialedURLs() (urls []string) {
	for _, dial := range filterEffects[clientstate.Dial](f) {
		urls = append(urls, dial.URL)
	}
	return urls
}

func (f *fixture) getLastMessage(generation uint64) (message protocol.ClientMessage) {
	for _, send := range filterEffects[clientstate.Send](f) {
		if send.Generation == generation {
			message = send.Message
		}
	}
	return message
}

func filterEffects[T clientstate.Effect](f *fixture) (matches []T) {
	for _, effect := range f.effects {
		if match, ok := effect.(T); ok {
			matches = append(matches, match)
		}
	}
	return matches
}
