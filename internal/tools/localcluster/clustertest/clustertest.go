// Package clustertest starts local clusters for tests.
package clustertest

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

const defaultProcessCount = 3

// RoomName has characters that are special in store keys, URLs and markup.
const RoomName = "algebra/7b <ü> 100%"

// BuildBinary returns $RSFU_TEST_BINARY if it is set. Otherwise it builds ./cmd/rsfu, once for each test
// process, to bin/rsfu-test in the checkout, where `go build` skips linking if the file is up to date.
//
// The result cache of `go test` does not track the binary's sources, so run such tests with -count=1.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("RSFU_TEST_BINARY"); path != "" {
		return path
	}
	path, err := buildBinaryOnce()
	require.NoError(t, err)
	return path
}

var buildBinaryOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	path := filepath.Join(moduleDirectory, "bin", "rsfu-test")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	// The tests of several packages run at once.
	lock, err := fileutil.LockFile(path+".lock", os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	output, err := exec.Command("go", "build", "-C", moduleDirectory, "-buildvcs=false", "-ldflags=-w", "-o", path, "./cmd/rsfu").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build ./cmd/rsfu: %w\n%s", err, output)
	}
	return path, nil
})

// Start starts a cluster that ends with the test. Binary defaults to BuildBinary, Directory to a
// temporary one, and each count to 3. A process that exits unexpectedly fails the test, and a failed
// test logs the end of every process's log.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	config.NodeCount = cmp.Or(config.NodeCount, defaultProcessCount)
	config.StoreMemberCount = cmp.Or(config.StoreMemberCount, defaultProcessCount)
	return startCluster(t, config)
}

// StartStore is Start for a cluster without nodes.
func StartStore(t testing.TB, memberCount int, memberArguments ...string) *localcluster.Cluster {
	t.Helper()
	return startCluster(t, localcluster.Config{StoreMemberCount: memberCount, MemberArguments: memberArguments})
}

func startCluster(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = BuildBinary(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	cluster, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, cluster.Close())
		for _, process := range cluster.ListProcesses() {
			assert.NoError(t, errors.Join(process.UnexpectedExits()...))
		}
		if t.Failed() {
			for _, process := range cluster.ListProcesses() {
				t.Log(process.FormatLogTail())
			}
		}
	})
	return cluster
}

// BackUpDisk stops member, copies its data directory and starts it again. The returned function kills
// the member and replaces its data directory with that copy.
func BackUpDisk(t testing.TB, member *localcluster.Member) (restoreDisk func()) {
	t.Helper()
	backupDirectory := member.DataDirectory + ".backup"
	require.NoError(t, member.Terminate(t.Context()))
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(member.DataDirectory)))
	require.NoError(t, member.Start(t.Context()))
	return func() {
		require.NoError(t, member.Wipe())
		require.NoError(t, os.Rename(backupDirectory, member.DataDirectory))
	}
}
