package clients_test

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func newCommand(t *testing.T, directory, arguments string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), strings.Fields(arguments)...)
	command.Dir = directory
	return command
}

func TestInvalidArgumentsGiveStatus2AndNameTheCause(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, auth.WriteKeyFile(filepath.Join(directory, "key"), auth.GenerateKey()))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "typo.yaml"), []byte("name: typo\nduraton: 1s\n"), 0o600))
	const server = "server --name a --store 127.0.0.1:1 --key-file key "
	for arguments, expected := range map[string]string{
		"serve":                       "unexpected argument serve",
		"token --room r":              "--identity",
		"token --room r --identity i": "--key-file",
		"token --room r --identity i --key-file key --publish smell": `"smell"`,
		server + "--listen nowhere":                                  "--listen",
		server + "--listen 0.0.0.0:7880":                             "signaling-certificate-file or trusted-proxies is required",
		"load run typo.yaml":                                         "duraton",
		"load run absent.yaml":                                       "absent.yaml",
		"load check absent":                                          "absent",
	} {
		command := newCommand(t, directory, arguments)
		output, _ := command.CombinedOutput()
		assert.Equal(t, 2, command.ProcessState.ExitCode(), arguments)
		assert.Contains(t, string(output), expected, arguments)
	}
}

func TestDevClusterServesAJoinAndStopsEveryProcess(t *testing.T) {
	directory := t.TempDir()
	dev := newCommand(t, directory, "dev --first-port 0")
	stdout, err := dev.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dev.Start())
	var addresses []string
	for lines := bufio.NewScanner(stdout); lines.Scan() && !strings.Contains(lines.Text(), "rsfu token"); {
		addresses = append(addresses, regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(lines.Text(), -1)...)
	}
	require.Len(t, addresses, 9, "three nodes, their admin APIs and three store members")

	token, err := newCommand(t, directory, "token --room algebra --identity tutor").Output()
	require.NoError(t, err)
	session, err := client.Join(newContext(t), client.Config{URLs: []string{"ws://" + addresses[0]}, Token: string(token)})
	require.NoError(t, err)
	require.NoError(t, session.Leave(newContext(t)))

	require.NoError(t, dev.Process.Signal(syscall.SIGINT))
	require.NoError(t, dev.Wait())
	for _, address := range addresses {
		_, err := net.Dial("tcp", address)
		assert.ErrorIs(t, err, syscall.ECONNREFUSED, address)
	}
}

func TestDemoKeepsEveryPromiseOutsideTheCheckout(t *testing.T) {
	output, err := newCommand(t, t.TempDir(), "demo").CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Contains(t, string(output), " 0 violations")
}
