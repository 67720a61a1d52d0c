package member

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// An old disk has forgotten votes and acknowledgements that a candidate or leader may still count. A member that no
// leader has verified therefore moves the cluster to a fence term, above every term in use, before it opens a link.
// This file has the rules, restart.go applies them, and journal/bugs/store-double-vote.md says why they are safe.

// termMargin exceeds the number of terms that an absent member can have started unknown to a majority. Every three
// take an election timeout and the pre-votes of a majority, so this many take 6 days or more.
const termMargin = 1 << 24

// selectFenceTerm returns a term above any that the disk of self can have forgotten. now matters only if the
// answers cannot know of an earlier fence term, as in a forced start.
func (v view) selectFenceTerm(now time.Time) uint64 {
	return max(v.getHighestTerm()+termMargin, uint64(max(now.UnixNano(), 0)))
}

// canResumeTerm reports whether self needs no fence after the leader of leaderTerm has verified it. A candidate
// saves its term before it requests a vote, so the answers of all other members bound the terms in which self has voted.
func (v view) canResumeTerm(leaderTerm uint64) bool {
	v = v.maskUnusableDisks()
	return len(v.listAnswers()) >= v.memberCount-1 && max(v.getHighestTerm(), v.self.Exclusions.getHighestTerm()) <= leaderTerm
}

// termFence is the state of a member whose Raft links are restricted.
type termFence struct {
	term uint64
	// requiredEntry is valid once isEstablished is set.
	requiredEntry LogPosition
	isEstablished bool
}

// selectLinks returns the peers to which self may open a link. Its error says what the member waits for.
func (f *termFence) selectLinks(v view) ([]Status, error) {
	requiredEntry, err := v.findRequiredEntry()
	if err == nil {
		err = f.checkAdoption(v)
	}
	if err == nil {
		f.requiredEntry, f.isEstablished = requiredEntry, true
	}
	if !f.isEstablished {
		return nil, err
	}
	return slices.DeleteFunc(v.selectSafePeers(f.requiredEntry), func(peer Status) bool { return f.isMissingAt(peer, v) }), err
}

// isMissingAt reports whether peer runs Raft without the fence term or the exclusions of self.
func (f *termFence) isMissingAt(peer Status, v view) bool {
	return peer.MemberID != 0 && (peer.Term < f.term || !peer.Exclusions.contains(v.self.Exclusions))
}

// checkAdoption succeeds if no term below the fence term can commit an entry that the logs in v lack.
func (f *termFence) checkAdoption(v view) error {
	var idleCount, adoptedCount, savedCount int
	for _, peer := range v.listAnswers() {
		switch {
		case peer.Phase == PhaseEmpty:
			idleCount++
			savedCount++
		case peer.MemberID == 0:
			idleCount++
		case !f.isMissingAt(peer, v):
			adoptedCount++
			if peer.savedTerm >= f.term {
				savedCount++
			}
		}
	}
	switch {
	case adoptedCount+1 < v.getMajority():
		return fmt.Errorf("restarting without a leader needs %d running members in Raft term %d, and has %d", v.getMajority(), f.term, adoptedCount+1)
	case idleCount+adoptedCount >= v.memberCount-1, v.isForced() && idleCount+adoptedCount == len(v.listAnswers()):
		// No leader of an earlier term is left. This needs no disk write, so it holds beside a hung disk.
		return nil
	case savedCount < v.getMajority():
		// A log may still gain entries of an absent leader until it holds the fence term.
		return fmt.Errorf("restarting without a leader needs %d other members that have saved Raft term %d, and has %d", v.getMajority(), f.term, savedCount)
	}
	return nil
}

// newTermMessage returns a message that moves memberID to term, if that is above its own. Raft adopts the higher
// term of any message, and a member without a leader is unchanged by MsgForgetLeader.
func newTermMessage(memberID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &memberID, To: &memberID, Term: &term}
}

// newReelectionMessage returns a message after which memberID, the leader or a candidate of term, steps down and campaigns at once, as
// the target of a leadership transfer does. It campaigns in term+2, so Raft ignores a duplicate.
func newReelectionMessage(memberID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &memberID, To: &memberID, Term: new(term + 1)}
}

// newAbstentionMessage returns a message after which memberID, which has just started, grants no new vote in term
// or below. It votes for itself, which elects nobody, because Raft campaigns only in a new term.
func newAbstentionMessage(memberID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgVote.Enum(), From: &memberID, To: &memberID, Term: &term, LogTerm: new(uint64(math.MaxUint64))}
}
