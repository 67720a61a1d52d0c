package main

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestOutputDoesNotDependOnGoroutineCount also shows that the model handles every effect that the faults cause.
func TestOutputDoesNotDependOnGoroutineCount(t *testing.T) {
	var names []string
	for _, f := range faults {
		names = append(names, f.name)
	}
	runFaults := func(goroutineCount int) string {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(goroutineCount))
		var output strings.Builder
		require.NoError(t, runCommand([]string{"-nodes", "6", "-room-scale", "0.03", "-for", "3s", "-after", "2", "-work", "-fault", strings.Join(names, ",")}, &output))
		return output.String()
	}
	output := runFaults(1)
	assert.Contains(t, output, "crash=")
	assert.Equal(t, output, runFaults(4))
}

func TestInvalidFlagsAreRefused(t *testing.T) {
	for arguments, expected := range map[string]string{
		"-fault crash,flood": `-fault: got "flood", expected one of:`,
		"-nodes 2":           "-nodes of at least 3",
		"-room-scale 0":      "a positive -room-scale",
		"crash":              "expected only flags",
	} {
		assert.ErrorContains(t, runCommand(strings.Fields(arguments), new(strings.Builder)), expected)
	}
}
