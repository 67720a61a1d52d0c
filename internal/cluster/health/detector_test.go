package health_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

// network runs detectors named "a", "b" and so on, on one virtual clock.
type network struct {
	now   time.Duration
	nodes map[string]*testNode
	names []string
	// isCut reports whether datagrams from sender to receiver are lost.
	isCut func(sender, receiver string) bool
	// events has entries of the form "judge: node verdict".
	events []string
	// heard is indexed by the judge and the node.
	heard map[[2]string]bool
}

type testNode struct {
	*health.Detector
	isPaused, isDead bool
	received         []health.Heartbeat
}

var verdictNames = map[health.Verdict]string{health.Silent: "silent", health.Stuttering: "stuttering", health.Refused: "refused", health.Recovered: "recovered"}

// newNetwork returns nodes that are all partners, and have not exchanged a heartbeat.
func newNetwork(nodeCount int) *network {
	n := &network{heard: map[[2]string]bool{}, nodes: map[string]*testNode{}, names: []string{"a", "b", "c", "d"}[:nodeCount]}
	for _, name := range n.names {
		n.nodes[name] = &testNode{Detector: health.NewDetector(name)}
		n.setPartners(name, n.names...)
	}
	return n
}

func startNetwork(nodeCount int) *network {
	n := newNetwork(nodeCount)
	n.advanceTime(time.Second)
	return n
}

func (n *network) setPartners(name string, partners ...string) {
	var members []health.Member
	for _, other := range n.names {
		if other != name {
			members = append(members, health.Member{Incarnation: other, IsPartner: slices.Contains(partners, other)})
		}
	}
	n.nodes[name].SetMembers(members)
}

func (n *network) advanceTime(duration time.Duration) {
	for range duration / health.Interval {
		n.now += health.Interval
		running := slices.DeleteFunc(slices.Clone(n.names), func(name string) bool { return n.nodes[name].isPaused || n.nodes[name].isDead })
		for _, name := range running {
			n.sendHeartbeat(name)
		}
		for _, name := range running {
			node := n.nodes[name]
			for _, event := range node.Step(n.now, node.received) {
				if event.Verdict == health.Heard || event.Verdict == health.Unheard {
					n.heard[[2]string{name, event.Incarnation}] = event.Verdict == health.Heard
					continue
				}
				n.events = append(n.events, fmt.Sprintf("%s: %s %s", name, event.Incarnation, verdictNames[event.Verdict]))
			}
			node.received = nil
		}
	}
}

func (n *network) sendHeartbeat(name string) {
	const bufferCapacity = 20
	heartbeat, receivers := n.nodes[name].BuildHeartbeat()
	heartbeat.Timestamp = n.now
	for _, member := range receivers {
		switch receiver := n.nodes[member.Incarnation]; {
		case n.isCut != nil && n.isCut(name, member.Incarnation):
		case receiver.isDead:
			n.nodes[name].RecordRefusal(member.Incarnation)
		case len(receiver.received) < bufferCapacity:
			receiver.received = append(receiver.received, heartbeat)
		}
	}
}

func (n *network) isolateNode(name string, duration time.Duration) {
	n.isCut = func(sender, receiver string) bool { return sender == name || receiver == name }
	n.advanceTime(duration)
	n.isCut = nil
}

func TestPausedNodeIsSuspectedOnceAndSuspectsNobody(t *testing.T) {
	n := startNetwork(3)
	n.nodes["a"].isPaused = true
	n.advanceTime(health.SilenceTimeout - health.Interval)
	require.Empty(t, n.events)
	n.advanceTime(health.Interval)
	require.Equal(t, []string{"b: a silent", "c: a silent"}, n.events)

	n.events = nil
	n.advanceTime(10 * time.Second)
	n.nodes["a"].isPaused = false
	n.advanceTime(5 * time.Second)
	require.Equal(t, []string{"b: a recovered", "c: a recovered"}, n.events)
}

func TestNodeIsHeardWhileItsHeartbeatsArriveDirectlyOrThroughAPartner(t *testing.T) {
	for nodeCount, isHeardAfterCut := range map[int]bool{2: false, 3: true} {
		n, pair := startNetwork(nodeCount), [2]string{"b", "a"}
		require.True(t, n.heard[pair])
		n.isCut = func(sender, receiver string) bool { return sender == "a" && receiver == "b" }
		n.advanceTime(health.SilenceTimeout)
		require.Equal(t, isHeardAfterCut, n.heard[pair])
	}
}

func TestClosedPortIsSuspectedAtOnceWithoutAThirdNode(t *testing.T) {
	n := startNetwork(2)
	n.nodes["a"].isDead = true
	n.advanceTime(health.Interval)
	require.Equal(t, []string{"b: a refused"}, n.events)
	n.advanceTime(10 * time.Second)
	require.Len(t, n.events, 1)
}

func TestSilenceIsNotJudgedWithoutAThirdNode(t *testing.T) {
	n := startNetwork(2)
	n.nodes["a"].isPaused = true
	n.advanceTime(10 * time.Second)
	require.Empty(t, n.events)
}

func TestNodeWithoutHeartbeatsInBothDirectionsIsNeverSuspected(t *testing.T) {
	for name, isCut := range map[string]func(sender, receiver string) bool{
		"from the node": func(sender, _ string) bool { return sender == "a" },
		"to the node":   func(_, receiver string) bool { return receiver == "a" },
	} {
		n := newNetwork(3)
		n.isCut = isCut
		n.advanceTime(500 * time.Millisecond)
		n.isCut, n.nodes["a"].isDead = nil, true
		n.advanceTime(time.Second)
		require.Empty(t, n.events, name)
	}
}

func TestCutBetweenTwoNodesIsNoFailure(t *testing.T) {
	n := startNetwork(3)
	n.isCut = func(sender, receiver string) bool { return sender != "c" && receiver != "c" }
	n.advanceTime(10 * time.Second)
	require.Empty(t, n.events)
}

func TestIsolatedNodeSuspectsNobody(t *testing.T) {
	for _, duration := range []time.Duration{2 * health.SilenceTimeout, 10 * time.Second} {
		n := startNetwork(3)
		n.isolateNode("a", duration)
		// The network returns for one node first, which does not hear the other either.
		n.isCut = func(sender, _ string) bool { return sender == "c" }
		n.advanceTime(2 * health.Interval)
		require.Equal(t, []string{"b: a silent", "c: a silent"}, n.events)
	}
}

func TestStallOfTheWholeMachineIsNotCounted(t *testing.T) {
	n := startNetwork(3)
	n.now += 500 * time.Millisecond
	n.nodes["a"].isPaused = true
	n.advanceTime(2 * health.Interval)
	n.nodes["a"].isPaused = false
	n.advanceTime(time.Second)
	require.Empty(t, n.events)
}

func TestFormerPartnerIsNotSuspected(t *testing.T) {
	for _, pauseDuration := range []time.Duration{0, 5 * time.Second} {
		n := startNetwork(4)
		n.setPartners("b", "c", "d")
		n.advanceTime(time.Second)
		n.nodes["b"].isPaused = true
		n.advanceTime(min(pauseDuration, 2*health.Interval))
		n.setPartners("a")
		n.setPartners("c", "b", "d")
		n.setPartners("d", "b", "c")
		n.advanceTime(pauseDuration)
		n.nodes["b"].isPaused = false
		n.advanceTime(5 * time.Second)
		_, receivers := n.nodes["a"].BuildHeartbeat()
		require.Empty(t, receivers)
		for _, event := range n.events {
			require.NotContains(t, event, ": a ")
		}
	}
}

func TestPartnerMonitorsTheNodeThatChoseIt(t *testing.T) {
	n := newNetwork(3)
	n.setPartners("b", "c")
	n.setPartners("c", "b")
	n.setPartners("a", "b")
	n.advanceTime(5 * time.Second)
	n.nodes["a"].isPaused = true
	n.advanceTime(time.Second)
	require.Equal(t, []string{"b: a silent"}, n.events)
}

func TestRepeatedCutsCauseFewSuspicions(t *testing.T) {
	for heardDuration, expectedCount := range map[time.Duration]int{500 * time.Millisecond: 1, 3 * time.Second: 3} {
		n := startNetwork(3)
		for range 50 {
			n.isolateNode("a", 300*time.Millisecond)
			n.advanceTime(heardDuration)
		}
		require.Len(t, slices.DeleteFunc(n.events, func(event string) bool { return event != "b: a silent" }), expectedCount)
	}
}

func TestReplayedHeartbeatDoesNotHideAFailure(t *testing.T) {
	n := startNetwork(3)
	replayed, _ := n.nodes["a"].BuildHeartbeat()
	replayed.Timestamp = n.now
	n.nodes["a"].isPaused = true
	for range health.SilenceTimeout / health.Interval {
		n.nodes["b"].received = append(n.nodes["b"].received, replayed)
		n.advanceTime(health.Interval)
	}
	require.Contains(t, n.events, "b: a silent")
}

func TestSchedulingDelayIsNoFailure(t *testing.T) {
	n := startNetwork(3)
	n.nodes["a"].isPaused = true
	n.advanceTime(240 * time.Millisecond)
	n.nodes["a"].isPaused = false
	n.advanceTime(time.Second)
	require.Empty(t, n.events)
}

func TestFrequentShortStallsAreAFailure(t *testing.T) {
	for runDuration, expected := range map[time.Duration][]string{health.Interval: {"b: a stuttering", "c: a stuttering"}, time.Second: nil} {
		n := startNetwork(3)
		for range 50 {
			n.nodes["a"].isPaused = true
			n.advanceTime(140 * time.Millisecond)
			n.nodes["a"].isPaused = false
			n.advanceTime(runDuration)
		}
		require.Equal(t, expected, n.events)
	}
}

func TestStutteringNodeThatStopsIsSilent(t *testing.T) {
	n := startNetwork(3)
	for range 5 {
		n.nodes["a"].isPaused = false
		n.advanceTime(health.Interval)
		n.nodes["a"].isPaused = true
		n.advanceTime(140 * time.Millisecond)
	}
	n.advanceTime(time.Second)
	require.Equal(t, []string{"b: a stuttering", "c: a stuttering", "b: a silent", "c: a silent"}, n.events)
}
