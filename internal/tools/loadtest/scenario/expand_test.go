package scenario

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const randomFaultsText = `
duration: 30m
rooms: [{count: 20, size: {min: 2, max: 9}}]
events:
  - {at: 0s, action: random_faults, for: 30m, mean_interval: 4s}
  - {at: 0s, action: random_faults, for: 5m, mean_interval: 500ms}
`

func TestExpansionDependsOnlyOnSeed(t *testing.T) {
	first, second := parseText(t, randomFaultsText), parseText(t, randomFaultsText)
	assert.Equal(t, first.ExpandParticipants(), second.ExpandParticipants())
	assert.Equal(t, first.ExpandEvents(), second.ExpandEvents())
	second.Seed++
	assert.NotEqual(t, first.ExpandParticipants(), second.ExpandParticipants())
	assert.NotEqual(t, first.ExpandEvents(), second.ExpandEvents())
}

func TestTracksAreSpreadEvenlyOverRooms(t *testing.T) {
	parsed := parseText(t, "duration: 1s\nrooms: [{count: 40, size: 5, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}]")
	videoCounts, mutedCounts, mutedTotal := map[string]int{}, map[string]int{}, 0
	for _, participant := range parsed.ExpandParticipants() {
		videoCounts[participant.Room] += participant.countVideoTracks()
		assert.Equal(t, 3, participant.RemoteVideoCount+participant.countVideoTracks())
		assert.Less(t, participant.Offset, defaultJoinOver)
		if participant.IsAudioMuted {
			mutedCounts[participant.Room]++
			mutedTotal++
		}
	}
	require.Len(t, videoCounts, 40)
	assert.Equal(t, 140, mutedTotal)
	for room, videoCount := range videoCounts {
		assert.Equal(t, 3, videoCount)
		assert.InDelta(t, 3.5, mutedCounts[room], 0.5)
	}
}

func TestChangeSkewKeepsMeanRate(t *testing.T) {
	var rates []float64
	for _, participant := range parseText(t, "duration: 1s\nrooms: [{count: 3, size: 1, changes_per_minute: 11, change_skew: 1}]").ExpandParticipants() {
		rates = append(rates, participant.ChangesPerMinute)
	}
	assert.InDeltaSlice(t, []float64{18, 9, 6}, rates, 1e-9)
}

func TestCountSelectedRoundsUp(t *testing.T) {
	for fraction, expected := range map[float64]int{0: 0, 0.001: 1, 0.07: 7, 0.071: 8, 1: 100} {
		assert.Equal(t, expected, Event{Fraction: fraction}.CountSelected(100), "fraction %g", fraction)
	}
}

func TestRandomFaultsOverlapAndLeaveClusterRecoverable(t *testing.T) {
	events := parseText(t, randomFaultsText).ExpandEvents()
	actions, maxFaultyNodeCount := map[Action]bool{}, 0
	var outageStart, outageEnd time.Duration
	for index, event := range events {
		actions[event.Action] = true
		faultyNodes, deadMemberCount := map[int]bool{}, 0
		for _, earlier := range events[:index+1] {
			if earlier.At+earlier.For+earlier.RestartAfter < event.At {
				continue
			}
			switch earlier.Action {
			case KillNode, RestartNode, PauseNode, PartitionNode:
				faultyNodes[earlier.Node] = true
			case KillStoreMember:
				deadMemberCount++
			}
		}
		maxFaultyNodeCount = max(maxFaultyNodeCount, len(faultyNodes))
		require.LessOrEqual(t, deadMemberCount, 1)
		if event.Action == SwitchNetwork || event.Action == DisconnectClients {
			if event.At > outageEnd {
				outageStart = event.At
			}
			outageEnd = max(outageEnd, event.At+event.Over+event.Gap+event.For)
			require.Less(t, outageEnd-outageStart, maxChainedOutage)
		}
	}
	assert.Equal(t, 2, maxFaultyNodeCount)
	assert.ElementsMatch(t, basicActions, slices.Collect(maps.Keys(actions)))
}

func TestRandomFaultsSpareOnlyNodeAndOnlyMember(t *testing.T) {
	events := parseText(t, randomFaultsText+"cluster: {nodes: 1, store_members: 1}").ExpandEvents()
	require.NotEmpty(t, events)
	for _, event := range events {
		require.Contains(t, []Action{PauseStoreMember, SwitchNetwork, DisconnectClients, ChangeBurst}, event.Action)
	}
}

func TestParticipantsOfARoomTakeItsNetworksInTurn(t *testing.T) {
	s, err := Parse(strings.NewReader(`{duration: 1s, rooms: [{count: 2, size: 3, network: {rtt: 60ms}, networks: [{}, {down_kbps: 900}]}]}`))
	require.NoError(t, err)
	var rates []float64
	for _, p := range s.ExpandParticipants() {
		assert.Equal(t, 60*time.Millisecond, p.Network.RTT)
		rates = append(rates, p.Network.DownKbps)
	}
	assert.Equal(t, []float64{0, 900, 0, 0, 900, 0}, rates)
}
