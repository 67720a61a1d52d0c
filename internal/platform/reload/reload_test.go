package reload

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValueFollowsTheFileAndSurvivesAFailedLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group Group
		path := filepath.Join(t.TempDir(), "key")
		readFile := func() ([]byte, error) { return os.ReadFile(path) }
		_, err := Add(&group, "key-file", readFile)
		require.ErrorContains(t, err, "key-file: open")

		require.NoError(t, os.WriteFile(path, []byte("first"), 0o600))
		getValue, err := Add(&group, "key-file", readFile)
		require.NoError(t, err)
		var log strings.Builder
		go group.Run(t.Context(), slog.New(slog.NewTextHandler(&log, nil)))
		requireAfterReload := func(expected string, expectedFailedCount int64) {
			time.Sleep(3 * interval)
			synctest.Wait()
			require.Equal(t, expected, string(getValue()))
			require.Equal(t, expectedFailedCount, group.FailedCount())
		}

		require.NoError(t, os.Remove(path))
		requireAfterReload("first", 1)
		require.NoError(t, os.WriteFile(path, []byte("second"), 0o600))
		requireAfterReload("second", 0)
		require.Equal(t, 1, strings.Count(log.String(), "reload failed"))
		require.Equal(t, 1, strings.Count(log.String(), "reload recovered"))
	})
}

func TestPartialValueSurvivesADescriptorShortage(t *testing.T) {
	var group Group
	value, loadError := "keys", error(nil)
	getValue, err := AddPartial(&group, "token-keys", func() (string, error) { return value, loadError })
	require.NoError(t, err)

	value, loadError = "", &os.PathError{Op: "open", Err: syscall.EMFILE}
	require.Error(t, group.entries[0].load())
	require.Equal(t, "keys", getValue())

	loadError = &os.PathError{Op: "open", Err: syscall.ENOENT}
	require.Error(t, group.entries[0].load())
	require.Empty(t, getValue())
}
