package replica

import (
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// Size has the counts on which a room's placement depends.
type Size struct {
	// SubscriptionCount omits what exceeds the limits of a large room's selections.
	ParticipantCount, SubscriptionCount int
	// ReconnectingCount is the number of participants that cannot follow a move: they are within their resume
	// window, or have only media.
	ReconnectingCount int
	// HasMediaOnlyClient tells that a client cannot signal, so it can make no new link.
	HasMediaOnlyClient bool
	// RelayURL is set while most sessions have their media relayed. It is the node that relays the most.
	RelayURL string
}

// measureSize takes time proportional to Size.SubscriptionCount.
func measureSize(state room.State) (size Size) {
	isLarge := state.IsLarge()
	for _, participant := range state.Participants() {
		size.ParticipantCount++
		var count int
		for range state.Subscriptions(participant.Identity) {
			if count++; isLarge && count == protocol.MaxSelectedAudio+protocol.MaxSelectedVideo {
				break
			}
		}
		size.SubscriptionCount += count
		if participant.Presence == protocol.PresenceReconnecting {
			size.ReconnectingCount++
		}
	}
	return size
}

// getSize returns the size of the committed state. It counts subscriptions again only after an event.
func (w *writer) getSize() Size {
	if w.sizeSequence != w.replica.state.Sequence {
		w.size, w.sizeSequence = measureSize(w.replica.state), w.replica.state.Sequence
	}
	size := w.size
	size.RelayURL = w.findMainRelay()
	for _, session := range w.replica.sessions {
		if w.hasOnlyMedia(session) {
			size.HasMediaOnlyClient = true
			size.ReconnectingCount++
		}
	}
	return size
}
