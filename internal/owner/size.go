package owner

import "github.com/wovenleaf/rsfu/internal/room"

// Size has the counts on which a room's forwarding cost depends.
type Size struct {
	ParticipantCount, SubscriptionCount int
}

// MeasureSize takes time proportional to the number of subscriptions in state.
func MeasureSize(state room.State) (size Size) {
	for _, session := range state.Sessions() {
		size.ParticipantCount++
		size.SubscriptionCount += state.CountSubscriptions(session.Identity)
	}
	return size
}

// Size returns the size of the committed state. It counts again only after an event.
func (o *Owner) Size() Size {
	if o.sizeSequence != o.state.Sequence {
		o.size, o.sizeSequence = MeasureSize(o.state), o.state.Sequence
	}
	return o.size
}
