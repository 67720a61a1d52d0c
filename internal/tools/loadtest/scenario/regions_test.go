package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

const regionsText = `{duration: 9s, cluster: {nodes: 6, regions: 3},
  rooms: [{name: a, size: 2, region: 1, network: {rtt: 30ms}}, {name: b, size: 2, added_rtts: [5ms, 0s, 200ms]}],
  events: [{at: 1s, action: kill_region, region: leader}, {at: 2s, action: partition_region, region: 2, for: 1s}]}`

func TestParseReadsRegions(t *testing.T) {
	const ms = time.Millisecond
	parsed := parseText(t, regionsText)
	require.Equal(t, layout.Regions{Count: 3, RTT: 80 * ms}, parsed.Cluster.Regions)
	require.Equal(t, []string{"region-1", ""}, []string{parsed.Groups[0].Region, parsed.Groups[1].Region})
	require.Equal(t, []time.Duration{80 * ms, 0, 80 * ms}, parsed.Groups[0].AddedRTTs)
	require.Equal(t, []time.Duration{5 * ms, 0, 200 * ms}, parsed.Groups[1].AddedRTTs)
	require.Equal(t, 110*ms, parsed.ExpandParticipants()[0].GetMaxRTT())
	require.Equal(t, []Event{
		{At: time.Second, Action: KillRegion, Region: LeaderMember, RestartAfter: MaxDuration},
		{At: 2 * time.Second, Action: PartitionRegion, Region: 2, For: time.Second},
	}, parsed.Events)
}

func TestParseRejectsRegionsThatTheClusterLacks(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"regions: 3", "regions: 7", "expected an integer from 1 to 6"},
		{", regions: 3", "", "rooms[0].region: key regions of the cluster is required"},
		{"region: 1", "region: 3", "expected an integer from 0 to 2"},
		{", 200ms]", "]", "expected a list of 3 durations"},
		{"region: 2", "region: 3", "leader or an index from 0 to 2"},
	} {
		_, err := Parse(strings.NewReader(strings.Replace(regionsText, test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}
