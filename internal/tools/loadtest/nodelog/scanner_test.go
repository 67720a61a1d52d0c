package nodelog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
)

func TestScannerCountsEachCompleteLineOnce(t *testing.T) {
	const log = `{"msg":"room claimed","reason":"create"}
{"msg":"room claimed","reason":"crash"}
goroutine 1 [running]:
{"msg":"room claimed","reason":"handover"}
{"msg":"node ready","media_addresses":["127.0.0.1:41234"]}
{"msg":"stale write refused"}
`
	path := filepath.Join(t.TempDir(), "node.log")
	scanner := NewScanner([]string{os.DevNull, path})
	for staleWriteCount, text := range []string{log[:len(log)-10], log} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		counts, err := scanner.CountOwnershipChanges()
		require.NoError(t, err)
		assert.Equal(t, report.Ownership{Takeovers: 1, Handovers: 1, StaleWritesRefused: staleWriteCount}, counts)
	}
	assert.Equal(t, 1, scanner.FindMediaNode("127.0.0.1:41234"))
	assert.Equal(t, -1, scanner.FindMediaNode("127.0.0.1:41235"))
}
