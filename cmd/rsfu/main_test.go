package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/version"
)

type failingCommand struct{ err error }

func (c *failingCommand) Run() error { return c.err }

func TestOnlyAViolationExitsWithStatusOne(t *testing.T) {
	var childError *exec.ExitError
	require.ErrorAs(t, exec.CommandContext(t.Context(), "false").Run(), &childError)
	for expected, commandError := range map[int]error{
		1: violationError{count: 3},
		2: fmt.Errorf("node-0: %w", childError),
	} {
		command, err := kong.Must(&failingCommand{commandError}).Parse(nil)
		require.NoError(t, err)
		assert.Equal(t, expected, getExitStatus(command.Run()), commandError)
	}
}

func TestMissingDefaultKeyFileNamesTheDevCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, arguments := range [][]string{{"token", "--room=algebra", "--identity=tutor"}, {"secret", "admin"}} {
		require.ErrorContains(t, runCommand(arguments), "rsfu dev")
		err := runCommand(append(arguments, "--key-file=other.key"))
		require.ErrorContains(t, err, "other.key")
		assert.NotContains(t, err.Error(), "rsfu dev")
	}
}

func TestStoreStatusOfAnotherPortNamesThePeerPort(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	require.ErrorContains(t, runCommand([]string{"store-status", server.Listener.Addr().String()}), "--peer-listen")
}

func TestArgumentThatIsNotUTF8IsRefused(t *testing.T) {
	err := runCommand([]string{"token", "--room=algebra", "--identity", "Jos\xe9"})
	require.ErrorContains(t, err, `argument "Jos\xe9" is not valid UTF-8`)
}

func TestEmptyValueDoesNotSelectADevelopmentDefault(t *testing.T) {
	assert.ErrorContains(t, runCommand([]string{"server", "--token-keys", ""}), "--token-keys: value is empty")
	assert.ErrorContains(t, runCommand([]string{"store", "--members", ""}), "--members: value is empty")
}

func TestVersionCommandPrintsTheVersion(t *testing.T) {
	output, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	require.NoError(t, err)
	defer output.Close()
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = output
	require.NoError(t, runCommand([]string{"version"}))
	printed, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	assert.Equal(t, "rsfu "+version.Get()+"\n", string(printed))
}
