package main

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
