package member

import (
	"context"
	"crypto/rand"
	"errors"
	"expvar"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3"
)

// barrierKey never exists. Deleting it commits a Raft entry and changes nothing.
const barrierKey = "rsfu/barrier"

// applicant is a starting member that makes a request of the leader.
type applicant struct {
	Name        string `json:"name"`
	PeerAddress string `json:"peer_address"`
	Nonce       string `json:"nonce"`
	// MemberNames are those of its Config.Members, which it saves when it joins.
	MemberNames []string `json:"member_names,omitempty"`
	// The remaining fields describe its disk, if that is not empty.
	MemberID  uint64      `json:"member_id,string"`
	LastEntry LogPosition `json:"last_entry"`
	// SkipsTerm is always set: an applicant takes part only in terms after the leader's. A leader of 0.3.0 requires it.
	SkipsTerm bool `json:"skips_term,omitempty"`
}

// verdict is the leader's judgement of an applicant's disk.
type verdict struct {
	// StaleReason is empty if the applicant may vote with its disk.
	StaleReason string `json:"stale_reason,omitempty"`
	// Term is the leader's.
	Term uint64 `json:"term,omitempty"`
}

// invitation tells an applicant that it has been added as a learner.
type invitation struct {
	MemberID uint64            `json:"member_id,string"`
	Members  map[string]string `json:"members"`
}

// commitEntry returns once this member has saved and applied a new entry.
func (s *server) commitEntry(ctx context.Context) error {
	// A leader without a majority steps down within two election timeouts and never commits.
	ctx, cancel := context.WithTimeout(ctx, 2*s.Cfg.ElectionTimeout())
	defer cancel()
	_, err := s.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(barrierKey)})
	return err
}

// commitBarrier commits an entry and returns the leader's Raft status. If the applicant is not
// running, every committed entry is then on a majority that excludes it, and its disk is redundant.
func (s *server) commitBarrier(ctx context.Context) (raft.Status, error) {
	if err := s.commitEntry(ctx); err != nil {
		return raft.Status{}, fmt.Errorf("commit without the applicant: %w", err)
	}
	status := getRaftStatus()
	if status.RaftState != raft.StateLeader {
		return raft.Status{}, errors.New("this member is no longer the leader")
	}
	return status, nil
}

// getRaftStatus needs no disk. It is valid after newServer, and zero once etcd has stopped. etcd exports the
// current term and the progress of followers only through this process-wide variable.
func getRaftStatus() raft.Status {
	return expvar.Get("raft.status").(expvar.Func).Value().(raft.Status)
}

// appendEntry serves requestEntry.
func (s *server) appendEntry(ctx context.Context, _ applicant) (struct{}, error) {
	_, err := s.commitBarrier(ctx)
	return struct{}{}, err
}

// verifyDisk compares the applicant's disk with what the leader knows about that member.
// exclusionTerm is the leader's exclusion of the applicant, which stands in for forcedTermKey while the store is full.
func (s *server) verifyDisk(ctx context.Context, a applicant, exclusionTerm uint64) (verdict, error) {
	status, err := s.commitBarrier(ctx)
	if err != nil {
		return verdict{}, err
	}
	forcedTerm, err := s.readForcedTerm(ctx)
	if err != nil {
		return verdict{}, fmt.Errorf("read %q: %w", forcedTermKey, err)
	}
	forcedTerm = max(forcedTerm, exclusionTerm)
	registered := s.Cluster().Member(types.ID(a.MemberID))
	switch {
	case registered == nil || getPeerAddress(registered) != a.PeerAddress:
		return verdict{StaleReason: fmt.Sprintf("the cluster has no member %x at %s", a.MemberID, a.PeerAddress)}, nil
	case a.LastEntry.Term < forcedTerm:
		return verdict{StaleReason: fmt.Sprintf("its log ends in term %d, before the forced start in term %d", a.LastEntry.Term, forcedTerm)}, nil
	}
	return verifyLog(status, a), nil
}

// verifyLog checks that the applicant still has the entries that it acknowledged to the leader with this status.
func verifyLog(status raft.Status, a applicant) verdict {
	// acknowledgedIndex is 0 if the applicant has not run under this leader.
	acknowledgedIndex := status.Progress[a.MemberID].Match
	if acknowledgedIndex > a.LastEntry.Index {
		return verdict{StaleReason: fmt.Sprintf("the member acknowledged Raft index %d in term %d, and its log ends at %d in term %d",
			acknowledgedIndex, status.GetTerm(), a.LastEntry.Index, a.LastEntry.Term)}
	}
	return verdict{Term: status.GetTerm()}
}

// replaceMember removes the member that has the applicant's name, if any, and adds the applicant as a
// learner under a new Raft id, to which no earlier vote or acknowledgement applies.
func (s *server) replaceMember(ctx context.Context, a applicant) (invitation, error) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if _, err := s.commitBarrier(ctx); err != nil {
		return invitation{}, err
	}
	// This refuses a request that was delayed until after its sender had joined.
	current, err := s.security.FetchStatus(ctx, a.PeerAddress)
	if err != nil {
		return invitation{}, fmt.Errorf("reach member %q: %w", a.Name, err)
	}
	if current.Phase != PhaseEmpty || current.Nonce != a.Nonce {
		return invitation{}, fmt.Errorf("the member at %s is not the one that asked to join", a.PeerAddress)
	}
	if err := s.removePredecessor(ctx, a); err != nil {
		return invitation{}, err
	}
	learner := membership.NewMemberAsLearner(a.Name, s.security.toURLs(a.PeerAddress), rand.Text(), nil)
	if _, err := s.AddMember(ctx, *learner); err != nil {
		return invitation{}, fmt.Errorf("add member %q as a learner: %w", a.Name, err)
	}
	return invitation{MemberID: uint64(learner.ID), Members: s.listMembers()}, nil
}

func (s *server) removePredecessor(ctx context.Context, a applicant) error {
	for _, predecessor := range s.Cluster().Members() {
		if predecessor.Name != a.Name {
			continue
		}
		if address := getPeerAddress(predecessor); address != a.PeerAddress {
			// The applicant itself answers at another spelling of its address.
			if occupant, err := s.security.FetchStatus(ctx, address); err == nil && occupant.Nonce != a.Nonce {
				return fmt.Errorf("member %q is still running at %s", a.Name, address)
			}
		}
		if _, err := s.RemoveMember(ctx, uint64(predecessor.ID)); err != nil {
			return fmt.Errorf("remove member %q: %w", a.Name, err)
		}
	}
	return nil
}
