package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/store/member"
)

// Member is an `rsfu store` process.
type Member struct {
	*Process
	// Address is the IP:PORT that nodes dial, and PeerAddress the one that members dial.
	Address       string
	PeerAddress   string
	DataDirectory string

	// members has every member of the cluster, this one included.
	members []*Member
}

func newMembers(config Config, addresses []listenAddresses) []*Member {
	names := make([]string, len(addresses))
	entries := make([]string, len(addresses))
	for i := range addresses {
		names[i] = fmt.Sprintf("store-%d", i)
		entries[i] = names[i] + "=" + addresses[i].peer
	}
	members := make([]*Member, len(addresses))
	for i, name := range names {
		m := &Member{
			Address:       addresses[i].client,
			PeerAddress:   addresses[i].peer,
			DataDirectory: filepath.Join(config.Directory, name),
			members:       members,
		}
		m.Process = newProcess(config, name, append([]string{
			"store", "--name", name,
			"--data-directory", m.DataDirectory,
			"--listen", m.Address,
			"--peer-listen", m.PeerAddress,
			"--members", strings.Join(entries, ","),
		}, config.MemberArguments...), m.isServing)
		members[i] = m
	}
	return members
}

// Start is Process.Start, except that a member cannot become ready while a majority is dead or paused.
// In that case Start returns once the process answers, so members can be restarted one after another.
func (m *Member) Start(ctx context.Context) error {
	return m.startAndWait(ctx, func(ctx context.Context) bool {
		status, err := member.FetchStatus(ctx, m.PeerAddress)
		return err == nil && (status.Ready || !m.isMajorityActive())
	})
}

func (m *Member) isServing(ctx context.Context) bool {
	status, err := member.FetchStatus(ctx, m.PeerAddress)
	return err == nil && status.Ready
}

func (m *Member) isMajorityActive() bool {
	activeCount := 0
	for _, other := range m.members {
		if other.isActive() {
			activeCount++
		}
	}
	return activeCount > len(m.members)/2
}

// Wipe kills the member if it is running, and deletes its data. It can rejoin only while the other
// members form a majority.
func (m *Member) Wipe() error {
	m.Kill()
	return os.RemoveAll(m.DataDirectory)
}

// FindStoreLeader waits until a majority follows a member that is neither dead nor paused, and
// returns its index in Members.
func (c *Cluster) FindStoreLeader(ctx context.Context) (int, error) {
	for {
		statuses := c.fetchMemberStatuses(ctx)
		followerCounts := make(map[uint64]int)
		for _, status := range statuses {
			followerCounts[status.LeaderID]++
		}
		for index, status := range statuses {
			if status.IsLeader() && followerCounts[status.MemberID] > len(statuses)/2 {
				return index, nil
			}
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return 0, fmt.Errorf("find the store leader: %w", ctx.Err())
		}
	}
}

// fetchMemberStatuses returns the zero status for a member that does not answer.
func (c *Cluster) fetchMemberStatuses(ctx context.Context) []member.Status {
	statuses := make([]member.Status, len(c.Members))
	var requests sync.WaitGroup
	for index, m := range c.Members {
		if m.isActive() {
			requests.Go(func() { statuses[index], _ = member.FetchStatus(ctx, m.PeerAddress) })
		}
	}
	requests.Wait()
	return statuses
}
