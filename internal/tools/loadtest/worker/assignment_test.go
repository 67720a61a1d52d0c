package worker

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

func expandParticipants(t *testing.T, groups string) []scenario.Participant {
	t.Helper()
	parsed, err := scenario.Parse(strings.NewReader("{duration: 1h, rooms: [" + groups + "]}"))
	require.NoError(t, err)
	return parsed.ExpandParticipants()
}

func TestRoomsAreAssignedOnceAndBalancedByPacketRate(t *testing.T) {
	participants := expandParticipants(t, "{count: 2, size: 20, publish: {audio: 1}}, {count: 200, size: 2, publish: {audio: 1}}")
	shares, err := assignRooms(participants, Options{Count: 4}, 32)
	require.NoError(t, err)
	var rooms []string
	for _, assigned := range shares {
		assert.InDelta(t, 22_200, assigned.packetRate, 240)
		rooms = append(rooms, assigned.rooms...)
	}
	assert.Len(t, rooms, 202)
	assert.Len(t, slices.Compact(slices.Sorted(slices.Values(rooms))), 202)
}

func TestStarvedGroupHasItsOwnWorker(t *testing.T) {
	parsed, err := scenario.Parse(strings.NewReader(`{duration: 1h, rooms: [{name: slow, count: 2, size: 2}, {name: other, count: 2, size: 2}],
		events: [{at: 0s, action: starve_clients, rooms: slow, for: 1s, cores: 0.1}]}`))
	require.NoError(t, err)
	shares, err := assignRooms(parsed.ExpandParticipants(), Options{Count: 2}, 8)
	require.NoError(t, err)
	require.Len(t, shares, 3)
	assert.Equal(t, []string{"", "", "slow"}, []string{shares[0].starvedGroup, shares[1].starvedGroup, shares[2].starvedGroup})
	assert.Equal(t, []string{"slow-0", "slow-1"}, shares[2].rooms)
}

func TestDefaultWorkerCountFollowsLoadAndCores(t *testing.T) {
	for groups, expectedCount := range map[string]int{
		"{size: 3, publish: {audio: 1}}":                                    1,
		"{size: 90, publish: {audio: 1}}":                                   1,
		"{count: 10, size: 10, publish: {audio: 1}}":                        3,
		"{count: 200, size: 10, publish: {audio: 1}}":                       4,
		"{count: 2000, size: 10}":                                           9,
		"{count: 80, size: 10, start_at: 0s, end_at: 1m, repeat_every: 1m}": 2,
	} {
		shares, err := assignRooms(expandParticipants(t, groups), Options{}, 8)
		require.NoError(t, err)
		assert.Len(t, shares, expectedCount, groups)
	}
}

func TestDescriptorLimitOverridesBalance(t *testing.T) {
	participants := expandParticipants(t, "{size: 90, publish: {audio: 1, video: 1}}, {count: 2000, size: 2}")
	shares, err := assignRooms(participants, Options{Count: 2}, 8)
	require.NoError(t, err)
	for _, assigned := range shares {
		assert.LessOrEqual(t, assigned.participantCount, maxClients)
	}
	_, err = assignRooms(participants, Options{Count: 1}, 8)
	assert.EqualError(t, err, "worker count is 1, expected 2 to 256 for 4090 clients")
}

func TestShardsPartitionTheRoomsEvenly(t *testing.T) {
	participants := expandParticipants(t, "{count: 30, size: 2}, {count: 3, size: 20, publish: {audio: 1}}")
	isAssigned := map[string]bool{}
	for _, text := range []string{"0/3", "1/3", "2/3"} {
		options := Options{Count: 1}
		require.NoError(t, options.Shard.UnmarshalText([]byte(text)))
		shares, err := assignRooms(participants, options, 8)
		require.NoError(t, err)
		assert.Equal(t, 40, shares[0].participantCount)
		for _, room := range shares[0].rooms {
			isAssigned[room] = true
		}
	}
	assert.Len(t, isAssigned, 33)
	assert.ErrorContains(t, new(Shard).UnmarshalText([]byte("3/3")), "expected INDEX/COUNT")
}
