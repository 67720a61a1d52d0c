package localcluster_test

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// recordingRouter adds no proxy and records the links that it was asked about.
type recordingRouter struct {
	addresses []string
}

func (r *recordingRouter) RouteStore(_ int, address string) (string, error) {
	r.addresses = append(r.addresses, address)
	return address, nil
}

func (r *recordingRouter) RoutePeer(nodeIndex int, address string) (string, error) {
	return r.RouteStore(nodeIndex, address)
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}

func TestNodeLifecycle(t *testing.T) {
	var router recordingRouter
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, StoreMemberCount: 1, Router: &router})
	node := cluster.Nodes[0]
	require.ElementsMatch(t, []string{node.PeerAddress, cluster.Members[0].Address}, router.addresses)
	require.ErrorContains(t, node.Start(t.Context()), "already running")

	node.Kill()
	require.False(t, node.IsRunning())
	require.False(t, isListening(node.PeerAddress))
	require.Greater(t, node.PeakRSS(), int64(1<<20))
	firstCPUTime := node.CPUTime()
	require.Positive(t, firstCPUTime)
	require.NoError(t, node.Terminate(t.Context()))

	require.NoError(t, node.Start(t.Context()))
	require.True(t, isListening(node.PeerAddress))
	node.Pause()
	require.NoError(t, node.Terminate(t.Context()))
	require.Greater(t, node.CPUTime(), firstCPUTime)
	require.Equal(t, 2, strings.Count(node.FormatLogTail(), `"node ready"`))
}

func TestDirectoryServesOneClusterAtATime(t *testing.T) {
	config := localcluster.Config{Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), StoreMemberCount: 1}
	first, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	defer first.Close()
	_, err = localcluster.Start(t.Context(), config)
	require.ErrorContains(t, err, "lock cluster directory")

	first.Members[0].Pause()
	require.NoError(t, first.Close())
	require.False(t, isListening(first.Members[0].Address))
	require.ErrorContains(t, first.Members[0].Start(t.Context()), "closed")

	checkpointPath := filepath.Join(config.Directory, "checkpoint-0123456789abcdef.json")
	require.NoError(t, os.WriteFile(checkpointPath, nil, 0o600))
	second, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	defer second.Close()
	require.NoFileExists(t, checkpointPath, "a node would report the deleted store as lost")
	require.Equal(t, first.Key, second.Key)
}

func TestStartFailureShowsTheLog(t *testing.T) {
	_, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), StoreMemberCount: 3, MemberArguments: []string{"--election-timeout", "1ms"},
	})
	require.ErrorContains(t, err, "election timeout 1ms must be between")
}

func TestUnexpectedExitIsRecorded(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), StoreMemberCount: 1})
	require.NoError(t, err)
	defer cluster.Close()
	member := cluster.Members[0]
	member.Kill()
	require.Empty(t, member.UnexpectedExits())

	occupant, err := net.Listen("tcp", member.Address)
	require.NoError(t, err)
	defer occupant.Close()
	require.Error(t, member.Start(t.Context()))
	require.Len(t, member.UnexpectedExits(), 1)
	require.ErrorContains(t, member.UnexpectedExits()[0], "address already in use")
}

func TestPausedChildEndsWithItsParent(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			if signal == syscall.SIGKILL && runtime.GOOS != "linux" {
				t.Skip("only Linux has a parent-death signal")
			}
			parent := exec.CommandContext(t.Context(), clustertest.BuildBinary(t),
				"dev", "--nodes", "0", "--store-members", "1", "--first-port", "0", "--directory", t.TempDir())
			output, err := parent.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, parent.Start())
			var memberAddress string
			for lines := bufio.NewScanner(output); memberAddress == "" && lines.Scan(); {
				if fields := strings.Fields(lines.Text()); fields[0] == "store" {
					memberAddress = fields[1]
				}
			}
			require.True(t, isListening(memberAddress))
			children, err := (&process.Process{Pid: int32(parent.Process.Pid)}).Children()
			require.NoError(t, err)
			require.Len(t, children, 1)
			require.NoError(t, children[0].Suspend())

			require.NoError(t, parent.Process.Signal(signal))
			require.Equal(t, signal == syscall.SIGINT, parent.Wait() == nil)
			require.Eventually(t, func() bool { return !isListening(memberAddress) }, time.Minute, 10*time.Millisecond)
		})
	}
}
