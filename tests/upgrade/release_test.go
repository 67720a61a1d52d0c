package upgrade_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// releaseCommit is that of the previous release, 0.3.0.
const releaseCommit = "22e1635"

// buildRelease builds ./cmd/name in the tree of commit, to which it adds testdata/participant as a command.
func buildRelease(t *testing.T, commit, name string, buildFlags ...string) (binary string) {
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run(); err != nil {
		t.Skipf("the git history lacks the release commit %s (try git fetch --unshallow): %v", commit, err)
	}
	directory := t.TempDir()
	runCommand(t, "sh", "-c", `git -C ../.. archive "$0" | tar -x -C "$1"`, commit, directory)
	require.NoError(t, os.CopyFS(filepath.Join(directory, "cmd", "participant"), os.DirFS("testdata/participant")))
	// -trimpath makes the build cache independent of directory.
	runCommand(t, "go", slices.Concat([]string{"build", "-C", directory, "-trimpath", "-buildvcs=false", "-o", name}, buildFlags, []string{"./cmd/" + name})...)
	return filepath.Join(directory, name)
}

func runCommand(t *testing.T, name string, arguments ...string) (output string) {
	combined, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", combined)
	return string(combined)
}
