package runner

import (
	"context"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	storemember "github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// selectMembers waits for a leader if the event names it, and selects nothing if the phase ends first.
func (i *injection) selectMembers() (indexes []int) {
	switch i.Member {
	case scenario.AllMembers:
		for index := range i.cluster.members {
			indexes = append(indexes, index)
		}
		return indexes
	case scenario.LeaderMember:
		if index, err := i.cluster.FindStoreLeader(i.phase); err == nil {
			return []int{index}
		}
		return nil
	default:
		return []int{i.Member}
	}
}

func (i *injection) newMemberFaultStarter(member *target) faultStarter {
	description := member.name
	if i.Wipe {
		description += " and its disk"
	}
	return i.newFaultStarter(history.Fault{StoreMember: member.name}, description)
}

func (i *injection) killMember() error {
	if i.IsRandom {
		i.randomKillMutex.Lock()
		defer i.randomKillMutex.Unlock()
	}
	indexes := i.selectMembers()
	if len(indexes) == 0 || !i.waitUntil(i.At) {
		return nil
	}
	member := i.cluster.members[indexes[0]]
	member.kill(i.newMemberFaultStarter(member))
	if i.Wipe {
		if err := member.wipeDisk(i.cluster.Members[indexes[0]].Wipe); err != nil {
			return err
		}
	}
	if err := i.restartAfterDelay(member); err != nil {
		return err
	}
	return waitUntilServing(i.recovery, i.cluster.Members[indexes[0]])
}

// waitUntilServing covers a start without a quorum, which returns before the member has caught up.
func waitUntilServing(ctx context.Context, member *localcluster.Member) error {
	for {
		if status, err := storemember.FetchStatus(ctx, member.PeerAddress); err == nil && status.Ready {
			return nil
		}
		if !sleep.For(ctx, wait.PollInterval) {
			return fmt.Errorf("%s did not rejoin the store: %w\n%s", member.Name, ctx.Err(), member.FormatLogTail())
		}
	}
}

func (i *injection) pauseMembers(indexes []int) {
	for _, index := range indexes {
		member := i.cluster.members[index]
		i.startTask(func() { i.pauseProcess(member, i.newMemberFaultStarter(member)) })
	}
}
