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

// startRequest is the body of each request that a starting member sends to the leader.
type startRequest struct {
	Name        string `json:"name"`
	PeerAddress string `json:"peer_address"`
	Nonce       string `json:"nonce"`
	// MemberNames are those of its Config.Members, which it saves when it joins.
	MemberNames []string `json:"member_names,omitempty"`
	// The remaining fields describe its disk, if that is not empty.
	MemberID  uint64      `json:"member_id,string"`
	LastEntry LogPosition `json:"last_entry"`
	// SkipsTerm is always set: a starting member takes part only in terms after the leader's. A leader of 0.3.0 requires it.
	SkipsTerm bool `json:"skips_term,omitempty"`
}

// diskCheck is the result of the leader's check of a starting member's disk.
type diskCheck struct {
	// StaleReason is empty if the starting member may vote with its disk.
	StaleReason string `json:"stale_reason,omitempty"`
	// Term is the leader's.
	Term uint64 `json:"term,omitempty"`
}

// joinResponse tells a starting member that it has been added as a learner.
type joinResponse struct {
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

// commitBarrier commits an entry and returns the leader's Raft status. If the starting member is not
// running, every committed entry is then on a majority that excludes it, and its disk is redundant.
func (s *server) commitBarrier(ctx context.Context) (raft.Status, error) {
	if err := s.commitEntry(ctx); err != nil {
		return raft.Status{}, fmt.Errorf("commit without the starting member: %w", err)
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
func (s *server) appendEntry(ctx context.Context, _ startRequest) (struct{}, error) {
	_, err := s.commitBarrier(ctx)
	return struct{}{}, err
}

// verifyDisk compares the starting member's disk with what the leader knows about that member.
// exclusionTerm is the leader's exclusion of the starting member, which stands in for forcedTermKey while the store is full.
func (s *server) verifyDisk(ctx context.Context, request startRequest, exclusionTerm uint64) (diskCheck, error) {
	status, err := s.commitBarrier(ctx)
	if err != nil {
		return diskCheck{}, err
	}
	forcedTerm, err := s.readForcedTerm(ctx)
	if err != nil {
		return diskCheck{}, fmt.Errorf("read %q: %w", forcedTermKey, err)
	}
	forcedTerm = max(forcedTerm, exclusionTerm)
	registered := s.Cluster().Member(types.ID(request.MemberID))
	switch {
	case registered == nil || getPeerAddress(registered) != request.PeerAddress:
		return diskCheck{StaleReason: fmt.Sprintf("the cluster has no member %x at %s", request.MemberID, request.PeerAddress)}, nil
	case request.LastEntry.Term < forcedTerm:
		return diskCheck{StaleReason: fmt.Sprintf("its log ends in term %d, before the forced start in term %d", request.LastEntry.Term, forcedTerm)}, nil
	}
	return verifyLog(status, request), nil
}

// verifyLog checks that the starting member still has the entries that it acknowledged to the leader with this status.
func verifyLog(status raft.Status, request startRequest) diskCheck {
	// acknowledgedIndex is 0 if the starting member has not run under this leader.
	acknowledgedIndex := status.Progress[request.MemberID].Match
	if acknowledgedIndex > request.LastEntry.Index {
		return diskCheck{StaleReason: fmt.Sprintf("the member acknowledged Raft index %d in term %d, and its log ends at %d in term %d",
			acknowledgedIndex, status.GetTerm(), request.LastEntry.Index, request.LastEntry.Term)}
	}
	return diskCheck{Term: status.GetTerm()}
}

// replaceMember removes the member that has the starting member's name, if any, and adds the starting member as a
// learner under a new Raft id, to which no earlier vote or acknowledgement applies.
func (s *server) replaceMember(ctx context.Context, request startRequest) (joinResponse, error) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if _, err := s.commitBarrier(ctx); err != nil {
		return joinResponse{}, err
	}
	// This refuses a request that was delayed until after its sender had joined.
	current, err := s.security.FetchStatus(ctx, request.PeerAddress)
	if err != nil {
		return joinResponse{}, fmt.Errorf("reach member %q: %w", request.Name, err)
	}
	if current.Phase != PhaseEmpty || current.Nonce != request.Nonce {
		return joinResponse{}, fmt.Errorf("the member at %s is not the one that asked to join", request.PeerAddress)
	}
	if err := s.removePredecessor(ctx, request); err != nil {
		return joinResponse{}, err
	}
	learner := membership.NewMemberAsLearner(request.Name, s.security.toURLs(request.PeerAddress), rand.Text(), nil)
	if _, err := s.AddMember(ctx, *learner); err != nil {
		return joinResponse{}, fmt.Errorf("add member %q as a learner: %w", request.Name, err)
	}
	return joinResponse{MemberID: uint64(learner.ID), Members: s.listMembers()}, nil
}

func (s *server) removePredecessor(ctx context.Context, request startRequest) error {
	for _, predecessor := range s.Cluster().Members() {
		if predecessor.Name != request.Name {
			continue
		}
		if address := getPeerAddress(predecessor); address != request.PeerAddress {
			// The starting member itself answers at another spelling of its address.
			if occupant, err := s.security.FetchStatus(ctx, address); err == nil && occupant.Nonce != request.Nonce {
				return fmt.Errorf("member %q is still running at %s", request.Name, address)
			}
		}
		if _, err := s.RemoveMember(ctx, uint64(predecessor.ID)); err != nil {
			return fmt.Errorf("remove member %q: %w", request.Name, err)
		}
	}
	return nil
}
