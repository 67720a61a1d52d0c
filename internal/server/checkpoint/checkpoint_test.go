package checkpoint_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/server/checkpoint"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// fakeStore is lost if its revision is below that of a checkpoint.
type fakeStore struct {
	revision atomic.Int64
	delay    time.Duration
}

func (s *fakeStore) WriteCheckpoint(context.Context, string) (etcdstore.Checkpoint, error) {
	revision := s.revision.Load()
	time.Sleep(s.delay)
	return etcdstore.Checkpoint{Generation: []byte("\xffgeneration"), Revision: revision}, nil
}

func (s *fakeStore) VerifyCheckpoint(_ context.Context, saved etcdstore.Checkpoint) error {
	if saved.Revision > s.revision.Load() {
		return store.ErrStoreLost
	}
	return nil
}

func newFile(t *testing.T, directory string, key auth.Key, nodeURL string) *checkpoint.File {
	file, err := checkpoint.NewFile(directory, key, nodeURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return file
}

// saveRevision runs file until it has flushed a revision above that of an empty fakeStore.
func saveRevision(t *testing.T, file *checkpoint.File) {
	ctx, cancel := context.WithCancel(t.Context())
	roomStore := &fakeStore{delay: time.Millisecond}
	go file.Run(ctx, roomStore)
	synctest.Wait()
	roomStore.revision.Store(1)
	file.Flush(ctx)
	cancel()
	synctest.Wait()
}

func detectsLoss(t *testing.T, file *checkpoint.File) bool {
	lost, err := file.Verify(t.Context(), &fakeStore{})
	if err != nil {
		require.ErrorIs(t, err, store.ErrStoreLost)
		require.EqualValues(t, "\xffgeneration", lost)
	}
	return err != nil
}

func TestFileAppliesOnlyToItsNodeAndCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, key := t.TempDir(), auth.GenerateKey()
		saveRevision(t, newFile(t, directory, key, "ws://a"))
		require.True(t, detectsLoss(t, newFile(t, directory, key, "ws://a")))
		require.True(t, detectsLoss(t, newFile(t, directory, auth.GenerateKey().WithSecondary(key), "ws://a")))
		require.False(t, detectsLoss(t, newFile(t, directory, key, "ws://b")))
		require.False(t, detectsLoss(t, newFile(t, directory, auth.GenerateKey(), "ws://a")))
	})
}

func TestDefaultDirectoryFollowsSystemdAndXDG(t *testing.T) {
	for variable, subdirectory := range map[string]string{"STATE_DIRECTORY": "", "XDG_STATE_HOME": "rsfu", "HOME": ".local/state/rsfu"} {
		directory := t.TempDir()
		t.Setenv("STATE_DIRECTORY", "")
		t.Setenv("XDG_STATE_HOME", "")
		t.Setenv(variable, directory)
		synctest.Test(t, func(t *testing.T) {
			key := auth.GenerateKey()
			saveRevision(t, newFile(t, "", key, "ws://a"))
			require.True(t, detectsLoss(t, newFile(t, filepath.Join(directory, subdirectory), key, "ws://a")), variable)
		})
	}
}

func TestUnwritableDirectoryFailsOnlyIfItIsConfigured(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	t.Setenv("STATE_DIRECTORY", path)
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		logger := slog.New(slog.NewTextHandler(&log, nil))
		_, err := checkpoint.NewFile(path, auth.GenerateKey(), "ws://a", logger)
		require.ErrorContains(t, err, "is not writable")

		file, err := checkpoint.NewFile("", auth.GenerateKey(), "ws://a", logger)
		require.NoError(t, err)
		saveRevision(t, file)
		require.Equal(t, 1, strings.Count(log.String(), "checkpoint not saved"))
	})
}

func TestDamagedFileIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		file := newFile(t, directory, auth.GenerateKey(), "ws://a")
		saveRevision(t, file)
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.NoError(t, os.Truncate(paths[0], 10))
		require.False(t, detectsLoss(t, file))
	})
}

func TestSlowSaveDelaysAFlushOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, startTime := newFile(t, t.TempDir(), auth.GenerateKey(), "ws://a"), time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		go file.Run(ctx, &fakeStore{delay: time.Minute})
		file.Flush(ctx)
		require.Equal(t, 250*time.Millisecond, time.Since(startTime))
		cancel()
		time.Sleep(time.Minute)
	})
}
