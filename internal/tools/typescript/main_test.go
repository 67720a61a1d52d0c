package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedFileIsCurrent(t *testing.T) {
	const protocolDirectory = "../../../protocol"
	expected, err := generateSource(protocolDirectory)
	require.NoError(t, err)
	committed, err := os.ReadFile(filepath.Join(protocolDirectory, outputPath))
	require.NoError(t, err)
	require.Equal(t, expected, string(committed), "run `go generate ./protocol`, and then `npm run build` in web")
}
