package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// recoveryBalanceInterval separates the checks of the rooms' recovery nodes.
	recoveryBalanceInterval = 2 * time.Second
	// callRoundTrips are those of a call that needs a new connection: TCP, TLS and the request.
	callRoundTrips = 3
	// homeClaimTimeout is how long the first join of a room without a home region waits for the claim that sets it.
	homeClaimTimeout = time.Second
)

// NodeMeasured is the Input with a new round trip to a partner in another region.
type NodeMeasured struct {
	Incarnation string
	RoundTrip   time.Duration
}

func (input NodeMeasured) applyTo(a *Agent) {
	if node := a.directory.nodes[input.Incarnation]; node != nil {
		node.roundTrip = input.RoundTrip
	}
}

// RegionsChanged is the Effect that describes the other regions, for logs and metrics. It follows a change of their
// names, their round trips or whether they are lost.
type RegionsChanged struct{ Regions []placement.Region }

func (RegionsChanged) isEffect() {}

// regionState is what a node keeps about the other regions. It stays empty on a node without a region.
type regionState struct {
	*placement.Regions
	// reported is the value of the last RegionsChanged.
	reported        []placement.Region
	recoveryTargets []placement.RecoveryTarget
	nextBalanceAt   time.Duration
	// displacedRoomCount is the number of running rooms with another home region, as of the last balancing.
	displacedRoomCount int64
}

func (r *regionState) isLocal(node *nodeEntry) bool {
	return !r.IsRemote(node.Region)
}

// getCallDelay returns what the distance to node, which may be nil, can add to the duration of a call.
func (r *regionState) getCallDelay(node *nodeEntry) time.Duration {
	return callRoundTrips * r.getRoundTrip(node)
}

func (r *regionState) getRoundTrip(node *nodeEntry) time.Duration {
	if node == nil {
		return 0
	}
	return r.GetRoundTrip(node.Region)
}

// selectRemotePartners returns the partners in other regions. nodes are all registered ones, and peers those that can take rooms.
func (r *regionState) selectRemotePartners(self store.NodeRecord, nodes, peers []*nodeEntry) (partners []*nodeEntry) {
	regionsByURL, peersByRegion, localCount := map[string]string{}, map[string][]*nodeEntry{}, 1
	for _, node := range nodes {
		regionsByURL[node.URL] = cmp.Or(node.Region, self.Region)
	}
	regionsByURL[self.URL] = self.Region
	for _, node := range peers {
		if r.isLocal(node) {
			localCount++
		} else {
			peersByRegion[node.Region] = append(peersByRegion[node.Region], node)
		}
	}
	ring := health.NewRing(regionsByURL)
	for _, region := range slices.Sorted(maps.Keys(peersByRegion)) {
		partners = append(partners, health.SelectRemotePartners(ring, self.URL, peersByRegion[region], getNodeURL, localCount)...)
	}
	return partners
}

func getNodeURL(node *nodeEntry) string {
	return node.URL
}

// advanceRegions updates the view of the regions, the distance to the store, and the rooms' recovery nodes.
func (a *Agent) advanceRegions() {
	r := &a.regions
	if a.config.Region == "" {
		return
	}
	a.permit.SetStoreRoundTrip(a.leases.GetRoundTrip())
	r.Update(func(yield func(placement.Node) bool) {
		for _, node := range a.directory.nodes {
			// A node that has renewed its lease since its heartbeats stopped is behind a firewall for UDP. Its region is not lost.
			node.isSuspected = node.isSuspected && (r.isLocal(node) || node.isHeard || !node.renewedAt.After(node.suspectedAt))
			if !yield(a.describeForPlacement(node)) {
				return
			}
		}
	})
	if remote := r.ListRemote(); !slices.EqualFunc(remote, r.reported, placement.Region.HasSameState) {
		r.reported, r.nextBalanceAt = remote, 0
		a.emit(RegionsChanged{Regions: remote})
	}
	if a.uptime >= r.nextBalanceAt || a.nodesChanged {
		r.nextBalanceAt = a.uptime + recoveryBalanceInterval
		a.standbys.balanceRecoveryNodes()
	}
}

func (c *standbyChooser) balanceRecoveryNodes() {
	r := &c.regions
	var partners []placement.Node
	for _, node := range c.partners {
		if !r.isLocal(node) {
			partners = append(partners, c.describeForPlacement(node))
		}
	}
	running := c.listLargestRooms(func(*runningRoom) bool { return true })
	rooms := make([]placement.RecoveryRoom, len(running))
	for index, room := range running {
		rooms[index] = placement.RecoveryRoom{Load: room.load + newRoomLoad, URL: room.recoveryURL}
	}
	r.recoveryTargets, r.displacedRoomCount = r.WeighRecoveryTargets(partners), 0
	placement.BalanceRecoveryURLs(rooms, r.recoveryTargets)
	for index, room := range running {
		if r.IsRemote(room.homeRegion) {
			r.displacedRoomCount++
		}
		if rooms[index].URL != room.recoveryURL {
			room.recoveryURL = rooms[index].URL
			c.host.sendStatus(room)
		}
	}
}

// hasLostBothReplicas reports whether the owner of a room and its standby are in a lost region. The client that waits
// tells that from a cut between the regions. A join names no standby, which is in the owner's region if that has another node.
func (t *takeovers) hasLostBothReplicas(owner store.Node, waiting waitingClient) bool {
	node := t.directory.nodes[owner.Incarnation]
	if node == nil || !t.regions.IsLost(node.Region) {
		return false
	}
	if standby := t.peersByURL[waiting.standbyURL]; standby != nil {
		return t.regions.IsLost(standby.Region)
	}
	return waiting.standbyURL != t.self.URL && (waiting.standbyURL != "" || t.regions.Get(node.Region).NodeCount > 1)
}

// buildHomeClaim returns a claim with the home region that the first join of a room gives it.
func (r *router) buildHomeClaim(previous RoomID, reason store.ClaimReason, held *heldHello) *store.Claim {
	claim := r.buildClaim(previous, reason, nil)
	if claim.HomeRegion = cmp.Or(held.Claims.Region, r.config.Region); held.Claims.Node == r.self.Name {
		claim.HomeRegion = r.config.Region
	}
	return claim
}

// awaitsHomeRegion reports whether held is the first join of a room that a moderation command has created.
func (r *router) awaitsHomeRegion(entry ownerEntry, held *heldHello) bool {
	running := r.running[entry.Room]
	return r.config.Region != "" && entry.HomeRegion == "" && running.size.ParticipantCount == 0 && r.uptime-held.arrivedAt < homeClaimTimeout
}

// groupPeersByRegion returns planner.Snapshot.Peers and planner.Snapshot.RemoteRegions.
func (v *view) groupPeersByRegion(describeNode func(*nodeEntry) planner.Node) (local []planner.Node, remote []planner.RemoteRegion) {
	for _, node := range filterNodes(v.peers, v.regions.isLocal) {
		local = append(local, describeNode(node))
	}
	for _, region := range v.regions.ListNearest() {
		described := planner.RemoteRegion{Name: region.Name}
		var nodes []placement.Node
		for _, node := range filterNodes(v.peers, func(node *nodeEntry) bool { return node.Region == region.Name }) {
			peer := describeNode(node)
			peer.IsHealthy = peer.IsHealthy && !region.IsLost()
			described.Peers, nodes = append(described.Peers, peer), append(nodes, v.describeForPlacement(node))
		}
		described.AdmittedShare = placement.ComputeAdmittedShare(nodes)
		remote = append(remote, described)
	}
	return local, remote
}
