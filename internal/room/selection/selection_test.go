package selection

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// buildCandidates returns one track of kind for each rank below count, the lowest rank last.
func buildCandidates(kind protocol.TrackKind, count int, isMuted bool) (candidates []Candidate) {
	for rank := count - 1; rank >= 0; rank-- {
		candidates = append(candidates, Candidate{Track: protocol.Track{ID: fmt.Sprintf("%s%03d", kind, rank), Kind: kind, Muted: isMuted}, Rank: rank})
	}
	return candidates
}

func listSelectedRanks(candidates []Candidate, kind protocol.TrackKind) (ranks []int) {
	for _, c := range candidates {
		if c.IsSelected && c.Track.Kind == kind {
			ranks = append(ranks, c.Rank)
		}
	}
	return slices.Sorted(slices.Values(ranks))
}

func listNumbers(start, end int) (numbers []int) {
	for number := start; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

func TestSelectionFollowsPriorityThenScreensThenRank(t *testing.T) {
	candidates := slices.Concat(buildCandidates(protocol.KindAudio, 100, false), buildCandidates(protocol.KindVideo, 100, false))
	candidates[0].Priority, candidates[1].Track.Kind = 1, protocol.KindScreenAudio
	candidates[100].Priority, candidates[101].Track.Kind, candidates[199].IsHidden = 255, protocol.KindScreen, true
	announced := new(Selector).Select(candidates)

	require.Equal(t, append(listNumbers(0, 10), 99), listSelectedRanks(candidates, protocol.KindAudio))
	require.Equal(t, append(listNumbers(1, 24), 99), listSelectedRanks(candidates, protocol.KindVideo))
	require.True(t, candidates[1].IsSelected && candidates[101].IsSelected)
	for _, c := range candidates {
		require.Equal(t, !c.IsSelected, announced.Excludes(c.Track), c.Track.ID)
	}
}

func TestMutedTrackStaysSelectedUntilItsSlotIsNeeded(t *testing.T) {
	var selector Selector
	candidates := buildCandidates(protocol.KindAudio, 100, true)
	require.Zero(t, selector.Select(candidates))
	require.Empty(t, listSelectedRanks(candidates, protocol.KindAudio))

	for index := range 13 {
		candidates[index].Track.Muted = false
		require.Zero(t, selector.Select(candidates), "every unmuted track fits")
		candidates[index].Track.Muted = true
	}
	selector.Select(candidates)
	require.Equal(t, listNumbers(87, 99), listSelectedRanks(candidates, protocol.KindAudio))
}

func TestFewSubscriptionsAreAllSelected(t *testing.T) {
	candidates := slices.Concat(buildCandidates(protocol.KindAudio, 12, true), buildCandidates(protocol.KindScreen, 25, true))
	require.Zero(t, new(Selector).Select(candidates))
	require.False(t, slices.ContainsFunc(candidates, func(c Candidate) bool { return !c.IsSelected }))
}

func TestMutedMicrophoneIsSelectedWithItsCamera(t *testing.T) {
	candidates := slices.Concat(buildCandidates(protocol.KindAudio, 100, true), buildCandidates(protocol.KindVideo, 100, false))
	new(Selector).Select(candidates)
	require.Equal(t, listNumbers(0, 25), listSelectedRanks(candidates, protocol.KindAudio))
}

func TestSpeakerPassesTheSilentAndTheClearlyQuieter(t *testing.T) {
	joined, order := []string{"a", "b", "c", "d"}, Order{"left"}
	advance := func(speakers Speakers) Order {
		order = order.AdvanceSpeakers(order.SortIdentities(joined), speakers)
		return order
	}
	require.Equal(t, Order{"c"}, advance(Speakers{"c": -30}))
	require.Equal(t, Order{"c", "a"}, advance(Speakers{"a": -25, "c": -30}), "5 dB louder")
	require.Equal(t, Order{"d", "c", "a"}, advance(Speakers{"a": -25, "c": -30, "d": -18}))
	require.Equal(t, Order{"a", "d", "c"}, advance(Speakers{"a": -45}))
	require.Equal(t, Order{"a", "d", "c"}, advance(nil))
	require.Equal(t, []string{"a", "d", "c", "b"}, order.SortIdentities(joined))
}

func TestUnmuteRanksDirectlyBehindTheRecentSpeakers(t *testing.T) {
	var joined []string
	for index := range 30 {
		joined = append(joined, fmt.Sprint(index))
	}
	for speakerCount, expectedIndex := range map[int]int{0: 3, 5: 5, 20: 20} {
		speakers := Speakers{}
		for _, identity := range joined[:speakerCount] {
			speakers[identity] = -30
		}
		order := Order(joined[:25]).AdvanceUnmuted(joined, speakers, "29")
		require.Equal(t, slices.Insert(slices.Clone(joined[:25]), expectedIndex, "29"), []string(order))
		require.Equal(t, order, order.AdvanceUnmuted(order.SortIdentities(joined), speakers, "1"), "an unmute lowers no rank")
	}
}
