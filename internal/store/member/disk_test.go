package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wovenleaf/rsfu/internal/platform/jsonfile"
)

func TestManifestKeepsTheChangeTimeOfItsSeal(t *testing.T) {
	storage, err := openDisk(t.TempDir())
	require.NoError(t, err)
	defer storage.lock.Close()
	memberDirectory := filepath.Dir(storage.manifestPath)
	require.NoError(t, os.MkdirAll(memberDirectory, 0o700))
	m := &member{disk: storage, config: Config{Members: map[string]string{"a": "a:1"}}}
	for _, address := range []string{"old:1", "new:1"} {
		m.status = Status{Name: "a", Members: map[string]string{"b": address}}
		require.NoError(t, m.saveManifest())
		var seal unix.Stat_t
		require.NoError(t, unix.Stat(filepath.Join(memberDirectory, "seal"), &seal))
		var saved struct {
			SealChangeTime int64 `json:"seal_change_time"`
		}
		require.NoError(t, jsonfile.Read(storage.manifestPath, &saved))
		require.Equal(t, seal.Ctim.Nano(), saved.SealChangeTime)
	}
}
