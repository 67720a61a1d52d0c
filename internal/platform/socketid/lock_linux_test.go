package socketid_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/socketid"
)

func TestLockExcludesAnEarlierHolderInAnotherNamespace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, os.WriteFile(path, nil, 0o400))
	startProcess := func(namespace string) (socketid.ID, func()) {
		lock, release := socketid.AcquireLock(path, "url")
		t.Cleanup(release)
		return socketid.ID{Boot: "boot", Address: namespace, Lock: lock}, release
	}
	first, stopFirst := startProcess("first")
	concurrent, _ := startProcess("second")
	require.False(t, concurrent.Excludes(first) || first.Excludes(concurrent))

	stopFirst()
	successor, _ := startProcess("third")
	require.True(t, successor.Excludes(first))
	require.False(t, successor.Excludes(concurrent))
}
