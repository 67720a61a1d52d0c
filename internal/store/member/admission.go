package member

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// errMembersAbsent marks the wait that ForceStart ends.
var errMembersAbsent = errors.New("start an absent member, or see `rsfu store force-start --help`")

// view is what a starting member knows about the cluster. Its methods are the rules
// for starting etcd; each returns an error that says what the member must wait for.
type view struct {
	self Status
	// peers holds the status of each other member that answered.
	peers []Status
	// memberCount includes a member that is being replaced, which a running etcd does not list.
	memberCount int
}

// findLeader returns the peer that leads in the highest term.
func (v view) findLeader() (leader Status, found bool) {
	for _, peer := range v.peers {
		if peer.IsLeader() && peer.Term >= leader.Term {
			leader, found = peer, true
		}
	}
	return leader, found
}

// findInitialNonces returns the nonces of a new cluster in which the empty member self may vote. A cluster
// is created only if every member says that it is empty, so no other cluster of them can exist.
func (v view) findInitialNonces() (map[string]string, error) {
	for _, peer := range v.peers {
		if peer.InitialNonces[v.self.Name] == v.self.Nonce {
			return peer.InitialNonces, nil
		}
	}
	initialNonces := map[string]string{v.self.Name: v.self.Nonce}
	for _, peer := range v.peers {
		if peer.Phase != PhaseEmpty {
			return nil, fmt.Errorf("member %q has data, and joining its cluster needs a leader", peer.Name)
		}
		if !maps.Equal(peer.Members, v.self.Members) {
			return nil, fmt.Errorf("member %q lists the members %v, and this one lists %v", peer.Name, peer.Members, v.self.Members)
		}
		initialNonces[peer.Name] = peer.Nonce
	}
	if len(initialNonces) < len(v.self.Members) {
		return nil, fmt.Errorf("creating a cluster needs all %d members, and %d answered", len(v.self.Members), len(initialNonces))
	}
	return initialNonces, nil
}

// hasLeaderMajority reports whether a majority that excludes self follows one leader. That leader can verify self.
func (v view) hasLeaderMajority() bool {
	followerCounts := make(map[uint64]int)
	for _, peer := range v.peers {
		if followerCounts[peer.LeaderID]++; peer.LeaderID != 0 && followerCounts[peer.LeaderID] >= v.getMajority() {
			return true
		}
	}
	return false
}

// findRequiredEntry is the restart rule for a disk that no leader has verified. It returns the position that a
// log must reach before self may help to elect it.
//
// A committed entry was written by a majority. Even if self has forgotten it, any majority that excludes self
// therefore contains a member that has it, and so does the most advanced log of that majority.
func (v view) findRequiredEntry() (LogPosition, error) {
	answerCount, diskCount := len(v.listAnswers()), 1
	for _, peer := range v.listCurrentPeers() {
		if peer.Phase == PhaseWaiting || peer.Phase == PhaseVoter {
			diskCount++
		}
	}
	if diskCount < v.getMajority() {
		return LogPosition{}, fmt.Errorf("restarting without a leader needs %d members with data, and %d answered", v.getMajority(), diskCount)
	}
	// With one or two members, each has every committed entry.
	if requiredCount := min(v.getMajority(), v.memberCount-1); answerCount < requiredCount && !v.isForced() {
		return LogPosition{}, fmt.Errorf("restarting without a leader needs %d other members, and %d answered; %w", requiredCount, answerCount, errMembersAbsent)
	}
	return v.findMostAdvanced().LastEntry, nil
}

func (v view) findMostAdvanced() Status {
	mostAdvanced := v.self
	for _, peer := range v.peers {
		if peer.LastEntry.compare(mostAdvanced.LastEntry) > 0 {
			mostAdvanced = peer
		}
	}
	return mostAdvanced
}

// listCurrentPeers omits a replaced machine and a replacement that has not joined, which cannot answer for the member of that name.
func (v view) listCurrentPeers() []Status {
	members := v.findMostAdvanced().Members
	return slices.DeleteFunc(slices.Clone(v.peers), func(peer Status) bool {
		address, isListed := members[peer.Name]
		return isListed && address != peer.getPeerAddress()
	})
}

// listAnswers returns the current peers whose last entry is known.
func (v view) listAnswers() []Status {
	return slices.DeleteFunc(v.listCurrentPeers(), func(peer Status) bool { return peer.isLastEntryUnknown })
}

// selectSafePeers returns the running peers with which self may exchange Raft messages. Raft lets nobody vote for a
// log behind their own, so a link elects no log below requiredEntry if either of its ends has reached that.
func (v view) selectSafePeers(requiredEntry LogPosition) []Status {
	return slices.DeleteFunc(slices.Clone(v.peers), func(peer Status) bool {
		return peer.MemberID == 0 || (peer.LastEntry.compare(requiredEntry) < 0 && v.self.LastEntry.compare(requiredEntry) < 0)
	})
}

func (v view) getMajority() int {
	return v.memberCount/2 + 1
}

func (v view) isForced() bool {
	return v.self.Forced || slices.ContainsFunc(v.peers, func(peer Status) bool { return peer.Forced })
}

func (v view) getHighestTerm() uint64 {
	term := v.self.Term
	for _, peer := range v.peers {
		term = max(term, peer.Term, peer.savedTerm)
	}
	return term
}
