package member_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// hangDisk blocks every later fdatasync of m until the test ends.
func (f *fixture) hangDisk(m *localcluster.Member) {
	pid := strconv.Itoa(m.GetPID())
	tracer := exec.Command("strace", "-qq", "-o", os.DevNull, "-f", "-p", pid, "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s")
	if err := tracer.Start(); err != nil {
		f.t.Skipf("this test needs strace: %v", err)
	}
	exited := make(chan error, 1)
	go func() { exited <- tracer.Wait() }()
	f.t.Cleanup(func() { _ = tracer.Process.Kill() })
	f.waitUntil(func() bool {
		status, _ := os.ReadFile("/proc/" + pid + "/status")
		return len(exited) > 0 || !strings.Contains(string(status), "TracerPid:\t0\n")
	})
	if len(exited) > 0 {
		f.t.Skipf("this test needs permission to attach strace to a process: %v", <-exited)
	}
}

func TestMemberRestartsBesideHungDisk(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			f := newFixture(t)
			hung, first, second := f.listByRole()
			if role == "follower" {
				hung, first = first, hung
			}
			f.hangDisk(hung)
			for f.fetchStatus(hung).Ready {
				f.commitBatch()
				time.Sleep(100 * time.Millisecond)
			}
			for _, m := range []*localcluster.Member{second, first} {
				require.NoError(t, m.Terminate(f.ctx))
				// If the remaining member leads, this leaves an uncommitted entry in its log.
				_, err := f.store.RenewLease(f.ctx, "node")
				require.Error(t, err)
				f.startMembers(m)
				f.requireRecovery(first, second)
			}
			require.False(t, f.fetchStatus(hung).Ready)
		})
	}
}

// enterNetworkNamespace reports whether this process runs in a network namespace of its own. Otherwise it runs the
// test in one, and the caller must return.
func enterNetworkNamespace(t *testing.T) bool {
	const variable = "RSFU_TEST_IN_NAMESPACE"
	if os.Getenv(variable) != "" {
		runScript(t, "ip link set lo up")
		return true
	}
	t.Parallel()
	if output, err := exec.Command("unshare", "-Urn", "sh", "-c", "ip link set lo up && nft add table inet test").CombinedOutput(); err != nil {
		t.Skipf("this test needs ip, nft and permission to create namespaces: %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), "unshare", "-Urn", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1", "RSFU_TEST_BINARY="+clustertest.BuildBinary(t))
	output, err := command.CombinedOutput()
	t.Log(string(output))
	require.NoError(t, err)
	return false
}

func runScript(t *testing.T, script string) {
	output, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, string(output))
}

// After 29 s of loss, TCP's next retransmission is more than 20 s away.
func TestRaftStreamsDoNotWaitForTCPBackoff(t *testing.T) {
	if !enterNetworkNamespace(t) {
		return
	}
	const outage, remainingBackoff = 29 * time.Second, 20 * time.Second
	f := newFixture(t)
	runScript(t, "nft 'add table inet test; add chain inet test input { type filter hook input priority 0; }'")
	for _, m := range f.Members {
		_, port, _ := net.SplitHostPort(m.PeerAddress)
		runScript(t, fmt.Sprintf("nft 'add rule inet test input tcp sport %[1]s drop; add rule inet test input tcp dport %[1]s drop'", port))
	}
	time.Sleep(outage)
	for _, m := range f.Members {
		require.Contains(t, m.FormatLogTail(), "store member not ready")
	}

	runScript(t, "nft delete table inet test")
	healTime := time.Now()
	f.requireRecovery(f.Members...)
	leader, _, _ := f.listByRole()
	leader.Pause()
	pauseTime := time.Now()
	f.listByRole()
	t.Logf("all members were ready after %v, and the next election took %v", pauseTime.Sub(healTime), time.Since(pauseTime))
	require.Less(t, time.Since(healTime), remainingBackoff)
}
