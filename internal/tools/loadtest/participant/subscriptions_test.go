package participant

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestSubscriptionModeNeedsFewerRequests(t *testing.T) {
	for limit, expected := range map[int]bool{scenario.Unlimited: true, 20: true, 15: true, 14: false, 0: false} {
		plan := scenario.Participant{Group: &scenario.Group{VideoSubscriptions: limit}, RemoteVideoCount: 40, RemoteTrackCount: 50}
		assert.Equal(t, expected, newSubscriptionSet(plan, nil).isAutomatic, "limit %d", limit)
	}
	assert.False(t, newSubscriptionSet(scenario.NewObserver("class"), nil).isAutomatic)
}

// serverModel applies a subscriptionSet's requests as an owner would.
type serverModel struct {
	set                      *subscriptionSet
	live                     []protocol.Track
	isSubscribed, isDeclined map[string]bool
}

func (m *serverModel) applyChanges(t *rapid.T, changed []*remoteTrack) {
	for _, track := range changed {
		require.NotEqual(t, m.isSubscribed[track.id], track.isSubscribed, "request changes nothing")
		m.isSubscribed[track.id] = track.isSubscribed
	}
}

func (m *serverModel) publishTrack(t *rapid.T) {
	kind := rapid.SampledFrom([]protocol.TrackKind{protocol.KindVideo, protocol.KindAudio, protocol.KindScreen}).Draw(t, "kind")
	track := protocol.Track{ID: fmt.Sprint(len(m.isSubscribed)), Kind: kind}
	m.live, m.isSubscribed[track.ID] = append(m.live, track), m.set.isAutomatic
	m.applyChanges(t, m.set.updateTracks(m.live))
}

func (m *serverModel) unpublishTrack(t *rapid.T) {
	if len(m.live) > 0 {
		index := rapid.IntRange(0, len(m.live)-1).Draw(t, "index")
		m.live = slices.Delete(m.live, index, index+1)
		m.applyChanges(t, m.set.updateTracks(m.live))
	}
}

func (m *serverModel) toggleTrack(t *rapid.T) {
	changed := m.set.toggleRandomTrack()
	for _, track := range changed {
		m.isDeclined[track.id] = m.isSubscribed[track.id]
	}
	m.applyChanges(t, changed)
	m.applyChanges(t, m.set.updateTracks(m.live))
}

func (m *serverModel) checkSubscriptions(t *rapid.T) {
	eligibleCount, subscribedCount := 0, 0
	for _, track := range m.live {
		if track.Kind != protocol.KindVideo || m.isDeclined[track.ID] {
			require.NotEqual(t, m.isDeclined[track.ID], m.isSubscribed[track.ID])
			continue
		}
		eligibleCount++
		if m.isSubscribed[track.ID] {
			subscribedCount++
		}
	}
	require.Equal(t, min(eligibleCount, m.set.cameraLimit), subscribedCount)
}

func TestCameraSubscriptionsStayAtLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := &serverModel{isSubscribed: map[string]bool{}, isDeclined: map[string]bool{}, set: &subscriptionSet{
			isAutomatic: rapid.Bool().Draw(t, "automatic"), cameraLimit: rapid.IntRange(0, 2).Draw(t, "limit"),
			random: rand.New(rand.NewPCG(1, 2)),
		}}
		t.Repeat(map[string]func(*rapid.T){
			"publish": model.publishTrack, "unpublish": model.unpublishTrack, "toggle": model.toggleTrack, "": model.checkSubscriptions,
		})
	})
}
