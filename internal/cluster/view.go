package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/permit"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/store"
)

// view is what the Agent and all of its parts know: the time, the store's records and leases, and the node's rooms and condition.
// Its times are on the node's run clock, except those of the type time.Time.
type view struct {
	self   store.Node
	config Config
	now    time.Time
	uptime time.Duration

	directory directory
	regions   regionState
	// peers are the other nodes that can take rooms, sorted by incarnation.
	peers      []*nodeEntry
	peersByURL map[string]*nodeEntry
	leases     lease.Tracker
	// isLatenessCommon tells that so many leases were late that the cause is probably in the store or the network.
	isLatenessCommon bool

	roomTable
	permit *permit.Permit
	stalls stallHistory
	// degraded tells that the node's renewals fail. It last changed at degradedChangedAt.
	degraded          bool
	degradedChangedAt time.Duration
	overloaded        bool
	// Only the mover changes these. isExiting cannot be undone.
	isDraining, isExiting bool

	effects []Effect
}

func newView(config Config) *view {
	return &view{
		self: config.Node, config: config, directory: newDirectory(), regions: regionState{Regions: placement.NewRegions(config.Region)}, permit: permit.New(),
		roomTable: roomTable{running: map[string]*runningRoom{}, replicas: map[string]*localReplica{}, pendingReplicas: map[string]*localReplica{}},
	}
}

func (v *view) emit(effect Effect) {
	v.effects = append(v.effects, effect)
}

func (v *view) isSelf(node *nodeEntry) bool {
	return node.Incarnation == v.self.Incarnation
}

func (v *view) canTakeRooms(incarnation string) bool {
	node := v.directory.nodes[incarnation]
	return node != nil && !node.Draining && !node.hasLapsed
}

// getPeerID returns "" if no node at url can take rooms.
func (v *view) getPeerID(url string) string {
	if node := v.peersByURL[url]; node != nil {
		return node.Incarnation
	}
	return ""
}

// listOtherNodes returns the other registered nodes, in an order that differs from node to node.
func (v *view) listOtherNodes() []*nodeEntry {
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(v.directory.nodes), orderByHash(v.self.Incarnation)), v.isSelf)
}

// isDirectoryCurrent reports whether the store has recently confirmed the directory. Otherwise a node that it names as
// an owner may have lost the room long ago.
func (v *view) isDirectoryCurrent() bool {
	return v.now.Sub(v.leases.GetLastRequestTime(v.directory.revision)) < maxDirectoryAge+v.permit.GetStoreDelay()
}

func (v *view) isStalling() bool {
	return v.now.Before(v.stalls.stallingUntil)
}

func (v *view) buildClaim(previous RoomID, reason store.ClaimReason, lapse *store.Lapse) *store.Claim {
	return &store.Claim{
		Room: previous.Name, PreviousEpoch: previous.Epoch, Lapse: lapse, Owner: v.self, Reason: reason,
		HomeRegion: v.directory.getOwner(previous.Name).HomeRegion,
	}
}
