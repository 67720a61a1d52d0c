package negotiation

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

var roleNames = []string{Polite: "client", Impolite: "server"}

// legalTransitions is the JSEP state diagram without provisional answers.
var legalTransitions = map[Operation][2]State{
	LocalOffer:   {Stable, HaveLocalOffer},
	RemoteAnswer: {HaveLocalOffer, Stable},
	Rollback:     {HaveLocalOffer, Stable},
	RemoteOffer:  {Stable, HaveRemoteOffer},
	LocalAnswer:  {HaveRemoteOffer, Stable},
}

// harness connects a client and a server by ordered queues, and checks the invariants on every Output.
type harness struct {
	t            testing.TB
	peers        [2]peer // indexed by Role
	disconnected bool
}

// peer is a Negotiator and what the harness has observed of it.
type peer struct {
	*Negotiator
	randomSource *rand.PCG
	inbox        []protocol.Negotiation
	state        State
	// expectedIDs is the intent, and rejectedIDs is the part of it that was reported as rejected.
	expectedIDs, rejectedIDs []string
	// outcomes[i] is how this peer's offer i+1 ended. replies holds the outcomes that it sent.
	outcomes []protocol.OfferOutcome
	replies  map[uint64]protocol.OfferOutcome
}

func newHarness(t testing.TB) *harness {
	return &harness{t: t, peers: [2]peer{newPeer(Polite), newPeer(Impolite, netip.MustParseAddrPort("127.0.0.1:7900"))}}
}

func newPeer(role Role, candidates ...netip.AddrPort) peer {
	randomSource := rand.NewPCG(1, uint64(role))
	config := Config{
		Role: role, Candidates: candidates, Random: rand.New(randomSource),
		Fingerprint: fmt.Sprintf("sha-256 %02d", role) + strings.Repeat(":AB", 31),
	}
	return peer{Negotiator: New(config), randomSource: randomSource, state: Stable, replies: map[uint64]protocol.OfferOutcome{}}
}

func getOtherRole(role Role) Role { return Impolite - role }

// buildTracks returns a video track for each id that starts with "v", and otherwise an audio track.
func buildTracks(ids ...string) (tracks []Track) {
	for _, id := range ids {
		tracks = append(tracks, Track{ID: id, Codec: codec.GetDefault(strings.HasPrefix(id, "v"))})
	}
	return tracks
}

func generateIDs(prefix string, count int) (ids []string) {
	for index := range count {
		ids = append(ids, fmt.Sprint(prefix, index))
	}
	return ids
}

func listTrackIDs(streams []table.Stream) (ids []string) {
	for _, stream := range streams {
		ids = append(ids, stream.TrackID)
	}
	return ids
}

func parseSDP(t testing.TB, text string) sdp.Description {
	description, err := sdp.Parse(text)
	require.NoError(t, err)
	return description
}

func (h *harness) setIntent(role Role, ids ...string) Output {
	p := &h.peers[role]
	p.expectedIDs = ids
	p.rejectedIDs = slices.DeleteFunc(p.rejectedIDs, func(id string) bool { return !slices.Contains(ids, id) })
	p.SetIntent(buildTracks(ids...))
	if h.disconnected {
		return Output{}
	}
	return h.recordOutput(role, p.Negotiate())
}

// deliverMessage passes the oldest message in role's inbox to it.
func (h *harness) deliverMessage(role Role) Output {
	p := &h.peers[role]
	sending, receiving := p.Sending(), p.Receiving()
	output, err := p.Receive(p.inbox[0])
	require.NoError(h.t, err)
	p.inbox = p.inbox[1:]
	if !slices.Equal(sending, p.Sending()) || !slices.Equal(receiving, p.Receiving()) {
		require.True(h.t, output.StreamsChanged)
	}
	return h.recordOutput(role, output)
}

func (h *harness) cutConnection() {
	h.disconnected = true
	h.peers[Polite].inbox, h.peers[Impolite].inbox = nil, nil
}

func (h *harness) resumeConnection() (client, server Output) {
	h.disconnected = false
	return h.recordOutput(Polite, h.peers[Polite].Resend()), h.recordOutput(Impolite, h.peers[Impolite].Resend())
}

func (h *harness) isIdle() bool {
	return !h.disconnected && len(h.peers[Polite].inbox)+len(h.peers[Impolite].inbox) == 0
}

// deliverAll delivers messages until none is left, and checks convergence.
func (h *harness) deliverAll() {
	for step := 0; !h.isIdle(); step++ {
		require.Less(h.t, step, 100, "negotiation does not terminate")
		if role := Role(step % 2); len(h.peers[role].inbox) > 0 {
			h.deliverMessage(role)
		}
	}
	h.checkConvergence()
}

func (h *harness) recordOutput(role Role, output Output) Output {
	p, other := &h.peers[role], &h.peers[getOtherRole(role)]
	for _, transition := range output.Transitions {
		h.recordTransition(role, transition)
	}
	require.True(h.t, (p.state == Stable) == (p.PendingOfferID() == 0), "PendingOfferID contradicts the transitions")
	p.rejectedIDs = append(p.rejectedIDs, output.RejectedTrackIDs...)
	if output.Message == nil {
		return output
	}
	if reply := output.Message.Reply; reply != nil {
		if previous, repeated := p.replies[reply.OfferID]; repeated {
			require.Equal(h.t, previous, reply.Outcome, "an offer has two outcomes")
		}
		p.replies[reply.OfferID] = reply.Outcome
	}
	other.inbox = append(other.inbox, *output.Message)
	return output
}

func (h *harness) recordTransition(role Role, transition Transition) {
	p := &h.peers[role]
	if transition.From != p.state || legalTransitions[transition.Operation] != [2]State{transition.From, transition.To} {
		h.t.Fatalf("illegal transition %+v in state %s", transition, p.state)
	}
	p.state = transition.To
	switch transition.Operation {
	case RemoteAnswer:
		p.outcomes = append(p.outcomes, protocol.OfferAnswered)
	case Rollback:
		require.True(h.t, role == Polite || transition.Cause == protocol.OfferRejected, "the server rolled back in a collision")
		p.outcomes = append(p.outcomes, transition.Cause)
	default:
		return
	}
	require.Equal(h.t, uint64(len(p.outcomes)), transition.OfferID, "each offer must end once, in id order")
}

// checkConvergence requires that both sides are stable, send their intent, agree on every outcome,
// and have descriptions that mirror each other.
func (h *harness) checkConvergence() {
	for role, p := range h.peers {
		other := h.peers[getOtherRole(Role(role))]
		require.Equal(h.t, Stable, p.state)
		require.Nil(h.t, p.Negotiate().Message)
		require.Equal(h.t, slices.Sorted(slices.Values(p.expectedIDs)),
			slices.Sorted(slices.Values(append(listTrackIDs(p.Sending()), p.rejectedIDs...))))
		require.Equal(h.t, p.Sending(), other.Receiving())
		require.Equal(h.t, p.listMids(), other.listMids())
		if remote, known := p.Remote(); known || len(p.sections) > 0 {
			require.Equal(h.t, other.Local(), remote)
		}
		for index, outcome := range p.outcomes {
			// Only a collided offer can end without having reached the peer.
			reply, replied := other.replies[uint64(index+1)]
			require.True(h.t, reply == outcome || (!replied && outcome == protocol.OfferCollided), "outcomes differ")
		}
	}
}

func (p peer) listMids() (mids []string) {
	for _, s := range p.sections {
		mids = append(mids, s.mid)
	}
	return mids
}
