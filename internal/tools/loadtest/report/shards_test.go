package report

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestMergedShardsHaveExactDistributionsAndCountFaultsOnce(t *testing.T) {
	writeShard := func(seed int64, samples ...time.Duration) string {
		shard, path := buildReport(seed, samples...), filepath.Join(t.TempDir(), "samples")
		shard.FaultsInjected, shard.MeasuredSeconds, shard.ClientRSSBytes = 1, 30, 100
		require.NoError(t, shard.WriteSamples(path))
		return path
	}
	first := writeShard(7, time.Millisecond, 2*time.Millisecond, 3*time.Millisecond)
	merged, err := MergeShards([]string{first, writeShard(8, 4*time.Millisecond, time.Second)}, 0)
	require.NoError(t, err)
	assert.Equal(t, distribution.Summary{Count: 5, P50: 3, P99: 1000, Max: 1000}, merged.Restore[history.KillNode])
	assert.EqualValues(t, 5, merged.Groups["class"].Delay.Count)
	assert.Equal(t, []any{1, 1, 30.0, int64(200), 2}, []any{merged.RunCount, merged.FaultsInjected, merged.MeasuredSeconds, merged.ClientRSSBytes, merged.CountViolations()})
}

// writeGenerator has one room of two participants for each restore time, whose node was paused at 110 s, and an untouched room.
// The second participant of each room was never restored.
func writeGenerator(t *testing.T, generator Generator, restoresByRoom map[string]time.Duration) string {
	measured := checker.Measurements{
		Exposures: checker.SamplesByAction[checker.Exposure]{}, Interruptions: checker.SamplesByAction[checker.Interruption]{},
		Rooms: []checker.RoomSummary{{Name: "untouched", RTT: time.Second, Participants: 3, MoveCount: 1, PacketCounts: checker.PacketCounts{PacketsDelivered: 99, PacketsLost: 1}}},
	}
	for room, restore := range restoresByRoom {
		exposure := checker.Exposure{Room: room, ScheduledAt: 110 * time.Second}
		measured.Rooms = append(measured.Rooms, checker.RoomSummary{Name: room, Participants: 2, HasOwnerFault: true, PacketCounts: checker.PacketCounts{PacketsLost: 500}})
		measured.Exposures[history.PauseNode] = append(measured.Exposures[history.PauseNode], exposure, exposure)
		measured.Interruptions[history.PauseNode] = append(measured.Interruptions[history.PauseNode],
			checker.Interruption{Exposure: exposure, Restore: restore, AudioGap: restore / 2, AudioPacketsLost: 1, AudioPacketsDue: 50})
	}
	path := filepath.Join(t.TempDir(), "samples")
	shard := Report{Verdict: NewVerdict(&history.Run{}, &checker.Result{Measurements: measured}), Generator: generator}
	require.NoError(t, shard.WriteSamples(path))
	return path
}

func TestMergeSeparatesStarvedMachinesAndOmitsUnreadyRooms(t *testing.T) {
	const ms = time.Millisecond
	merged, err := MergeShards([]string{
		writeGenerator(t, Generator{WithheldCPUShare: 0.15}, map[string]time.Duration{"a": 200 * ms}),
		writeGenerator(t, Generator{NotReadyRooms: []string{"a"}, NotReadyParticipants: 2}, map[string]time.Duration{"a": 9000 * ms, "b": 400 * ms}),
		writeGenerator(t, Generator{WithheldCPUShare: 0.16}, map[string]time.Duration{"a": 3000 * ms}),
	}, 3)
	require.NoError(t, err)
	require.NoError(t, merged.GetFailure())

	require.Len(t, merged.Healthy.Faults, 2, "one class of link and all links")
	assert.Equal(t, FaultImpact{Action: history.PauseNode, AtSeconds: 110, Participants: 4, Interruption: Interruption{
		Link: "RTT up to 50 ms", AudioPacketsLost: 2, AudioPacketsDue: 100,
		Restore: distribution.Summary{Count: 2, P50: 200, P99: 400, Max: 400}, AudioGap: distribution.Summary{Count: 2, P50: 100, P99: 200, Max: 200},
	}}, merged.Healthy.Faults[0])
	assert.Equal(t, UntouchedRooms{
		Link: "RTT over 120 ms", RoomCount: 2, Participants: 6, MoveCount: 2, PacketCounts: checker.PacketCounts{PacketsDelivered: 198, PacketsLost: 2},
	}, merged.Healthy.Untouched[0])
	assert.Regexp(t, `(?s)1 late, whose 1 rooms with 2 participants.*1 generators on starved.*Starved machines.*3000/3000/3000.*`+
		`Healthy machines \(ms\): 10 participants in 4 rooms.*pause_node at 110s +all links +4 +2 +200/400/400 +100/200/200 +2.00%.* 1.00%`, merged.FormatSummary())
}

func TestMergeReportsMissingGenerators(t *testing.T) {
	merged, err := MergeShards([]string{"absent.gz", os.DevNull, writeGenerator(t, Generator{}, nil)}, 4)
	require.NoError(t, err)
	assert.Equal(t, 3, merged.MissingCount)
	assert.Regexp(t, `absent.gz.*is not a file of samples(?s).*1 of 4 generators have no file`, merged.GetFailure())

	_, err = MergeShards([]string{os.DevNull}, 0)
	assert.ErrorContains(t, err, "is not a file of samples")
}

func TestMergeRefusesFilesOfAnotherRun(t *testing.T) {
	startTime := time.Now()
	first := writeGenerator(t, Generator{StartTime: startTime}, nil)
	_, err := MergeShards([]string{first, writeGenerator(t, Generator{StartTime: startTime, Schedule: "other"}, nil)}, 0)
	require.ErrorContains(t, err, "other node and store events")
	_, err = MergeShards([]string{first, writeGenerator(t, Generator{StartTime: startTime.Add(-time.Hour)}, nil)}, 0)
	require.ErrorContains(t, err, "differ by 1h0m0s")
}

func TestFrequentViolationsDoNotDisplaceRareOnes(t *testing.T) {
	rare := checker.Violation{Check: 17, Detail: "offer lost", Timeline: []string{"evidence"}}
	result := checker.Result{Violations: append(slices.Repeat([]checker.Violation{{Check: 8}}, 100), rare)}
	shard, path := Report{Verdict: NewVerdict(&history.Run{}, &result)}, filepath.Join(t.TempDir(), "samples")
	require.NoError(t, shard.WriteSamples(path))
	merged, err := MergeShards([]string{path}, 0)
	require.NoError(t, err)
	rare.Detail = path + ": offer lost"
	assert.Equal(t, []checker.Violation{rare}, merged.Violations[maxShardViolations:])
}

func TestMergedViolationsComeFromManyGenerators(t *testing.T) {
	var paths []string
	for index := range maxMergedViolations {
		result := checker.Result{Violations: slices.Repeat([]checker.Violation{{Check: 8}}, maxShardViolations)}
		shard := Report{Verdict: NewVerdict(&history.Run{}, &result)}
		paths = append(paths, filepath.Join(t.TempDir(), "samples"))
		require.NoError(t, shard.WriteSamples(paths[index]))
	}
	merged, err := MergeShards(paths, 0)
	require.NoError(t, err)
	require.Len(t, merged.Violations, len(paths))
	for index, violation := range merged.Violations {
		assert.Equal(t, paths[index]+": ", violation.Detail)
	}
}
