package runner

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

func TestFailedRunLeavesNoTemporaryFiles(t *testing.T) {
	parsed, err := scenario.Parse(strings.NewReader("{duration: 1s, rooms: [{size: 2}]}"))
	require.NoError(t, err)
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)

	_, err = Run(t.Context(), parsed, Options{ServerBinary: filepath.Join(directory, "missing-binary"), Workers: worker.Options{Command: []string{"cat"}}})
	require.ErrorContains(t, err, "missing-binary")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestHistoryDirectoryIsRefusedOnlyIfUnrelatedContentWouldBeOverwritten(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o600))
	require.NoError(t, prepareHistoryDirectory(directory))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "run.json"), []byte(`{"other": "tool"}`), 0o600))
	assert.ErrorContains(t, prepareHistoryDirectory(directory), "contains run.json")
}

func TestRouterProxiesOnlyPartitionedSides(t *testing.T) {
	const direct = "127.0.0.1:0"
	router := newRouter(2, []scenario.Event{{From: []scenario.Side{scenario.SidePeers}}}, nil)
	defer router.close()
	storeAddress, err := router.RouteStore(1, direct)
	require.NoError(t, err)
	assert.Equal(t, direct, storeAddress)
	peerAddress, err := router.RoutePeer(1, direct)
	require.NoError(t, err)
	assert.NotEqual(t, direct, peerAddress)
}
