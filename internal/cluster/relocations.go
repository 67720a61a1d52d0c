package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// degradedOwnerTimeout is how long a degraded node keeps a room for which no client waits. By then its
// standbys have claimed, unless the node's renewals commit and their replies time out.
const degradedOwnerTimeout = orphanTimeout

// relocationRetention, plus the resume window, is the time without a relocation after which a room's count returns to 0.
const relocationRetention = 30 * time.Second

// relocationHistory counts a room's recent claims with store.ClaimUnreachable. Every node derives it from the
// watch, so the rate limit follows the room to any owner.
type relocationHistory struct {
	count     int
	lastEpoch int64
	expiresAt time.Duration
	// abandonedURLs are the owners that those claims have replaced, the latest last.
	abandonedURLs []string
}

// recordRelocations takes an update that the directory has not applied yet.
func (a *Agent) recordRelocations(update store.Update) {
	if len(update.Ownerships) > 0 {
		maps.DeleteFunc(a.relocations, func(_ string, history relocationHistory) bool { return a.uptime >= history.expiresAt })
	}
	for _, ownership := range update.Ownerships {
		if a.directory.isLoaded() && ownership.Epoch != a.directory.watched[ownership.Room].Epoch {
			a.recordRelocation(ownership, a.directory.watched[ownership.Room].Owner)
		}
	}
}

func (a *Agent) recordRelocation(ownership store.Ownership, previousOwner store.Node) {
	if ownership.Reason == store.ClaimUnreachable && ownership.Epoch > a.relocations[ownership.Room].lastEpoch {
		history := a.getRelocations(ownership.Room)
		urls := slices.DeleteFunc(slices.Clone(history.abandonedURLs), func(url string) bool { return url == previousOwner.URL })
		a.relocations[ownership.Room] = relocationHistory{
			count: history.count + 1, lastEpoch: ownership.Epoch, expiresAt: a.uptime + a.config.ResumeWindow + relocationRetention,
			abandonedURLs: append(urls, previousOwner.URL),
		}
	}
}

// getRelocations returns the zero history for an expired one.
func (a *Agent) getRelocations(roomName string) relocationHistory {
	if history := a.relocations[roomName]; a.uptime < history.expiresAt {
		return history
	}
	return relocationHistory{}
}

func (a *Agent) countRelocations(roomName string) int {
	return a.getRelocations(roomName).count
}

// handOverIfDegraded takes a follower whose node can claim.
func (a *Agent) handOverIfDegraded(f *follower) {
	if a.degraded && a.uptime-a.degradedChangedAt >= degradedOwnerTimeout && f.room.standby == f && a.uptime >= f.room.claimDeadline {
		a.requestClaim(f.room, f.target.node, store.ClaimUnreachable, nil)
	}
}

// handOverOrphans offers the rooms that this node owns but cannot load to each peer in turn. No other node takes
// them by itself while this one's renewals commit.
func (a *Agent) handOverOrphans() {
	if !a.hasStoreOutage() || a.uptime < a.nextOrphanHandoverAt || len(a.peers) == 0 {
		return
	}
	a.nextOrphanHandoverAt = a.uptime + sweepInterval
	handover := Handover{Reason: store.ClaimOrphan}
	for _, name := range slices.Sorted(maps.Keys(a.directory.roomsByOwner[a.self.Incarnation])) {
		if entry := a.directory.getOwner(name); entry.Owner == a.self && a.running[name] == nil {
			handover.Rooms = append(handover.Rooms, RoomID{Name: name, Epoch: entry.Epoch})
		}
	}
	if len(handover.Rooms) > 0 {
		a.handovers = append(a.handovers, SendHandover{Target: a.peers[int(a.uptime/sweepInterval)%len(a.peers)].Node, Handover: handover})
	}
}
