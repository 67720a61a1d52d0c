package member

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

var errExcluded = errors.New("the Raft log of this member ends before the forced start of the others, so it needs a leader to rejoin")

// Exclusions maps the name of each member that a forced start left out to the fence term of that start. A log of that
// member that ends in an earlier term may hold committed entries that the cluster has given up, and Raft cannot
// reconcile those. Members save the exclusions of their cluster and never drop one. A value is immutable.
//
// An image of a forced member may hold such entries too. A key in lastEntryKeyFormat therefore maps the end of the most
// advanced log of that start to the same term.
type Exclusions map[string]uint64

// lastEntryKeyFormat takes a term and an index. It has characters that no member name may contain.
const lastEntryKeyFormat = "after=%d,%d"

func (e Exclusions) merge(other Exclusions) Exclusions {
	merged := make(Exclusions)
	maps.Copy(merged, e)
	for name, term := range other {
		merged[name] = max(merged[name], term)
	}
	return merged
}

func (e Exclusions) contains(other Exclusions) bool {
	return maps.Equal(e, e.merge(other))
}

func (e Exclusions) getHighestTerm() (highestTerm uint64) {
	for _, term := range e {
		highestTerm = max(highestTerm, term)
	}
	return highestTerm
}

// mergeExclusions returns the exclusions that any member of the cluster of self reports.
func (v view) mergeExclusions() Exclusions {
	merged := v.self.Exclusions
	for _, peer := range v.peers {
		if !v.isForeign(peer) {
			merged = merged.merge(peer.Exclusions)
		}
	}
	return merged
}

// excludeAbsentMembers returns the exclusions of a forced start in term.
func (v view) excludeAbsentMembers(members map[string]string, term uint64) Exclusions {
	lastEntry := v.findMostAdvanced().LastEntry
	exclusions := Exclusions{fmt.Sprintf(lastEntryKeyFormat, lastEntry.Term, lastEntry.Index): term}
	for name := range members {
		exclusions[name] = term
	}
	for _, present := range append(v.listAnswers(), v.self) {
		delete(exclusions, present.Name)
	}
	return exclusions
}

// isForeign reports whether the disk of peer belongs to another cluster than that of self.
func (v view) isForeign(peer Status) bool {
	return peer.ClusterID != 0 && peer.ClusterID != v.self.ClusterID
}

// hasAbandonedEntries reports whether the log of s ends in a term before a forced start, and may have committed entries that
// the forced log lacks. This counts only once some log has an entry of the new history: until then, s can still be elected.
func (v view) hasAbandonedEntries(s Status) bool {
	for key, term := range v.self.Exclusions {
		var lastEntry LogPosition
		if _, err := fmt.Sscanf(key, lastEntryKeyFormat, &lastEntry.Term, &lastEntry.Index); err != nil {
			continue
		}
		hasNewHistory := v.self.LastEntry.Term >= term ||
			slices.ContainsFunc(v.peers, func(peer Status) bool { return !v.isForeign(peer) && peer.LastEntry.Term >= term })
		// A later leader may have sent s older entries that are not in the forced log. The current disk of a forced member
		// is not in such a term, because it has voted for the leader of the new history.
		mayHaveDiverged := s.LastEntry.Term < lastEntry.Term && lastEntry.Term < s.Term && s.Term < term
		if hasNewHistory && s.LastEntry.Term < term && (s.LastEntry.compare(lastEntry) > 0 || mayHaveDiverged) {
			return true
		}
	}
	return false
}

func (v view) isExcluded(s Status) bool {
	if s.Phase == PhaseWaiting && v.hasAbandonedEntries(s) {
		return true
	}
	return (s.Phase == PhaseWaiting || s.Phase == PhaseVoter && s.isLastEntryCurrent) && s.LastEntry.Term < v.self.Exclusions[s.Name]
}

// checkExclusions fails while a link could connect an excluded log with the cluster.
func (v view) checkExclusions() error {
	if v.isExcluded(v.self) {
		return errExcluded
	}
	for _, peer := range v.peers {
		switch {
		case v.isForeign(peer):
		case peer.ForceRequested:
			return fmt.Errorf("member %q is deciding which members its forced start excludes", peer.Name)
		case peer.MemberID != 0 && v.isExcluded(peer):
			return fmt.Errorf("member %q runs with a Raft log that ends before the forced start, and must stop", peer.Name)
		}
	}
	return nil
}

// maskUnusableDisks returns v with each peer whose disk is foreign or excluded as an empty member.
func (v view) maskUnusableDisks() view {
	v.peers = slices.Clone(v.peers)
	for index, peer := range v.peers {
		if v.isForeign(peer) || v.isExcluded(peer) {
			v.peers[index] = Status{Name: peer.Name, Phase: PhaseEmpty, Members: peer.Members, polledAddress: peer.polledAddress}
		}
	}
	return v
}
