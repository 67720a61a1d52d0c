package promises_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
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
		if *isUpgradeCold {
			i.restartAllAtOnce(binaries[0], binaries[1])
		} else {
			i.restartInTurn(binaries[0], binaries[1])
		}
	}
	var output []byte
	if !waitUntil(recoveryTimeout, func() bool {
		var err error
		output, err = i.runCommand(i.random, "upgrade", "finalize")
		return err == nil
	}) {
		i.reportRecoveryError(fmt.Errorf("finalize the upgrade: %s", output))
		return
	}
	i.logFault("finalized")
	i.isFinalized.Store(true)
}

func (i *injection) restartInTurn(memberBinary, nodeBinary string) {
	for index := range max(*nodeCount, *memberCount) {
		if index < *memberCount {
			i.restartMember(index, memberBinary)
		}
		if index < *nodeCount {
			i.nodeLocks[index].Lock()
			i.cluster.Nodes[index].SetBinary(nodeBinary)
			terminateNode(i, []int{index})()
			i.nodeLocks[index].Unlock()
		}
		time.Sleep(i.random.drawDuration(0, 2))
	}
}

// restartAllAtOnce lets the running release write for a while. The next one then has only what is on the members' disks.
func (i *injection) restartAllAtOnce(memberBinary, nodeBinary string) {
	time.Sleep(i.random.drawDuration(0.1, 0.2) * time.Duration(duration.Seconds()))
	for index := range *nodeCount {
		i.nodeLocks[index].Lock()
		defer i.nodeLocks[index].Unlock()
	}
	i.storeLock.Lock()
	defer i.storeLock.Unlock()
	for index := range *nodeCount {
		defer i.recordNodeFault(history.KillNode, index)()
	}
	defer i.recordMemberFaults(history.KillStoreMember, i.shuffleMembers(0))()
	i.replaceAllProcesses(memberBinary, nodeBinary)
}

func (r *run) replaceAllProcesses(memberBinary, nodeBinary string) {
	ctx, cancel := context.WithTimeout(r.t.Context(), recoveryTimeout)
	defer cancel()
	for _, process := range r.cluster.ListProcesses() {
		process.Kill()
	}
	for _, member := range r.cluster.Members {
		member.SetBinary(memberBinary)
		assert.NoError(r.t, member.Launch())
	}
	var starts sync.WaitGroup
	for _, node := range r.cluster.Nodes {
		node.SetBinary(nodeBinary)
		starts.Go(func() { r.reportRecoveryError(node.Start(ctx)) })
	}
	starts.Wait()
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
