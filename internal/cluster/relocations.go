package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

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
