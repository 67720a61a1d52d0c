package cluster

import (
	"maps"
	"slices"
	"time"
)

// A node that has neither the store nor a path to an owner needs up to half a resume window to find a third node for its
// reports. It therefore first sends every node a notice, which names only that owner. Any node with a path passes it on, and the
// owner defers every expiry for as long as that search can take.

// noticeInterval is the least time between two notices of one node.
const noticeInterval = time.Second

// notices is the state of a node's notices, as their sender, a third node and their recipient.
type notices struct {
	// isDue tells that a session has begun to wait since the last notice. The next one may follow at nextAt.
	isDue  bool
	nextAt time.Duration
	// received has the incarnations to which this node is to pass a notice on.
	received []string
	// defersUntil ends the effect of the last notice for this node. defersExpiry is what its rooms have been told.
	defersUntil  time.Duration
	defersExpiry bool
}

// takeSilentOwners returns those of owners and suspects that a notice must name now.
func (n *notices) takeSilentOwners(now time.Duration, owners []string, suspects map[string]bool) []string {
	if !n.isDue || now < n.nextAt {
		return nil
	}
	owners = slices.AppendSeq(owners, maps.Keys(suspects))
	slices.Sort(owners)
	owners = slices.DeleteFunc(slices.Compact(owners), func(incarnation string) bool {
		isSilent, isProbed := suspects[incarnation]
		return isProbed && !isSilent
	})
	if n.isDue = false; len(owners) > 0 {
		n.nextAt = now + noticeInterval
	}
	return owners
}

func (n *notices) recordReceived(incarnation string) {
	if !slices.Contains(n.received, incarnation) {
		n.received = append(n.received, incarnation)
	}
}

// addReceived adds the notices that other nodes have sent to reports, which are indexed by their recipient. It omits
// recipients that are no longer among nodes.
func (n *notices) addReceived(reports map[string][]WaitingRoom, nodes map[string]*nodeEntry) {
	for _, incarnation := range n.received {
		if nodes[incarnation] != nil {
			reports[incarnation] = append(reports[incarnation], WaitingRoom{IsNotice: true})
		}
	}
	n.received = nil
}

func (n *notices) recordDelivery(now, resumeWindow time.Duration) {
	n.defersUntil = now + resumeWindow/2 + noticeInterval + indirectReportLifetime
}

func (n *notices) updateDeferral(now time.Duration) (hasChanged bool) {
	previous := n.defersExpiry
	n.defersExpiry = now < n.defersUntil
	return n.defersExpiry != previous
}
