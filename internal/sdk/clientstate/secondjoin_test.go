package clientstate_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestSecondJoinWelcomeAtALaterSequenceLeadsToAResume(t *testing.T) {
	const balancerURL = "ws://balancer"
	f := &fixture{t: t, now: time.Unix(1_800_000_000, 0), client: clientstate.New(clientstate.Config{
		URLs: []string{balancerURL}, Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, 1)),
	})}
	welcome := protocol.Welcome{
		Node: buildNode(ownerURL), Participants: []protocol.Participant{{Identity: "alice", Tracks: []protocol.Track{microphone}}},
	}
	// After a redirect, the first dials of the owner do not open, so the balancer's second connection is the older one.
	f.stepClient()
	f.stepClient(buildReceived(f.completeDial(balancerURL).Generation, 0, protocol.ServerMessage{
		Redirect: &protocol.Redirect{Node: welcome.Node, Epoch: firstEpoch},
	}))
	f.effects = nil
	f.advanceTime(600 * time.Millisecond)
	first := f.completeDial(balancerURL)
	f.effects = nil
	f.advanceTime(500 * time.Millisecond)
	second := f.completeDial(ownerURL)
	require.NotNil(t, second.Join)
	require.Greater(t, second.Generation, first.Generation)

	f.receiveWelcome(first.Generation, firstEpoch, welcome)
	f.effects = nil
	f.stepClient(clientstate.Closed{Generation: first.Generation})
	welcome.Sequence = 2
	f.receiveWelcome(second.Generation, firstEpoch, welcome)
	require.Contains(t, f.effects, clientstate.Close{Generation: second.Generation})

	f.advanceTime(500 * time.Millisecond)
	resume := f.completeDial(ownerURL)
	require.EqualValues(t, 1, resume.Resume.Sequence)
	f.receiveWelcome(resume.Generation, firstEpoch, welcome)
	f.stepClient(buildReceived(resume.Generation, firstEpoch, protocol.ServerMessage{Events: []protocol.Event{buildMuteEvent(2)}}))
	require.Contains(t, f.effects, clientstate.Applied{Event: buildMuteEvent(2)})
}
