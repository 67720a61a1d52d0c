package owner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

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
			f.stepOwner(owner.WriteResult{Err: f.executeWrite()})
			isOffer := func(message protocol.ServerMessage) bool {
				return message.Negotiation != nil && message.Negotiation.Offer != nil
			}
			require.Len(t, alice.events, 1)
			require.False(t, slices.ContainsFunc(alice.messages, isOffer))

			test.finish(f)
			require.Len(t, alice.messages[slices.IndexFunc(alice.messages, isOffer)].Negotiation.Offer.Tracks, test.expectedTrackCount)
		})
	}
}
