package cluster

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/store"
)

// MonitorNodes is the Effect that passes Members to the node's health.Detector.
type MonitorNodes struct {
	Members []health.Member
	// NewOwners have started since this node lost the store. It relays media to them too.
	NewOwners []health.Member
}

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
	node.suspectedAt = a.now
	if node.isSuspected, node.isStuttering = true, input.IsStuttering; input.IsStuttering {
		a.takeovers.evacuateStutteringOwners()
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

// selectPartners runs after every change of the peers. A former partner that is still a standby stays monitored.
func (c *standbyChooser) selectPartners() {
	previousCount := len(c.partners)
	zones := map[string]string{}
	nodes := slices.SortedFunc(maps.Values(c.directory.nodes), compareIncarnation)
	for _, node := range filterNodes(nodes, c.regions.isLocal) {
		zones[node.URL] = node.Zone
	}
	zones[c.self.URL] = c.config.Zone
	localPeers := filterNodes(c.peers, c.regions.isLocal)
	c.partners = append(health.SelectPartners(health.NewRing(zones), c.self.URL, localPeers, getNodeURL, c.matchHighestRank(localPeers)),
		c.regions.selectRemotePartners(store.NodeRecord{Node: c.self, Region: c.config.Region}, nodes, c.peers)...)
	if len(c.partners) > previousCount {
		for _, running := range c.listRunning() {
			c.spreadStandby(running)
		}
	}
	c.publishMembers()
}

func (c *standbyChooser) publishMembers() {
	var members, newOwners []health.Member
	for _, owner := range c.directory.listUnknownOwners() {
		newOwners = append(newOwners, health.Member{Incarnation: owner.Incarnation, PeerURL: owner.PeerURL})
	}
	for _, node := range slices.SortedFunc(maps.Values(c.directory.nodes), compareIncarnation) {
		if node.URL != c.self.URL {
			isPartner := slices.Contains(c.partners, node) || c.hasStandbyOn(node) && c.peersByURL[node.URL] == node
			members = append(members, health.Member{Incarnation: node.Incarnation, PeerURL: node.PeerURL, IsPartner: isPartner, IsRemote: !c.regions.isLocal(node)})
		}
	}
	c.emit(MonitorNodes{Members: members, NewOwners: newOwners})
}

// readLeasesOfSilentPartners lets the lapse of a partner that has just failed replace the standbys on it before the next sweep.
func (c *standbyChooser) readLeasesOfSilentPartners() {
	if slices.ContainsFunc(c.partners, func(node *nodeEntry) bool {
		return node.isSuspected && !node.isHeard && c.uptime-node.lateSince < sweepInterval
	}) {
		c.readLeases()
	}
}
