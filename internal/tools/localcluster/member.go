package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
)

// Member is an `rsfu store` process.
type Member struct {
	*Process
	// Address is the IP:PORT that nodes dial, and PeerAddress the one that members dial.
	Address       string
	PeerAddress   string
	DataDirectory string

	cluster   *Cluster
	cellIndex int
}

func (c *Cluster) createMembers(addresses []listenAddresses) (err error) {
	if c.memberSecurity, err = member.LoadSecurity(c.config.MemberTLSDirectory); err != nil {
		return err
	}
	c.memberLists = make([][]string, c.config.Cells.CountStores())
	names := make([]string, len(addresses))
	proxies := make([][]netem.ProxyConfig, len(addresses))
	for i := range addresses {
		names[i] = fmt.Sprintf("store-%d", i)
		address := addresses[i].peer
		if c.config.RouteMember != nil {
			if address, err = c.config.RouteMember(address); err != nil {
				return err
			}
		}
		if address, proxies[i], err = c.network.routeMember(c.config.Regions.GetMemberRegion(i), address); err != nil {
			return err
		}
		cellIndex := c.config.Cells.GetMemberCell(i, len(addresses))
		c.memberLists[cellIndex] = append(c.memberLists[cellIndex], names[i]+"="+address)
	}
	for i, name := range names {
		cellIndex := c.config.Cells.GetMemberCell(i, len(addresses))
		c.Members = append(c.Members, c.newMember(name, name, addresses[i], c.memberLists[cellIndex]))
		c.Members[i].proxies, c.Members[i].cellIndex = proxies[i], cellIndex
	}
	return nil
}

func (c *Cluster) newMember(processName, memberName string, addresses listenAddresses, memberList []string) *Member {
	m := &Member{
		Address:       addresses.client,
		PeerAddress:   addresses.peer,
		DataDirectory: filepath.Join(c.config.Directory, processName),
		cluster:       c,
	}
	command := slices.Concat(c.config.MemberWrapper, []string{
		c.config.Binary, "store", "--name", memberName,
		"--data-directory", m.DataDirectory,
		"--listen", m.Address,
		"--peer-listen", m.PeerAddress,
		"--members", strings.Join(memberList, ","),
		"--tls-directory", c.config.MemberTLSDirectory,
	}, c.config.MemberArguments)
	config := c.config
	config.Binary = command[0]
	m.Process = newProcess(config, processName, command[1:], m.isServing)
	return m
}

// AddReplacement appends to Members, without starting it, a process that stands for a new machine for
// one of the first store's original members: it has that member's name, new ports and an empty disk. It must not be
// called concurrently with other methods.
func (c *Cluster) AddReplacement(predecessor *Member) (*Member, error) {
	addresses, err := c.ports.allocateAddresses(1)
	if err != nil {
		return nil, err
	}
	memberList := slices.Clone(c.memberLists[0])
	memberList[slices.Index(c.Members, predecessor)] = predecessor.Name + "=" + addresses[0].peer
	replacement := c.newMember(predecessor.Name+"-replacement", predecessor.Name, addresses[0], memberList)
	c.Members = append(c.Members, replacement)
	return replacement, nil
}

// Start is Process.Start, except that a member cannot become ready while too many are dead or paused.
// In that case Start returns once the process answers, so members can be restarted one after another.
func (m *Member) Start(ctx context.Context) error {
	return m.startAndWait(ctx, func(ctx context.Context) bool {
		status, err := m.cluster.memberSecurity.FetchStatus(ctx, m.PeerAddress)
		return err == nil && (status.Ready || !m.canBecomeReady(status))
	})
}

func (m *Member) isServing(ctx context.Context) bool {
	status, err := m.cluster.memberSecurity.FetchStatus(ctx, m.PeerAddress)
	return err == nil && status.Ready
}

func (m *Member) canBecomeReady(status member.Status) bool {
	activeCount := 0
	for _, other := range m.cluster.ListCellMembers(m.cellIndex) {
		if other.IsActive() {
			activeCount++
		}
	}
	memberCount := len(m.cluster.memberLists[m.cellIndex])
	if memberCount > 1 && status.Phase != member.PhaseVoter {
		// A member that may not vote yet needs a majority that excludes it.
		activeCount--
	}
	return activeCount > memberCount/2
}

// Wipe kills the member if it is running, and deletes its data. It can rejoin only while the other
// members form a majority.
func (m *Member) Wipe() error {
	m.Kill()
	return os.RemoveAll(m.DataDirectory)
}

// FindStoreLeader waits until a majority follows a member that is neither dead nor paused, and
// returns its index in Members. With cells, it is the leader of the first one's store.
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
	members := c.ListCellMembers(0)
	statuses := make([]member.Status, len(members))
	var requests sync.WaitGroup
	for index, m := range members {
		if m.IsActive() {
			requests.Go(func() { statuses[index], _ = c.memberSecurity.FetchStatus(ctx, m.PeerAddress) })
		}
	}
	requests.Wait()
	return statuses
}
