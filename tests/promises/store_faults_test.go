package promises_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

var storeFaults = faultSet{
	"member-kill":     newStoreFault(countMinority, (*injection).killMembers),
	"member-kill-all": newStoreFault(countAll, (*injection).killMembers),
	"member-pause":    newStoreFault(countMinority, (*injection).pauseMembers),
	"member-outage":   newStoreFault(countAll, (*injection).pauseMembers),
	"member-restart": newStoreFault(countMinority, func(i *injection, members []*localcluster.Member) {
		for _, member := range members {
			i.terminateProcess(member.Process)
		}
	}),
	"member-one-way": newStoreFault(countMinority, func(i *injection, members []*localcluster.Member) {
		for _, member := range members {
			defer blockGates(i.network.memberGates[slices.Index(i.cluster.Members, member)])()
		}
		i.holdStoreFault()
	}),
	"member-without-nodes": newStoreFault(countMinority, func(i *injection, members []*localcluster.Member) {
		for _, member := range members {
			memberIndex := slices.Index(i.cluster.Members, member)
			for nodeIndex, gates := range i.network.storeGates {
				if getCells().GetNodeCell(nodeIndex) == memberIndex / *memberCount {
					defer blockGates(gates[memberIndex%*memberCount])()
				}
			}
		}
		i.holdStoreFault()
	}),
	"disk-wipe": newStoreFault(countMinority, func(i *injection, members []*localcluster.Member) {
		for _, member := range members {
			assert.NoError(i.t, member.Wipe())
		}
	}),
	"disk-bit-flip": newStoreFault(countMinority, func(i *injection, members []*localcluster.Member) {
		for _, member := range members {
			i.terminateProcess(member.Process)
			assert.NoError(i.t, flipBit(member.DataDirectory, permanentlyBanned))
		}
	}),
	"disk-rollback":      newStoreFault(countAll, newWriteLoss(diskImage.restoreFiles)),
	"disk-truncated-wal": newStoreFault(countAll, newWriteLoss(diskImage.truncateWAL)),
}

func countMinority() int { return *memberCount / 2 }
func countAll() int      { return *memberCount }

// newStoreFault selects random members of one store, of which the first is the leader half of the time. After
// disruptMembers it starts those that are dead, and waits until all are ready.
func newStoreFault(countMembers func() int, disruptMembers func(*injection, []*localcluster.Member)) func(*injection) {
	return func(i *injection) {
		i.storeLock.Lock()
		defer i.storeLock.Unlock()
		indexes := i.shuffleMembers(drawCell(i.random))
		ctx, cancel := context.WithTimeout(i.active, time.Second)
		defer cancel()
		if leader, err := i.cluster.FindStoreLeader(ctx); i.random.IntN(2) == 0 && err == nil && slices.Contains(indexes, leader) {
			indexes[slices.Index(indexes, leader)], indexes[0] = indexes[0], leader
		}
		indexes = indexes[:countMembers()]
		var members []*localcluster.Member
		for _, index := range indexes {
			members = append(members, i.cluster.Members[index])
		}
		// The checker treats every fault of a member alike, except that check 10 counts the changes before a kill.
		defer i.recordMemberFaults(history.KillStoreMember, indexes)()
		disruptMembers(i, members)
		i.launchMembers(i.cluster.Members)
		i.waitForMembers()
	}
}

func (i *injection) waitForMembers() {
	if !waitUntil(recoveryTimeout, func() bool { return !slices.ContainsFunc(i.cluster.Members, isMemberUnready) }) {
		i.reportRecoveryError(fmt.Errorf("a member is not ready %v after the fault %s", recoveryTimeout, i.kind))
	}
}

func isMemberUnready(member *localcluster.Member) bool {
	response, err := (&http.Client{Timeout: 2 * time.Second}).Get("http://" + member.PeerAddress + "/rsfu/status")
	if err != nil {
		return true
	}
	defer response.Body.Close()
	var status struct{ Ready bool }
	return json.NewDecoder(response.Body).Decode(&status) != nil || !status.Ready
}

func (i *injection) holdStoreFault() {
	time.Sleep(i.random.drawDuration(0.5, 8))
}

func (i *injection) launchMembers(members []*localcluster.Member) {
	for _, member := range members {
		if !member.IsRunning() {
			assert.NoError(i.t, member.Launch())
		}
	}
}

func (i *injection) killMembers(members []*localcluster.Member) {
	for _, member := range members {
		member.Kill()
	}
	i.holdStoreFault()
}

func (i *injection) pauseMembers(members []*localcluster.Member) {
	for _, member := range members {
		member.Pause()
		defer member.Resume()
	}
	i.holdStoreFault()
}

// newWriteLoss makes one member lose writes that only a bare majority has. It then starts together with
// the members that never had them, which is a majority too. The intact members return later.
func newWriteLoss(damageDisk func(diskImage) error) func(*injection, []*localcluster.Member) {
	const writeDuration, intactAbsence = 4 * time.Second, 7 * time.Second
	return func(i *injection, members []*localcluster.Member) {
		damaged, lagging := members[0], members[1:1+countMinority()]
		for _, member := range lagging {
			member.Kill()
		}
		damaged.Pause()
		time.Sleep(pollInterval) // SIGSTOP is asynchronous.
		image, err := readDiskImage(damaged.DataDirectory)
		damaged.Resume()
		if !assert.NoError(i.t, err) {
			return
		}
		time.Sleep(writeDuration)
		for _, member := range members {
			member.Kill()
		}
		assert.NoError(i.t, damageDisk(image))
		i.launchMembers(members[:1+len(lagging)])
		time.Sleep(intactAbsence)
	}
}
