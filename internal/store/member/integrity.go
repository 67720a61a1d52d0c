package member

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"net/http"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// A member compares its database with the others' before it serves, and after each compaction. etcd's feature gates
// for these two checks stay off, because they let one corrupt member stop healthy ones; see journal/store-corruption.md.

const (
	hashCheckInterval = 2 * time.Second
	// digestPageSize is the number of revisions that computeDigest reads at once.
	digestPageSize = 4000
)

// errCorrupt marks a database that the member must replace with the leader's.
var errCorrupt = errors.New("the database differs from that of a majority of the members")

// hashVote counts the members that report each hash of the same data.
type hashVote struct {
	memberCount int
	counts      map[uint64]int
}

func newHashVote(memberCount int, ownHash uint64) hashVote {
	return hashVote{memberCount: memberCount, counts: map[uint64]int{ownHash: 1}}
}

func (v hashVote) findMajority() (hash uint64, found bool) {
	for hash, count := range v.counts {
		if count > v.memberCount/2 {
			return hash, true
		}
	}
	return 0, false
}

// compareHash returns errCorrupt if a majority of all members agrees on a hash other than ownHash. It returns as
// soon as a majority agrees, so an unresponsive member does not delay it.
func (m *member) compareHash(ctx context.Context, ownHash uint64, fetchHash func(ctx context.Context, address string) (uint64, error)) error {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	type reply struct {
		hash uint64
		err  error
	}
	peers := m.server.Load().listMembers()
	vote := newHashVote(len(peers), ownHash)
	delete(peers, m.config.Name)
	replies := make(chan reply, len(peers))
	for _, address := range peers {
		go func() {
			hash, err := fetchHash(ctx, address)
			replies <- reply{hash, err}
		}()
	}
	for range peers {
		if next := <-replies; next.err == nil {
			vote.counts[next.hash]++
		}
		if hash, found := vote.findMajority(); found && hash == ownHash {
			return nil
		} else if found {
			return errCorrupt
		}
	}
	if len(vote.counts) > 1 {
		m.logger.Error("store databases differ, and no majority agrees", "member_counts_by_hash", vote.counts)
	}
	return nil
}

// verifyDatabase compares the current values of all keys with those of the other members.
func (m *member) verifyDatabase(ctx context.Context, running *server) error {
	revision := running.KV().Rev()
	digest, err := running.computeDigest(revision)
	if errors.Is(err, mvcc.ErrCompacted) {
		return m.verifyDatabase(ctx, running)
	}
	return m.compareHash(ctx, digest, func(ctx context.Context, address string) (uint64, error) {
		return callPeer[uint64](ctx, m.security, http.MethodGet, address, fmt.Sprintf("%s?revision=%d", digestPath, revision), nil)
	})
}

// runHashChecks compares the hashes that etcd computes during each compaction, until ctx ends or one is outvoted.
func (m *member) runHashChecks(ctx context.Context, running *server) error {
	var checkedRevision int64
	for {
		// The pause lets the other members finish the same compaction.
		hashes := running.KV().HashStorage().Hashes()
		if !sleep(ctx, hashCheckInterval) {
			return ctx.Err()
		}
		if len(hashes) == 0 || hashes[len(hashes)-1].Revision == checkedRevision {
			continue
		}
		own := hashes[len(hashes)-1]
		checkedRevision = own.Revision
		err := m.compareHash(ctx, uint64(own.Hash), func(ctx context.Context, address string) (uint64, error) {
			return m.fetchCompactionHash(ctx, address, own)
		})
		if err != nil {
			return err
		}
	}
}

// fetchCompactionHash returns the hash that the member at address has for the same revisions as own.
func (m *member) fetchCompactionHash(ctx context.Context, address string, own mvcc.KeyValueHash) (uint64, error) {
	hashes, err := callPeer[[]mvcc.KeyValueHash](ctx, m.security, http.MethodGet, address, hashesPath, nil)
	if err != nil {
		return 0, err
	}
	for _, hash := range hashes {
		if hash.Revision == own.Revision && hash.CompactRevision == own.CompactRevision {
			return uint64(hash.Hash), nil
		}
	}
	return 0, fmt.Errorf("the member at %s has no hash for revision %d", address, own.Revision)
}

// computeDigest sums the checksums of the keys that exist at revision, which the member must have applied. The result
// does not depend on compaction, and the scan blocks no write. The only error is mvcc.ErrCompacted.
func (s *server) computeDigest(revision int64) (uint64, error) {
	// Paging is correct only for revisions that have left the write buffer.
	s.KV().Commit()
	transaction := s.Backend().ConcurrentReadTx()
	transaction.RLock()
	// Indexing by a hash of the key saves a copy of every key.
	checksums, seed := make(map[uint64]uint32), maphash.MakeSeed()
	start, end := mvcc.NewRevBytes(), mvcc.RevToBytes(mvcc.Revision{Main: revision + 1}, mvcc.NewRevBytes())
	for {
		revisions, values := transaction.UnsafeRange(schema.Key, start, end, digestPageSize)
		if len(revisions) == 0 {
			break
		}
		for index, value := range values {
			var pair mvccpb.KeyValue
			_ = proto.Unmarshal(value, &pair) // An undecodable value changes the digest, which reports it.
			if key := maphash.Bytes(seed, pair.Key); mvcc.IsTombstone(revisions[index]) {
				delete(checksums, key)
			} else {
				checksums[key] = crc32.ChecksumIEEE(value)
			}
		}
		start = append(append(start[:0], revisions[len(revisions)-1]...), 0)
	}
	transaction.RUnlock()
	if s.KV().FirstRev() > revision {
		return 0, mvcc.ErrCompacted
	}
	var digest uint64
	for _, checksum := range checksums {
		digest += uint64(checksum)
	}
	return digest, nil
}
