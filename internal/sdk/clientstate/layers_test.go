package clientstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func (f *fixture) listPreferenceGenerations() (generations []uint64) {
	for _, send := range filterEffects[clientstate.Send](f) {
		if send.Message.Preferences != nil {
			generations = append(generations, send.Generation)
		}
	}
	return generations
}

func TestPreferencesFollowEachWelcomeThatHasTheCapability(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	f.stepClient(clientstate.SetPreferences{Preferences: &protocol.Preferences{}})
	require.Empty(t, f.listPreferenceGenerations(), "neither node has the capability")

	f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL), Capabilities: []string{protocol.CapabilityLayers}})
	require.Equal(t, []uint64{generation}, f.listPreferenceGenerations())
	for range 10 {
		f.stepClient(clientstate.SetPreferences{Preferences: &protocol.Preferences{}})
	}
	f.advanceTime(300 * time.Millisecond)
	require.Equal(t, []uint64{generation, generation}, f.listPreferenceGenerations(), "changes are merged")
}

func TestLayerDemandIsThatOfTheActiveLink(t *testing.T) {
	f := newFixture(t)
	generation := f.connectStandby()
	camera := protocol.Track{ID: "camera", Kind: protocol.KindVideo}
	f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: &camera}, LayerCount: 3})
	buildLayers := func(counts map[string]int) protocol.ServerMessage {
		return protocol.ServerMessage{Layers: &protocol.Layers{Counts: counts}}
	}
	listCounts := func() (counts []int) {
		for _, demand := range filterEffects[clientstate.LayerDemandChanged](f) {
			counts = append(counts, demand.LayerCount)
		}
		return counts
	}
	require.Equal(t, []int{1}, listCounts(), "the owner lacks the capability")
	f.receiveFromOwner(buildLayers(map[string]int{camera.ID: 2}))
	require.Equal(t, []int{1, 2}, listCounts())

	f.receiveWelcome(generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL), Capabilities: []string{protocol.CapabilityLayers}})
	f.receiveFromOwner(buildLayers(map[string]int{camera.ID: 1}))
	require.Equal(t, []int{1, 2}, listCounts(), "the new owner has not decided")
	f.stepClient(buildReceived(generation, nextEpoch, buildLayers(map[string]int{camera.ID: 3})))
	require.Equal(t, []int{1, 2, 3}, listCounts())
}
