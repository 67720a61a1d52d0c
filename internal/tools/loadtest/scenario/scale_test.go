package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseValid(t *testing.T, text string) *Scenario {
	t.Helper()
	parsed, err := Parse(strings.NewReader(text))
	require.NoError(t, err)
	return parsed
}

func TestScalingKeepsParticipantsPerNodeAndPinnedGroups(t *testing.T) {
	s := parseValid(t, `{duration: 1s, cluster: {nodes: 10}, rooms: [{count: 30, size: 10, node: 0}, {count: 350, size: 2}],
		events: [{at: 0s, action: kill_node, node: 1}]}`)
	require.EqualError(t, s.ScaleTo(1), "node count is 1, expected 2 to 1000 for this scenario")
	require.ErrorContains(t, s.ScaleTo(3), "300 of the 1000 participants are in groups with the key node")
	require.NoError(t, s.ScaleTo(4))
	assert.Equal(t, []int{4, 30, 50}, []int{s.Cluster.NodeCount, s.Groups[0].RoomCount, s.Groups[1].RoomCount})
}

func TestEachWaveHasItsOwnRoomsAndStart(t *testing.T) {
	s := parseValid(t, "{duration: 35s, rooms: [{name: a, count: 2, size: 1, start_at: 5s, end_at: 9s, repeat_every: 10s, join_over: 0s}]}")
	s.RoomPrefix = "x-"
	var starts []string
	for _, p := range s.ExpandParticipants() {
		starts = append(starts, fmt.Sprint(p.Room, " ", p.Offset))
	}
	assert.Equal(t, []string{"x-a-0 0s", "x-a-1 0s", "x-a-2 10s", "x-a-3 10s", "x-a-4 20s", "x-a-5 20s"}, starts)

	_, err := Parse(strings.NewReader("{duration: 1h, rooms: [{size: 40, repeat_every: 1s}]}"))
	require.ErrorContains(t, err, "repeat_every: key start_at is required")
	_, err = Parse(strings.NewReader("{duration: 1h, rooms: [{size: 40, start_at: 0s, repeat_every: 1s}]}"))
	assert.ErrorContains(t, err, "144000 participants")
}

func TestOnlyParticipantsOfABandwidthLimitAreMarked(t *testing.T) {
	s := parseValid(t, `{duration: 1s, rooms: [{name: a, size: 2}, {name: b, count: 2, size: 4}],
		events: [{at: 0s, action: limit_bandwidth, rooms: b, fraction: 0.2, down_kbps: 100, for: 1s}]}`)
	var identities []string
	for _, p := range s.ExpandParticipants() {
		if p.IsRateLimited {
			identities = append(identities, p.Identity)
		}
	}
	assert.Equal(t, []string{"b-0.user-0", "b-1.user-0"}, identities)
}
