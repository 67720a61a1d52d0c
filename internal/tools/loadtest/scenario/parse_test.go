package scenario

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

//go:embed testdata/complete.yaml
var completeText string

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	parsed, err := Parse(strings.NewReader(text))
	require.NoError(t, err)
	return parsed
}

func TestParseReadsEveryKeyAndAppliesDefaults(t *testing.T) {
	const second = time.Second
	media := Media{Audio: Rate{Kbps: 24, FramesPerSecond: 25}, Video: Rate{Kbps: 300, FramesPerSecond: 15}, Screen: Rate{Kbps: 500, FramesPerSecond: 4}, SizeVariation: 0.2}
	seminarMedia := media
	seminarMedia.Video.Kbps = 150
	assert.Equal(t, &Scenario{
		Name: "complete", Seed: 7, Duration: 30 * second, Cluster: Cluster{NodeCount: 4, StoreMemberCount: 5},
		Groups: []Group{{
			Name: "seminar", RoomCount: 10, MinSize: 3, MaxSize: 8, StartAt: new(5 * second), JoinOver: 4 * second,
			EndAt: new(25 * second), Publish: Publish{1, 0.8, 0.1}, MutedAudio: 0.7, VideoSubscriptions: 9,
			ChangesPerMinute: 2, ChangeSkew: 1.1, UndoChangesAfter: 3 * time.Second, Media: seminarMedia,
			Network: Network{RTT: 80 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.01, DownKbps: 2000},
		}, {
			Name: "pair", RoomCount: 1, MinSize: 2, MaxSize: 2, Node: AnyNode, JoinOver: 2 * second,
			VideoSubscriptions: Unlimited, Media: media, Standby: true,
		}},
		Events: []Event{
			{At: 1 * second, Action: KillNode, Node: BusiestNode, RestartAfter: MaxDuration},
			{At: 2 * second, Action: RestartNode, Node: 3},
			{At: 3 * second, Action: RollingRestart, Interval: 2 * second},
			{At: 4 * second, Action: PauseNode, Node: 1, For: 2 * second},
			{At: 5 * second, Action: PartitionNode, Node: 2, For: 2 * second, From: []Side{SideStore, SideClients}},
			{At: 6 * second, Action: KillStoreMember, Member: LeaderMember, RestartAfter: 2 * second, Wipe: true},
			{At: 7 * second, Action: PauseStoreMember, Member: AllMembers, For: 2 * second},
			{At: 8 * second, Action: SwitchNetwork, Fraction: 0.5, Group: "pair", Gap: 2 * second, Over: second, Notify: true},
			{At: 9 * second, Action: DisconnectClients, Fraction: 1, For: 2 * second},
			{At: 10 * second, Action: ChangeBurst, Fraction: 1, ChangeCount: 5},
		},
	}, parseText(t, completeText))
}

func TestParseReadsSlowdownsAndTargetsByRole(t *testing.T) {
	parsed := parseText(t, `{duration: 9s, rooms: [{name: a, size: 2}, {name: a-b, count: 2, size: 2}], events: [
		{at: 0s, action: starve_node, node: {owner_of: a-b-1}, for: 1s, cores: 0.5},
		{at: 0s, action: limit_node_link, node: {standby_of: a-0}, for: 1s, down_kbps: 900},
		{at: 0s, action: partition_node, node: 1, for: 1s, from: [peers], direction: outgoing},
		{at: 0s, action: starve_clients, rooms: a, for: 1s, cores: 0.1}]}`)
	assert.Equal(t, []Event{
		{Action: StarveNode, Node: OwnerNode, Room: "a-b-1", For: time.Second, Cores: 0.5},
		{Action: LimitNodeLink, Node: StandbyNode, Room: "a-0", For: time.Second, DownKbps: 900},
		{Action: PartitionNode, Node: 1, For: time.Second, From: []Side{SidePeers}, Direction: Outgoing},
		{Action: StarveClients, Group: "a", Fraction: 1, For: time.Second, Cores: 0.1},
	}, parsed.Events)
	for _, p := range parsed.ExpandParticipants() {
		assert.True(t, p.IsRateLimited)
		assert.Equal(t, p.Group.Name == "a", p.IsStarved)
	}
}

func TestParseAcceptsByteOrderMarkCRLFAndBlankLines(t *testing.T) {
	variant := "\ufeff" + strings.ReplaceAll(completeText, "\n", "\r\n\r\n")
	assert.Equal(t, parseText(t, completeText), parseText(t, variant))
}

func TestParseResolvesAliasesAndMergeKeys(t *testing.T) {
	parsed := parseText(t, "duration: &time 5s\nrooms: [&base {name: a, size: 3}, {<<: *base, name: b, join_over: *time}]")
	assert.Equal(t, 3, parsed.Groups[1].MaxSize)
	assert.Equal(t, 5*time.Second, parsed.Groups[1].JoinOver)
}

func TestParseNamesLineKeyAndValue(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"seed: 7", "sead: 7", "line 2: sead: unknown key, expected one of name, seed"},
		{"seed: 7", "name: again", `mapping key "name" already defined`},
		{"duration: 30s", "", "key duration is required"},
		{"duration: 30s", "duration: 30", `line 3: duration: got "30", expected a duration`},
		{"duration: 30s", "duration: 25h", `duration: got "25h"`},
		{"nodes: 4", "nodes: 2.5", `line 4: cluster.nodes: got "2.5", expected an integer from 1 to 1000`},
		{"store_members: 5", "store_members: 1", "line 33: events[5]: wipe needs a quorum"},
		{"kbps: 24", "kbps: 500", "has packets of 2500 bytes"},
		{"count: 10", "count: 20000", "have 160000 participants, the limit is 100000"},
		{"max: 8", "max: 2", `line 12: rooms[0].size.max: got "2", expected an integer from 3 to 249`},
		{"node: 0", "node: 4", `rooms[0].node: got "4"`},
		{"end_at: 25s", "end_at: 4s", `rooms[0].end_at: got "4s", expected a duration from 5s to 30s`},
		{"standby: false", "publish_at: 26s", `rooms[0].publish_at: got "26s", expected a duration from 5s to 25s`},
		{"muted_audio: 0.7", "muted_audio: 70%", `muted_audio: got "70%", expected a number from 0 to 1`},
		{"muted_audio: 0.7", "muted_audio: NaN", `muted_audio: got "NaN"`},
		{"standby: false", "standby:", `standby: got "", expected true or false`},
		{"name: pair", "name: seminar", `name "seminar" is used by an earlier group`},
		{"size: 2}", "size: [2]}", "rooms[1].size: got a list of 1 items"},
		{"at: 1s", "at: 31s", `line 28: events[0].at: got "31s"`},
		{"kill_node", "kill", `events[0].action: got "kill", expected one of kill_node`},
		{"node: 3", "node: 4", `events[1].node: got "4", expected busiest or an index from 0 to 3`},
		{"node: 3", "node: 3, for: 1s", "events[1].for: unknown key"},
		{"node: 3", "node: {owner_of: seminar-10}", `events[1].node.owner_of: got "seminar-10", expected a room of the scenario, such as seminar-0`},
		{"node: 3", "node: {standby_of: pair}", `events[1].node.standby_of: got "pair"`},
		{"node: 3", "node: {owner_of: pair-0, standby_of: pair-0}", "got 2 keys, expected either owner_of or standby_of"},
		{"[store, clients]", "[store, clients], direction: incoming", "the store opens no connection to a node"},
		{"change_burst, fraction: 1, changes: 5", "starve_clients, rooms: pair, for: 1s, cores: 0", `cores: got "0", expected a number from 0.001 to 64`},
		{"[store, clients]", "[]", "events[4].from: got a list of 0 items"},
		{"member: leader", "member: all", `events[5].member: got "all"`},
		{"rooms: pair", "rooms: pairs", `events[7].rooms: got "pairs", expected one of seminar, pair`},
		{"change_burst, fraction: 1, changes: 5", "random_faults, for: 24h, mean_interval: 1s", "the limit is 10000"},
		{"events:", "---\nevents:", "second YAML document"},
		{"events:", strings.Repeat("#", MaxFileBytes), "exceeds the limit"},
		{completeText, "# nothing", "file is empty"},
		{completeText, "&cycle {<<: *cycle}", "contains itself"},
	} {
		_, err := Parse(strings.NewReader(strings.Replace(completeText, test.original, test.replacement, 1)))
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestParseNamesLineOfSyntaxError(t *testing.T) {
	for text, expected := range map[string]string{
		"name: a: b\nseed: 1": "line 1: yaml: mapping values are not allowed in this context",
		"seed: 1\nname: a: b": "yaml: line 2: mapping values are not allowed in this context",
		"seed: 1\nname: *a":   "yaml: unknown anchor 'a' referenced",
	} {
		_, err := Parse(strings.NewReader(text))
		assert.EqualError(t, err, expected)
	}
}

func TestParseRejectsExponentialAliasExpansion(t *testing.T) {
	anchors := []string{"&a0 {size: 2}"}
	for level := range 60 {
		anchors = append(anchors, fmt.Sprintf("&a%d {<<: [*a%d, *a%d]}", level+1, level, level))
	}
	_, err := Parse(strings.NewReader("duration: 1s\nrooms: [{<<: [" + strings.Join(anchors, ", ") + "]}]"))
	assert.ErrorContains(t, err, "excessive aliasing")
}

func FuzzParse(f *testing.F) {
	f.Add(completeText)
	f.Add("duration: 9s\nrooms: [&a {size: 2}, *a]\nevents: [{at: 0s, action: random_faults, for: 9s, mean_interval: 1s}]")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse(strings.NewReader(text))
		if err != nil {
			return
		}
		require.NotEmpty(t, parsed.ExpandParticipants())
		for _, event := range parsed.ExpandEvents() {
			require.NotEqual(t, RandomFaults, event.Action)
			require.Contains(t, actionKeys, event.Action)
			require.LessOrEqual(t, event.At, parsed.Duration)
			require.Less(t, event.Node, parsed.Cluster.NodeCount)
		}
	})
}
