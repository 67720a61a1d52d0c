package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/platform/reload"
)

// readPrivateFiles returns the content of each file below the working directory.
func readPrivateFiles(t *testing.T) map[string]string {
	t.Helper()
	files := map[string]string{}
	require.NoError(t, filepath.Walk(".", func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		assert.EqualValues(t, 0o600, info.Mode().Perm(), path)
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func TestKeygenAddsAHostAndReplacesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, runCommand([]string{"keygen", "a.example"}))
	before := readPrivateFiles(t)
	for host, expected := range map[string]string{
		"a.example":      "a.example already exists",
		"b.example":      `host "b.example" is listed twice`,
		"c.example:7881": `host name is "c.example:7881"`,
		"../c":           `host name is "../c"`,
	} {
		assert.ErrorContains(t, runCommand([]string{"keygen", "b.example", host}), expected)
	}
	require.Equal(t, before, readPrivateFiles(t))

	require.NoError(t, runCommand([]string{"keygen", "b.example,2001:db8::1,*.pods.example"}))
	after := readPrivateFiles(t)
	assert.Subset(t, after, before)
	assert.Equal(t, before["rsfu-secrets/hosts/a.example/ca.pem"], after["rsfu-secrets/hosts/b.example/ca.pem"])
	for hostName, expected := range map[string]bool{"b.example": true, "2001:db8::1": true, "node-0.pods.example": true, "a.example": false} {
		_, err := certificate.LoadHost(&reload.Group{}, "tls-directory", "rsfu-secrets/hosts/b.example", hostName)
		assert.Equal(t, expected, err == nil, "%s: %v", hostName, err)
	}

	require.NoError(t, os.RemoveAll("rsfu-secrets/ca"))
	assert.ErrorContains(t, runCommand([]string{"keygen", "c.example"}), "rsfu-secrets/ca is missing")
}

func TestGitIgnoresTheOutputOfKeygen(t *testing.T) {
	patterns, err := os.ReadFile("../../.gitignore")
	require.NoError(t, err)
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile(".gitignore", patterns, 0o600))
	require.NoError(t, exec.Command("git", "init").Run())
	require.NoError(t, runCommand([]string{"keygen", "a.example"}))
	output, err := exec.Command("git", "status", "--porcelain").Output()
	require.NoError(t, err)
	require.Equal(t, "?? .gitignore\n", string(output))
}
