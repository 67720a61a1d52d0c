package promises_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// writeNodeScript returns an executable that adds -node-flags, which the previous release may lack.
func (r *run) writeNodeScript() (path string) {
	path = filepath.Join(r.t.TempDir(), "node.sh")
	require.NoError(r.t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\" %s\n", *binaryPath, *nodeFlags), 0o700))
	return path
}

// upgradeCluster upgrades, rolls back, upgrades again and finalizes, beside the other faults.
func (i *injection) upgradeCluster(nodeScript string) {
	for _, binaries := range [][2]string{{*binaryPath, nodeScript}, {*previousBinaryPath, *previousBinaryPath}, {*binaryPath, nodeScript}} {
		for index := range max(*nodeCount, *memberCount) {
			if index < *memberCount {
				i.restartMember(index, binaries[0])
			}
			if index < *nodeCount {
				i.nodeLocks[index].Lock()
				i.cluster.Nodes[index].SetBinary(binaries[1])
				terminateNode(i, []int{index})()
				i.nodeLocks[index].Unlock()
			}
			time.Sleep(i.random.drawDuration(0, 2))
		}
	}
	tokenPath := filepath.Join(filepath.Dir(nodeScript), "admin.token")
	assert.NoError(i.t, os.WriteFile(tokenPath, []byte(i.adminToken), 0o600))
	var output []byte
	if !waitUntil(recoveryTimeout, func() bool {
		var err error
		output, err = exec.Command(*binaryPath, "upgrade", "finalize", "--admin-url", i.drawAdminNode(i.random).AdminURL, "--admin-token-file", tokenPath).CombinedOutput()
		return err == nil
	}) {
		i.reportRecoveryError(fmt.Errorf("finalize the upgrade: %s", output))
		return
	}
	i.logFault("finalized")
	i.isFinalized.Store(true)
}

func (i *injection) restartMember(index int, binary string) {
	i.storeLock.Lock()
	defer i.storeLock.Unlock()
	defer i.recordMemberFaults(history.KillStoreMember, []int{index})()
	i.cluster.Members[index].SetBinary(binary)
	i.terminateProcess(i.cluster.Members[index].Process)
	i.launchMembers(i.cluster.Members)
	i.waitForMembers()
}

// waitForFinalization reports whether the features of the stored format may be used before active ends.
func (r *run) waitForFinalization(active context.Context) bool {
	for !r.isFinalized.Load() && active.Err() == nil {
		time.Sleep(pollInterval)
	}
	return r.isFinalized.Load()
}
