package runner

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
)

func TestFailedRunLeavesNoTemporaryFiles(t *testing.T) {
	parsed, err := scenario.Parse(strings.NewReader("{duration: 1s, rooms: [{size: 2}]}"))
	require.NoError(t, err)
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)

	_, err = Run(t.Context(), parsed, Options{ServerBinary: filepath.Join(directory, "missing-binary")})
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

func TestLogScannerCountsEachCompleteLineOnce(t *testing.T) {
	const log = `{"msg":"room claimed","reason":"create"}
{"msg":"room claimed","reason":"crash"}
goroutine 1 [running]:
{"msg":"room claimed","reason":"handover"}
{"msg":"node ready","media_addresses":["127.0.0.1:41234"]}
{"msg":"stale write refused"}
`
	path := filepath.Join(t.TempDir(), "node.log")
	scanner := newLogScanner([]string{os.DevNull, path})
	for staleWriteCount, text := range []string{log[:len(log)-10], log} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		counts, err := scanner.countOwnershipChanges()
		require.NoError(t, err)
		assert.Equal(t, report.Ownership{Takeovers: 1, Handovers: 1, StaleWritesRefused: staleWriteCount}, counts)
	}
	assert.Equal(t, 1, scanner.findMediaNode("127.0.0.1:41234"))
	assert.Equal(t, -1, scanner.findMediaNode("127.0.0.1:41235"))
}

func TestRouterProxiesOnlyPartitionedSides(t *testing.T) {
	const direct = "127.0.0.1:0"
	router := newRouter(2, []scenario.Event{{From: []scenario.Side{scenario.SidePeers}}})
	defer router.close()
	storeAddress, err := router.RouteStore(1, direct)
	require.NoError(t, err)
	assert.Equal(t, direct, storeAddress)
	peerAddress, err := router.RoutePeer(1, direct)
	require.NoError(t, err)
	assert.NotEqual(t, direct, peerAddress)
}
