package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/permit"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/store"
)

const sweepInterval = time.Second

// SweepNode is the Effect that unregisters a node whose lease has lapsed.
type SweepNode struct{ Lapse store.Lapse }

func (SweepNode) isEffect() {}

// sweeper cleans up after the nodes whose leases have lapsed.
type sweeper struct {
	*view
	router          *router
	listActiveNodes func() []*nodeEntry

	nextSweepAt time.Duration
}

func (s *sweeper) tryStartSweep() bool {
	if s.uptime < s.nextSweepAt || s.isExiting {
		return false
	}
	s.nextSweepAt = s.uptime + sweepInterval
	return true
}

// sweepOrphans claims the rooms that nobody runs and no client asks for, so that their sessions
// expire and they are deleted. It also unregisters the nodes whose leases have lapsed.
func (s *sweeper) sweepOrphans() {
	s.readLeases()
	for incarnation, rooms := range s.directory.roomsByOwner {
		if incarnation == s.self.Incarnation || s.leases.FindLapse(incarnation, lease.OrphanTimeout) != nil {
			for name := range rooms {
				s.claimIfOrphaned(name)
			}
		}
	}
	s.sweepLapsedNodes()
}

func (s *sweeper) claimIfOrphaned(name string) {
	if s.running[name] != nil || s.router.hasRoute(name) {
		return
	}
	entry := s.directory.getOwner(name)
	lapse := s.leases.FindLapse(entry.Owner.Incarnation, lease.OrphanTimeout)
	if entry.Epoch != 0 && (entry.Owner == s.self || lapse != nil && s.isSweeperOf(name, entry.HomeRegion)) {
		s.router.requestClaim(s.buildClaim(RoomID{Name: name, Epoch: entry.Epoch}, store.ClaimOrphan, lapse))
	}
}

func (s *sweeper) sweepLapsedNodes() {
	// A lagging watch may not have delivered the record of a lapsed node.
	if s.directory.revision < s.leases.GetRevisionAt(s.uptime-lease.OrphanTimeout) {
		return
	}
	incarnations := slices.Collect(s.leases.ListIncarnations())
	for _, node := range s.directory.listKnownNodes() {
		incarnations = append(incarnations, node.Incarnation)
	}
	slices.Sort(incarnations)
	for _, incarnation := range slices.Compact(incarnations) {
		lapse, node := s.leases.FindLapse(incarnation, lease.OrphanTimeout), s.directory.findKnownNode(incarnation)
		switch {
		case lapse == nil:
		case node != nil && s.isSuccessorOf(node):
			s.emit(RemoveNode{Lapse: *lapse})
		// If every running node is drained, each of them sweeps.
		case len(s.peers) > 0 && !s.isSweeperOf(incarnation, ""):
		case node == nil || node.Swept && s.advanceRemoval(node):
			s.emit(RemoveNode{Lapse: *lapse})
		case !node.Swept:
			s.emit(SweepNode{Lapse: *lapse})
		}
	}
}

// isSuccessorOf reports whether this node could not run unless lapsed had exited. Outside Linux a record has no
// PeerSocket, so only its URL is compared.
func (s *sweeper) isSuccessorOf(lapsed *nodeEntry) bool {
	return lapsed.URL == s.self.URL && (lapsed.PeerSocket == socketid.ID{} || s.config.PeerSocket.Excludes(lapsed.PeerSocket))
}

// advanceRemoval reports whether no permit, its own included, can rest on a vote of swept any longer.
func (s *sweeper) advanceRemoval(swept *nodeEntry) bool {
	if swept.canJoinQuorum(s.directory.listKnownNodes()) {
		swept.removableAt = 0
		return s.uptime-swept.firstSeenAt > addClockDrift(permit.MaxStorelessDuration)
	}
	swept.removableAt = cmp.Or(swept.removableAt, s.uptime+addClockDrift(permit.Duration))
	return s.uptime >= swept.removableAt
}

// isSweeperOf reports whether this node sweeps key, a room's name or an incarnation. A stalling node leaves its share
// to the others, because leases age slowly on its clock.
func (s *sweeper) isSweeperOf(key, homeRegion string) bool {
	isInHomeRegion := func(node *nodeEntry) bool { return placement.IsSameRegion(node.Region, homeRegion) }
	return !s.isDraining && s.isSelf(slices.MinFunc(preferNodes(s.listActiveNodes(), isNotStalling, isInHomeRegion), orderByHash(key)))
}
