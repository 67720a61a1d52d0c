package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	minRandomOutage = 200 * time.Millisecond
	// maxRandomOutage exceeds the 5 s after which others must see a client as reconnecting.
	maxRandomOutage   = 8 * time.Second
	maxRandomSpread   = time.Second
	maxRandomFraction = 0.3
	maxRandomChanges  = 6
	// recoveryMargin is the time that a process or a client is assumed to need after its outage.
	recoveryMargin = 3 * time.Second
	// maxChainedOutage limits a series of overlapping client outages, which may all select the
	// same client. It is below the resume window of 30 s.
	maxChainedOutage = 20 * time.Second
	// maxDrawAttempts limits the draws for one instant, at which every action may be inadmissible.
	maxDrawAttempts = 16
)

// ExpandEvents returns the events in time order, with each RandomFaults replaced by its draws.
func (s *Scenario) ExpandEvents() []Event {
	var events []Event
	for index, event := range s.Events {
		if event.Action == RandomFaults {
			events = append(events, s.drawInstants(event, s.NewRandom(fmt.Sprintf("fault times/%d", index)))...)
		} else {
			events = append(events, event)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })

	generator := faultGenerator{
		cluster: s.Cluster, random: s.NewRandom("faults"), nodeRecoveredAt: make([]time.Duration, s.Cluster.NodeCount),
	}
	var expanded []Event
	for _, event := range events {
		if event.Action != RandomFaults {
			expanded = append(expanded, event)
		} else if fault, found := generator.drawAdmissibleFault(event.At, event.Actions); found {
			expanded = append(expanded, fault)
		}
	}
	return expanded
}

// drawInstants returns a copy of event for each arrival of its Poisson process.
func (s *Scenario) drawInstants(event Event, random *rand.Rand) (instants []Event) {
	if event.Actions == nil {
		event.Actions = s.Cluster.listRecoverableActions()
	}
	for end := min(event.At+event.For, s.Duration); ; {
		event.At += time.Duration(random.ExpFloat64() * float64(event.Interval)).Round(time.Millisecond)
		if event.At >= end {
			return instants
		}
		instants = append(instants, event)
	}
}

func (c Cluster) toleratesMemberLoss() bool {
	return c.CountMembersPerStore() >= 3
}

// listRecoverableActions omits the actions that would stop the only node or end the store's quorum.
func (c Cluster) listRecoverableActions() []Action {
	return slices.DeleteFunc(slices.Clone(basicActions), func(action Action) bool {
		switch action {
		case KillNode, RestartNode, RollingRestart, PauseNode, PartitionNode:
			return c.NodeCount < 2
		case KillStoreMember:
			return !c.toleratesMemberLoss()
		default:
			return false
		}
	})
}

// faultGenerator draws faults in time order. It keeps one node free of faults, at most one store
// member dead, and client outages within maxChainedOutage.
type faultGenerator struct {
	cluster            Cluster
	random             *rand.Rand
	nodeRecoveredAt    []time.Duration
	memberRecoveredAt  time.Duration
	clientOutageStart  time.Duration
	clientsRecoveredAt time.Duration
}

func (g *faultGenerator) drawAdmissibleFault(at time.Duration, actions []Action) (Event, bool) {
	for range maxDrawAttempts {
		if event := g.drawFault(at, actions[g.random.IntN(len(actions))]); g.admitFault(event) {
			return event, true
		}
	}
	return Event{}, false
}

func (g *faultGenerator) drawFault(at time.Duration, action Action) Event {
	e := Event{At: at, Action: action, IsRandom: true}
	outage, spread := g.drawDuration(minRandomOutage, maxRandomOutage), g.drawDuration(0, maxRandomSpread)
	node, member := g.random.IntN(g.cluster.NodeCount), g.random.IntN(g.cluster.StoreMemberCount)
	fraction := maxRandomFraction * (1 - g.random.Float64())
	switch action {
	case KillNode, RestartNode:
		e.Node, e.RestartAfter = node, outage
	case RollingRestart:
		e.Interval = spread
	case PauseNode:
		e.Node, e.For = node, outage
	case PartitionNode:
		e.Node, e.For = node, outage
		for _, index := range g.random.Perm(len(allSides))[:1+g.random.IntN(len(allSides))] {
			e.From = append(e.From, allSides[index])
		}
	case KillStoreMember:
		e.Member, e.RestartAfter, e.Wipe = chooseOne(g.random, member, LeaderMember), outage, chooseOne(g.random, true, false)
	case PauseStoreMember:
		e.Member, e.For = chooseOne(g.random, member, LeaderMember, AllMembers), outage
	case SwitchNetwork:
		e.Fraction, e.Over, e.Gap, e.Notify = fraction, spread, chooseOne(g.random, 0, outage), chooseOne(g.random, true, false)
	case DisconnectClients:
		e.Fraction, e.Over, e.For = fraction, spread, outage
	case ChangeBurst:
		e.Fraction, e.Over, e.ChangeCount = fraction, spread, 1+g.random.IntN(maxRandomChanges)
	}
	return e
}

// admitFault records e and returns true if the cluster can recover from it and all earlier faults.
func (g *faultGenerator) admitFault(e Event) bool {
	recoveredAt := e.At + e.Over + e.getOutage() + recoveryMargin
	switch e.Action {
	case KillNode, RestartNode, PauseNode, PartitionNode:
		otherNodes := slices.Delete(slices.Clone(g.nodeRecoveredAt), e.Node, e.Node+1)
		if slices.Min(otherNodes) > e.At {
			return false
		}
		g.nodeRecoveredAt[e.Node] = max(g.nodeRecoveredAt[e.Node], recoveredAt)
	case RollingRestart:
		if slices.Max(g.nodeRecoveredAt) > e.At {
			return false
		}
		for index := range g.nodeRecoveredAt {
			g.nodeRecoveredAt[index] = recoveredAt + time.Duration(g.cluster.NodeCount)*maxRandomSpread
		}
	case KillStoreMember:
		if g.memberRecoveredAt > e.At {
			return false
		}
		g.memberRecoveredAt = recoveredAt
	case SwitchNetwork, DisconnectClients:
		if g.clientsRecoveredAt <= e.At {
			g.clientOutageStart = e.At
		}
		if recoveredAt-g.clientOutageStart > maxChainedOutage {
			return false
		}
		g.clientsRecoveredAt = max(g.clientsRecoveredAt, recoveredAt)
	}
	return true
}

func (g *faultGenerator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(g.random.Int64N(int64(maximum-minimum))).Round(time.Millisecond)
}

func chooseOne[T any](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}
