package member

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// absenceGrace is how long a member with its original disk waits for unreachable members before it
// forms a majority without them.
const absenceGrace = 3 * time.Second

// view is what a member that is not running etcd knows about the cluster. Its methods are the rules
// for starting etcd; each returns an error that says what the member must wait for.
type view struct {
	self Status
	// peers holds the status of each other member that answered.
	peers []Status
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

// findFounders returns the nonces of a new cluster in which the empty member self may vote. A cluster
// is created only if every member says that it is empty, so no other cluster of them can exist.
func (v view) findFounders() (map[string]string, error) {
	for _, peer := range v.peers {
		if peer.Founders[v.self.Name] == v.self.Nonce {
			return peer.Founders, nil
		}
	}
	founders := map[string]string{v.self.Name: v.self.Nonce}
	for _, peer := range v.peers {
		if peer.Phase != PhaseEmpty {
			return nil, fmt.Errorf("member %q has data, and joining its cluster needs a leader", peer.Name)
		}
		if !maps.Equal(peer.Members, v.self.Members) {
			return nil, fmt.Errorf("member %q lists the members %v, and this one lists %v", peer.Name, peer.Members, v.self.Members)
		}
		founders[peer.Name] = peer.Nonce
	}
	if len(founders) < len(v.self.Members) {
		return nil, fmt.Errorf("creating a cluster needs all %d members, and %d answered", len(v.self.Members), len(founders))
	}
	return founders, nil
}

// checkLeaderlessRestart decides whether self may vote with its disk although no leader has verified it.
//
// Members start one at a time, the most advanced log first, until a majority runs. That majority holds
// the most advanced log of all and needs each of its votes, so it elects a leader with that log. If
// enough other members have data, that log has every committed entry even if self has forgotten some.
func (v view) checkLeaderlessRestart(waited time.Duration) error {
	if slices.ContainsFunc(v.peers, func(peer Status) bool { return peer.LeaderID != 0 }) {
		return errors.New("the cluster has a leader that does not answer this member")
	}
	memberCount := len(v.self.Members)
	majority := memberCount/2 + 1
	voterCount := len(v.selectPeers(PhaseVoter))
	waiting := v.selectPeers(PhaseWaiting)

	requiredCount := min(majority, memberCount-1)
	if !v.self.Copied && waited >= absenceGrace {
		requiredCount = majority - 1
	}
	if count := voterCount + len(waiting); count < requiredCount {
		return fmt.Errorf("restarting without a leader needs %d other members with data, and %d answered", requiredCount, count)
	}
	if voterCount >= majority {
		return errors.New("a majority is running and has not elected a leader yet")
	}
	if first := slices.MinFunc(append(waiting, v.self), compareStartOrder); first.Name != v.self.Name {
		return fmt.Errorf("member %q starts first", first.Name)
	}
	return nil
}

func (v view) selectPeers(phase Phase) []Status {
	return slices.DeleteFunc(slices.Clone(v.peers), func(peer Status) bool { return peer.Phase != phase })
}

func compareStartOrder(a, b Status) int {
	return cmp.Or(b.LastEntry.compare(a.LastEntry), cmp.Compare(a.Name, b.Name))
}
