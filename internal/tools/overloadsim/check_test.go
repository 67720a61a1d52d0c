package main

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/store"
)

func listFailedChecks(checks []check) (names []string) {
	for _, c := range checks {
		if c.hasFailed() {
			names = append(names, c.name)
		}
	}
	return names
}

func TestChecksTellForcedMovesFromOthers(t *testing.T) {
	faulty, healthy, other := &node{}, &node{}, &node{}
	faulty.self.URL = "wss://faulty"
	forced := claim{room: "a", reason: store.ClaimSuspected, previousOwner: faulty, owner: healthy}
	rebalance := func(room string) claim {
		return claim{room: room, reason: store.ClaimRebalance, previousOwner: healthy, owner: other}
	}
	for name, test := range map[string]struct {
		early, late []claim
		expected    []string
	}{
		"forced, and rebalanced in the end": {[]claim{forced}, []claim{rebalance("b")}, nil},
		"claimed again by its owner":        {[]claim{{room: "a", reason: store.ClaimReclaim, previousOwner: healthy, owner: healthy}}, nil, nil},
		"from a healthy node":               {[]claim{{room: "a", reason: store.ClaimSuspected, previousOwner: healthy, owner: other}}, nil, []string{"needless moves"}},
		"twice":                             {[]claim{forced, rebalance("a")}, nil, []string{"repeated moves"}},
		"returned":                          {[]claim{forced, {room: "a", reason: store.ClaimReturn, previousOwner: healthy, owner: faulty}}, nil, nil},
		"returned to another node":          {[]claim{forced, {room: "a", reason: store.ClaimReturn, previousOwner: healthy, owner: other}}, nil, []string{"needless moves", "repeated moves"}},
		"rebalanced more than forced":       {[]claim{forced, rebalance("b"), rebalance("c")}, nil, []string{"rebalancing moves"}},
		"in the end":                        {nil, []claim{forced}, []string{"at the end: claims"}},
	} {
		r := result{
			fault: fault{allowance: failoverAllowance}, faultyNodes: []*node{faulty},
			baseline: make([]second, 1), seconds: []second{{claims: test.early}, {claims: test.late}},
		}
		assert.Equal(t, test.expected, listFailedChecks(r.listChecks()), name)
	}
}

func TestChecksNoticeSessionsThatExpire(t *testing.T) {
	config := peakConfig
	config.nodeCount, config.roomScale = zoneCount, 0.02
	outage, _ := findFault("client-outage")
	outage.duration = 2 * resumeWindow
	r := runFault(config, outage, recoverySeconds, func(int, *second) {})
	assert.Subset(t, listFailedChecks(r.listChecks()), []string{"sessions ended", "client-seconds without media", "at the end: samples of unserved clients"})
}
