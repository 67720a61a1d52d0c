package report

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	merged, err := MergeShards([]string{first, writeShard(7, 4*time.Millisecond, time.Second)})
	require.NoError(t, err)
	assert.Equal(t, distribution.Summary{Count: 5, P50: 3, P99: 1000, Max: 1000}, merged.Restore[history.KillNode])
	assert.EqualValues(t, 5, merged.Groups["class"].Delay.Count)
	assert.Equal(t, []any{1, 1, 30.0, int64(200), 2}, []any{merged.RunCount, merged.FaultsInjected, merged.MeasuredSeconds, merged.ClientRSSBytes, merged.CountViolations()})

	_, err = MergeShards([]string{first, writeShard(8)})
	require.ErrorContains(t, err, "another scenario, seed or cluster")
	_, err = MergeShards([]string{os.DevNull})
	assert.ErrorContains(t, err, "is not a file of samples")
}
