package cluster

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/store"
)

// MonitorNodes is the Effect that passes Members to the node's health.Detector.
type MonitorNodes struct{ Members []health.Member }

// NodeSuspected is the Input for a node whose heartbeats have stopped. Before a NodeRecovered, only one with
// IsStuttering is followed by another.
type NodeSuspected struct {
	Incarnation string
	// HasCrashed tells that the node's host has reported its port closed.
	HasCrashed bool
	// IsStuttering tells that the heartbeats have stopped repeatedly, but each time only briefly.
	IsStuttering bool
}

// NodeRecovered is the Input for a suspected node that has been heard again for a while.
type NodeRecovered struct{ Incarnation string }

// NodeHeard is the Input that tells whether a node's heartbeats currently arrive, directly or through a partner.
type NodeHeard struct {
	Incarnation string
	IsHeard     bool
}

// ConvertHealthEvent returns the Input for event.
func ConvertHealthEvent(event health.Event) Input {
	switch event.Verdict {
	case health.Heard, health.Unheard:
		return NodeHeard{Incarnation: event.Incarnation, IsHeard: event.Verdict == health.Heard}
	case health.Measured:
		return NodeMeasured{Incarnation: event.Incarnation, RoundTrip: event.RoundTrip}
	case health.Recovered:
		return NodeRecovered{Incarnation: event.Incarnation}
	default:
		return NodeSuspected{Incarnation: event.Incarnation, HasCrashed: event.Verdict == health.Refused, IsStuttering: event.Verdict == health.Stuttering}
	}
}

func (input NodeHeard) applyTo(a *Agent) {
	if node := a.directory.nodes[input.Incarnation]; node != nil {
		node.isHeard = input.IsHeard
	}
}

func (MonitorNodes) isEffect() {}

func (input NodeSuspected) applyTo(a *Agent) {
	node := a.directory.nodes[input.Incarnation]
	if node == nil {
		return
	}
	if node.isSuspected, node.isStuttering = true, input.IsStuttering; input.IsStuttering {
		a.evacuateStutteringOwners()
		return
	}
	reason := store.ClaimSuspected
	if input.HasCrashed && !node.refusal.isDisproved {
		reason = store.ClaimCrash
	}
	a.activateStandbys(input.Incarnation, reason, health.SilenceTimeout)
}

func (input NodeRecovered) applyTo(a *Agent) {
	if node := a.directory.nodes[input.Incarnation]; node != nil {
		// The node may be a better standby than those that were chosen meanwhile.
		node.isSuspected, node.isStuttering, a.nodesChanged = false, false, true
	}
}

func isUnsuspected(node *nodeEntry) bool {
	return !node.isSuspected
}

// selectPartners runs after every change of a.peers. A former partner that is still a standby stays monitored.
func (a *Agent) selectPartners() {
	previousCount := len(a.partners)
	zones := map[string]string{}
	nodes := slices.SortedFunc(maps.Values(a.directory.nodes), compareIncarnation)
	for _, node := range filterNodes(nodes, a.regions.isLocal) {
		zones[node.URL] = node.Zone
	}
	zones[a.self.URL] = a.config.Zone
	localPeers := filterNodes(a.peers, a.regions.isLocal)
	a.partners = append(health.SelectPartners(health.NewRing(zones), a.self.URL, localPeers, getNodeURL, a.matchHighestRank(localPeers)),
		a.regions.selectRemotePartners(store.NodeRecord{Node: a.self, Region: a.config.Region}, nodes, a.peers)...)
	if len(a.partners) > previousCount {
		for _, running := range a.listRunning() {
			a.spreadStandby(running)
		}
	}
	var members []health.Member
	for _, node := range nodes {
		if node.URL != a.self.URL {
			isPartner := slices.Contains(a.partners, node) || a.standbyShares[node.URL] > 0 && a.peersByURL[node.URL] == node
			members = append(members, health.Member{Incarnation: node.Incarnation, PeerURL: node.PeerURL, IsPartner: isPartner, IsRemote: !a.regions.isLocal(node)})
		}
	}
	a.emit(MonitorNodes{Members: members})
}

// readLeasesOfSilentPartners lets the lapse of a partner that has just failed replace the standbys on it before the next sweep.
func (a *Agent) readLeasesOfSilentPartners() {
	if slices.ContainsFunc(a.partners, func(node *nodeEntry) bool {
		return node.isSuspected && !node.isHeard && a.uptime-node.lateSince < sweepInterval
	}) {
		a.readLeases()
	}
}
