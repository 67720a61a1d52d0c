package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// buildCellLayout returns 200 nodes in three cells, with up to three on a host.
func buildCellLayout() cellLayout {
	l := cellLayout{Cells: make([][]site, 3), MediaClients: []string{"media-0", "media-1"}}
	for siteIndex := range 9 {
		s := site{Store: fmt.Sprint("store-", siteIndex), Clients: []string{fmt.Sprint("clients-", siteIndex)}}
		for index := range (200 + siteIndex) / 9 {
			s.Nodes = append(s.Nodes, fmt.Sprintf("nodes-%d-%d", siteIndex, index/3))
		}
		l.Cells[siteIndex/3] = append(l.Cells[siteIndex/3], s)
	}
	return l
}

func parseScenarios(t *testing.T, l cellLayout, host string, losesRegion bool) (scenarios []*scenario.Scenario) {
	at, err := l.findHost(host)
	require.NoError(t, err)
	generators, err := cellWorkload{workload{RoomScale: 1, MessagesPerMinute: 1}, losesRegion}.buildCellGenerators(l, at)
	require.NoError(t, err)
	for _, g := range generators {
		parsed, err := scenario.Parse(bytes.NewReader(g.scenario))
		require.NoError(t, err)
		scenarios = append(scenarios, parsed)
	}
	return scenarios
}

func TestTwoHundredNodesGetTheTargetLoad(t *testing.T) {
	l := buildCellLayout()
	require.NoError(t, l.validate())
	scenarios := parseScenarios(t, l, "media-0", false)
	for siteIndex := range 9 {
		scenarios = append(scenarios, parseScenarios(t, l, fmt.Sprint("clients-", siteIndex), false)...)
	}
	var roomCount, participantCount, lectureCount, streamJoinCount int
	for _, parsed := range scenarios {
		for _, group := range parsed.Groups {
			require.Equal(t, group.Media.Audio.FramesPerSecond < 50, strings.HasPrefix(group.Name, "thinned-"), "group %s", group.Name)
			if group.StartAt != nil {
				streamJoinCount += group.RoomCount * group.MinSize
				continue
			}
			roomCount, participantCount = roomCount+group.RoomCount, participantCount+group.RoomCount*group.MinSize
			if group.MinSize == lectureSize {
				lectureCount += group.RoomCount
			}
		}
	}
	require.InDelta(t, 30_500, roomCount, 500)
	require.InDelta(t, 151_500, participantCount, 1500)
	require.InDelta(t, 1500, float64(streamJoinCount)/streamLength.Seconds(), 15)
	require.Equal(t, 18, lectureCount)
}

func TestEachCellHasOnlyItsOwnFaults(t *testing.T) {
	l := buildCellLayout()
	for _, test := range []struct {
		cellIndex   int
		losesRegion bool
		expected    map[time.Duration]int
	}{
		{0, false, map[time.Duration]int{nodeCrashAt: 1, cellZoneLossAt: 7}},
		{1, false, map[time.Duration]int{}},
		{2, false, map[time.Duration]int{storeStallAt: 3, lastFaultAt: 71}},
		{1, true, map[time.Duration]int{lastFaultAt: 23}},
		{2, true, map[time.Duration]int{storeStallAt: 3, lastFaultAt: 24}},
	} {
		cellIndex, expected := test.cellIndex, test.expected
		faults := cellWorkload{LosesRegion: test.losesRegion}.listCellFaults(l, cellIndex)
		countByTime := map[time.Duration]int{}
		for _, site := range l.Cells[cellIndex] {
			for _, name := range append(slices.Compact(slices.Clone(site.Nodes)), site.Store) {
				at, err := l.findHost(name)
				require.NoError(t, err)
				for _, s := range (&host{hostFlags: hostFlags{Host: name}}).buildCellServers(l, at, faults) {
					for _, f := range s.faults {
						countByTime[f.at]++
					}
				}
			}
		}
		require.Equal(t, expected, countByTime, "injected in cell %d", cellIndex)
		clear(countByTime)
		for _, event := range parseScenarios(t, l, l.Cells[cellIndex][0].Clients[0], test.losesRegion)[0].Events {
			countByTime[event.At]++
		}
		require.Equal(t, expected, countByTime, "recorded in cell %d", cellIndex)
	}
}

func TestInvalidCellLayoutIsRefused(t *testing.T) {
	const valid = `{media_clients: [m], cells: [[{store: s0, nodes: [a, a, b], clients: [c0]},
	  {store: s1, nodes: [d, d, e], clients: [c1]}, {store: s2, nodes: [f, f, g], clients: [c2]}]]}`
	for _, test := range []struct{ original, replacement, expected string }{
		{"[m]", "[]", "0 media_clients"},
		{"store: s1", "stores: s1", "field stores not found"},
		{"[d, d, e]", "[d, e]", "cells[0][1] has the store \"s1\", 2 nodes"},
		{"[d, d, e]", "[d, d, a]", `host "a" has two entries`},
		{"[d, d, e]", "[" + strings.Repeat("d, ", 11) + "e]", `host "d" has over 10 nodes`},
		{", {store: s2, nodes: [f, f, g], clients: [c2]}", "", "cells[0] has 2 regions"},
	} {
		path := filepath.Join(t.TempDir(), "layout.yaml")
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(valid, test.original, test.replacement, 1)), 0o600))
		_, err := readCellLayout(path)
		require.ErrorContains(t, err, test.expected)
	}
}
