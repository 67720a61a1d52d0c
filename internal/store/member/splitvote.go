package member

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

// Two followers whose timeouts end within half a round trip of each other both become candidates, and both wait another
// election timeout. Between regions that happens in about one election of ten. A candidate therefore campaigns again as
// soon as its votes are overdue, and the members take turns. journal/decisions/regions.md has the measurements.
const (
	electionPollInterval = 10 * time.Millisecond
	// minPreVoteDuration leaves the elections within one region, which rarely split, to Raft.
	minPreVoteDuration = 30 * time.Millisecond
	// voteWriteAllowance covers the disk writes that a vote needs and a pre-vote does not.
	voteWriteAllowance = 30 * time.Millisecond
)

// splitVoteDetector follows the elections of one member. It is pure.
type splitVoteDetector struct {
	// preVoteAt is when the member was first seen as a pre-candidate, or zero. overdueAt is set while it is the candidate that followed.
	preVoteAt, overdueAt time.Time
}

// shouldCampaign takes the member's state at the time now, and its turn among the possible candidates, from 0. It returns
// true at most once for each successful pre-vote, so a member that is cut off raises no term.
func (d *splitVoteDetector) shouldCampaign(now time.Time, state raft.StateType, turn int) bool {
	switch {
	case state == raft.StatePreCandidate && d.preVoteAt.IsZero():
		*d = splitVoteDetector{preVoteAt: now}
	case state == raft.StatePreCandidate:
	case state != raft.StateCandidate:
		*d = splitVoteDetector{}
	case !d.preVoteAt.IsZero():
		// The pre-vote has measured the round trip to a majority. A rival that began half of one later, and has won,
		// is known after two.
		if roundTrip := now.Sub(d.preVoteAt); roundTrip >= minPreVoteDuration {
			d.overdueAt = now.Add((2*roundTrip + voteWriteAllowance) * time.Duration(1+turn))
		}
		d.preVoteAt = time.Time{}
	case !d.overdueAt.IsZero() && !now.Before(d.overdueAt):
		d.overdueAt = time.Time{}
		return true
	}
	return false
}

// resolveSplitVotes runs until ctx ends.
func (s *server) resolveSplitVotes(ctx context.Context) {
	var detector splitVoteDetector
	for lastLeaderID := s.Leader(); sleep.For(ctx, electionPollInterval); {
		if leaderID := s.Leader(); leaderID != 0 {
			lastLeaderID, detector = leaderID, splitVoteDetector{}
			continue
		}
		turn := 0
		for _, other := range s.Cluster().Members() {
			if other.ID < s.MemberID() && other.ID != lastLeaderID {
				turn++
			}
		}
		if status := getRaftStatus(); detector.shouldCampaign(time.Now(), status.RaftState, turn) {
			// After a failure, the next election timeout has the same effect.
			_ = s.Process(ctx, newReelectionMessage(uint64(s.MemberID()), status.GetTerm()))
		}
	}
}
