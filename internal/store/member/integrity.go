package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

// A member compares its database with the others' before it serves, and whenever a revision or the hash of a compaction
// differs. etcd's feature gates for such checks stay off, because they let one corrupt member stop healthy ones; see
// journal/decisions/store-corruption.md.

const (
	hashCheckInterval = 2 * time.Second
	// comparisonTimeout bounds one scan of every member's database.
	comparisonTimeout = time.Minute
	// comparisonPauseFactor is the ratio of the pause after a comparison to its duration.
	comparisonPauseFactor = 10
	// maxStartupComparisonCount lets a slow third member settle a difference before the client port opens.
	maxStartupComparisonCount = 5
)

// errCorrupt marks a database that the member must replace with the leader's.
var errCorrupt = errors.New("the database is damaged, or differs from that of a majority of the members")

// databaseProgress is the state of a voter that has applied every entry that was committed before the request.
type databaseProgress struct {
	Revision         int64               `json:"revision"`
	CompactionHashes []mvcc.KeyValueHash `json:"compaction_hashes"`
	// IsRepaired is that of databaseReport.
	IsRepaired bool `json:"is_repaired,omitempty"`
}

// progressPoll holds the progress of the other members by peer address, which they read between ownBefore and ownAfter.
type progressPoll struct {
	peers               map[string]databaseProgress
	ownBefore, ownAfter databaseProgress
}

// hasDifference reports whether a peer's revision has diverged, or its hash of a compaction after checkedRevision.
func (p progressPoll) hasDifference(checkedRevision int64) bool {
	for _, peer := range p.peers {
		if peer.Revision < p.ownBefore.Revision || peer.Revision > p.ownAfter.Revision {
			return true
		}
		for _, own := range p.ownAfter.CompactionHashes {
			if own.Revision > checkedRevision && slices.ContainsFunc(peer.CompactionHashes, func(other mvcc.KeyValueHash) bool {
				return other.Revision == own.Revision && other.CompactRevision == own.CompactRevision && other.Hash != own.Hash
			}) {
				return true
			}
		}
	}
	return false
}

func (p progressPoll) hasRepairedPeer() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.peers)), func(peer databaseProgress) bool { return peer.IsRepaired })
}

// getHighestRevision returns a revision that no member has compacted, even if the revisions have diverged.
func (p progressPoll) getHighestRevision() int64 {
	revision := p.ownAfter.Revision
	for _, peer := range p.peers {
		revision = max(revision, peer.Revision)
	}
	return revision
}

func (s *server) readProgress(ctx context.Context) (databaseProgress, error) {
	if err := s.waitUntilCurrent(ctx); err != nil {
		return databaseProgress{}, err
	}
	if !s.isVoter() {
		return databaseProgress{}, errors.New("the member is not a voter")
	}
	return databaseProgress{Revision: s.KV().Rev(), CompactionHashes: s.KV().HashStorage().Hashes()}, nil
}

func (m *member) pollProgress(ctx context.Context, running *server) (poll progressPoll, err error) {
	if poll.ownBefore, err = running.readProgress(ctx); err != nil {
		return poll, err
	}
	poll.peers = fetchFromPeers[databaseProgress](ctx, m.security, m.listPeerAddresses(running), progressPath, healthCheckTimeout)
	poll.ownAfter, err = running.readProgress(ctx)
	return poll, err
}

func (m *member) listPeerAddresses(running *server) []string {
	peers := running.listMembers()
	delete(peers, m.config.Name)
	return slices.Collect(maps.Values(peers))
}

// fetchFromPeers returns the answers that arrive within timeout by address.
func fetchFromPeers[T any](ctx context.Context, s Security, addresses []string, path string, timeout time.Duration) (answers map[string]T) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers = make(map[string]T)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, address := range addresses {
		requests.Go(func() {
			answer, err := callPeer[T](ctx, s, http.MethodGet, address, path, nil)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				answers[address] = answer
			}
		})
	}
	requests.Wait()
	return answers
}

// reportDatabase scans the database at revision. Some member has reached that, so every intact one has after a linearizable read.
func (m *member) reportDatabase(ctx context.Context, running *server, revision int64) (databaseReport, error) {
	if err := running.waitUntilCurrent(ctx); err != nil {
		return databaseReport{}, err
	}
	return m.scanDatabase(running, revision)
}

// scanDatabase needs neither a leader nor a majority.
func (m *member) scanDatabase(running *server, revision int64) (databaseReport, error) {
	summary, err := summarizeDatabase(running.KV(), running.Backend(), revision)
	if err != nil {
		return databaseReport{}, err
	}
	if running.damagedCount.Swap(int64(summary.DamagedCount)) < int64(summary.DamagedCount) {
		running.isComparisonDue.Store(true)
	}
	return databaseReport{summary, m.config.Name, uint64(running.MemberID()), m.disk.isCopy(), m.disk.isRepaired()}, nil
}

// fetchComparison has this member and the peers of poll scan their databases. It fails unless a majority answers.
func (m *member) fetchComparison(ctx context.Context, running *server, poll progressPoll) (own databaseReport, c comparison, err error) {
	revision := poll.getHighestRevision()
	var scan sync.WaitGroup
	scan.Go(func() { own, err = m.reportDatabase(ctx, running, revision) })
	path := fmt.Sprintf("%s?revision=%d", reportPath, revision)
	reports := fetchFromPeers[databaseReport](ctx, m.security, slices.Collect(maps.Keys(poll.peers)), path, comparisonTimeout)
	scan.Wait()
	c = comparison{
		reports:     append(slices.Collect(maps.Values(reports)), own),
		memberCount: max(len(m.config.Members), len(running.listMembers())),
	}
	slices.SortFunc(c.reports, func(a, b databaseReport) int { return strings.Compare(a.Name, b.Name) })
	if answerCount := len(c.reports); err == nil && answerCount <= c.memberCount/2 {
		err = fmt.Errorf("comparing the databases needs %d members, and %d answered", c.memberCount/2+1, answerCount)
	}
	return own, c, err
}

// compareDatabases runs a comparison and acts on it. It returns errCorrupt when this member is to stop and copy the leader's database.
func (m *member) compareDatabases(ctx context.Context, running *server, poll progressPoll) error {
	replacementCount := m.disk.getReplacementCount()
	own, c, err := m.fetchComparison(ctx, running, poll)
	if err != nil {
		return err
	}
	// A later write can replace the damaged record, and does not undo the transactions that it has changed.
	if own.DamagedCount > 0 && !own.IsRepaired && c.isCorrupt(own) {
		if err := m.disk.markCopy(true); err != nil {
			m.logger.Warn("the damaged database is not marked", "error", err)
		}
	}
	difference := c.checkAgreement(own)
	if wasDifferent := running.isDatabaseDifferent.Swap(difference != nil); difference != nil && !wasDifferent {
		m.logger.Error("store databases differ", "error", difference, "revision", poll.getHighestRevision())
	}
	switch {
	case c.isConfirmed(own):
		return m.disk.confirmDatabase(replacementCount, own.DamagedCount == 0)
	case c.isCorrupt(own) && running.ensureLeaderAmong(ctx, c.listSources(own)) && c.canReplace(own):
		return errCorrupt
	case difference != nil && !own.HasRevision:
		return fmt.Errorf("the revision of the database is behind that of another member: %s", errDatabasesDiffer.Error())
	case difference != nil:
		return errDatabasesDiffer
	}
	return nil
}

// ensureLeaderAmong reports whether one of sources leads, after a transfer of leadership if none did.
func (s *server) ensureLeaderAmong(ctx context.Context, sources []databaseReport) bool {
	leaderID := s.Lead()
	if slices.ContainsFunc(sources, func(source databaseReport) bool { return source.MemberID == leaderID }) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, 2*s.Cfg.ElectionTimeout())
	defer cancel()
	return s.MoveLeader(ctx, leaderID, sources[0].MemberID) == nil
}

// verifyDatabase returns nil once the member may serve: a majority has answered, and the database agrees with
// theirs or has a difference that cannot be repaired now.
func (m *member) verifyDatabase(ctx context.Context, running *server) error {
	for comparisonCount := 1; ; comparisonCount++ {
		poll, err := m.pollProgress(ctx, running)
		if err == nil {
			running.comparedPeerCount = len(poll.peers)
			err = m.compareDatabases(ctx, running, poll)
		}
		if err == nil || errors.Is(err, errCorrupt) {
			return err
		}
		if errors.Is(err, errDatabasesDiffer) && comparisonCount >= maxStartupComparisonCount {
			return nil
		}
		m.setReadiness(err)
		if !sleep.For(ctx, min(time.Duration(comparisonCount)*pollInterval, hashCheckInterval)) {
			return ctx.Err()
		}
	}
}

// runHashChecks compares the revisions, and the hashes that etcd computes during each compaction, until ctx ends or the
// database is to be replaced. It scans the databases after a difference, until that is settled, and when a member returns.
func (m *member) runHashChecks(ctx context.Context, running *server) error {
	var checkedRevision int64
	for pause := hashCheckInterval; sleep.For(ctx, pause); {
		pause = hashCheckInterval
		poll, err := m.pollProgress(ctx, running)
		if err != nil {
			continue
		}
		hasNewPeer := len(poll.peers) > running.comparedPeerCount
		running.comparedPeerCount = len(poll.peers)
		isDue := running.isComparisonDue.Swap(false) || running.isDatabaseDifferent.Load() || hasNewPeer && m.disk.needsConfirmation()
		isRepairable := running.damagedCount.Load() > 0 && poll.hasRepairedPeer()
		if !isDue && !isRepairable && !poll.hasDifference(checkedRevision) {
			continue
		}
		startTime := time.Now()
		switch err := m.compareDatabases(ctx, running, poll); {
		case errors.Is(err, errCorrupt):
			return err
		case err != nil:
			running.isComparisonDue.Store(true)
		default:
			checkedRevision = running.KV().FirstRev()
		}
		pause = min(max(pause, comparisonPauseFactor*time.Since(startTime)), comparisonTimeout)
	}
	return ctx.Err()
}
