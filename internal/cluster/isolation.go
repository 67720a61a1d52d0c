package cluster

import (
	"slices"
	"time"
)

// A node without the store learns of a takeover from its peers, so its clients need not search. That fails only if it
// cannot call the nodes that have the store. It therefore looks for silent nodes, and asks its clients to try those.
const (
	// surveyDelay exceeds the election of a new leader in the store.
	surveyDelay = 2 * time.Second
	// Every surveyInterval, the node calls surveyWidth nodes in turn, and the first silent one.
	surveyInterval = 500 * time.Millisecond
	surveyWidth    = 2
	// The first silent node is named from searchDelay to searchTimeout after it has become the first, or until it answers.
	searchDelay   = 2 * time.Second
	searchTimeout = 8 * time.Second
)

// isolationStatus is what a node tells its clients about its paths to the other nodes.
type isolationStatus struct {
	// isIsolated tells that the node reaches neither the store nor enough nodes to forward media.
	isIsolated bool
	// searchURL is that of a silent node, or empty.
	searchURL string
}

// isolation tracks the nodes that do not answer while this one lacks the store.
type isolation struct {
	isolationStatus
	nextSurveyAt time.Duration
	surveyIndex  int
	// silent has incarnations. Its first element has had that position since firstSince.
	silent     []string
	firstSince time.Duration
}

// recordOutcome takes the outcome of any call. A refused connection shows that no node has the rooms there.
func (i *isolation) recordOutcome(now time.Duration, incarnation string, outcome ProbeOutcome) {
	index := slices.Index(i.silent, incarnation)
	switch {
	case outcome == ProbeSilent && index < 0:
		index, i.silent = len(i.silent), append(i.silent, incarnation)
	case outcome != ProbeSilent && index >= 0:
		i.silent = slices.Delete(i.silent, index, index+1)
	default:
		return
	}
	if index == 0 {
		i.firstSince = now
	}
}

// survey returns the nodes to call now, and updates searchURL.
func (i *isolation) survey(now time.Duration, peers []*nodeEntry) (called []*nodeEntry) {
	for range min(surveyWidth, len(peers)) {
		i.surveyIndex = (i.surveyIndex + 1) % len(peers)
		called = append(called, peers[i.surveyIndex])
	}
	findPeer := func(incarnation string) *nodeEntry {
		return findNode(peers, func(node *nodeEntry) bool { return node.Incarnation == incarnation })
	}
	i.silent = slices.DeleteFunc(i.silent, func(incarnation string) bool { return findPeer(incarnation) == nil })
	if len(i.silent) > 1 && now-i.firstSince >= searchTimeout {
		i.silent, i.firstSince = append(i.silent[1:], i.silent[0]), now
	}
	if i.searchURL = ""; len(i.silent) == 0 {
		return called
	}
	first := findPeer(i.silent[0])
	if now-i.firstSince >= searchDelay {
		i.searchURL = first.URL
	}
	return append(called, first)
}

func (v *voter) getIsolation() isolationStatus { return v.isolation.isolationStatus }

// detectIsolation reports whether the result of getIsolation has changed.
func (v *voter) detectIsolation() (hasChanged bool) {
	previous := v.isolation.isolationStatus
	switch {
	case !v.degraded || v.uptime-v.degradedChangedAt < surveyDelay:
		v.isolation = isolation{}
	case v.uptime >= v.isolation.nextSurveyAt:
		v.isolation.nextSurveyAt = v.uptime + surveyInterval
		for _, node := range v.isolation.survey(v.uptime, v.listOtherNodes()) {
			v.getExchangeTarget(node.Node).isVoteDue = true
		}
	}
	if v.isolation.isIsolated = v.degraded && !v.permit.IsValid(v.now); v.isolation.isIsolated {
		v.isolation.searchURL = ""
	}
	return v.isolation.isolationStatus != previous
}
