package signaling

import "github.com/wovenleaf/rsfu/protocol"

// elementBytes is the assumed size of a message without its SDP, and of a participant, track or id within one.
const elementBytes = protocol.MaxNameBytes

// estimateBytes returns the memory that a queued message retains. Events and lossy messages are shared with
// the room's other clients, and count only while they are encoded.
func estimateBytes(message *protocol.ServerMessage) int {
	byteCount := elementBytes
	if negotiation := message.Negotiation; negotiation != nil {
		byteCount += estimateReplyBytes(negotiation.Reply)
		if negotiation.Offer != nil {
			byteCount += len(negotiation.Offer.SDP)
		}
	}
	if message.Welcome != nil {
		for _, participant := range message.Welcome.Participants {
			byteCount += elementBytes * (1 + len(participant.Tracks))
		}
	}
	if message.Paused != nil {
		byteCount += elementBytes * len(message.Paused.TrackIDs)
	}
	if message.Layers != nil {
		byteCount += elementBytes * len(message.Layers.Counts)
	}
	if message.History != nil {
		for _, stored := range message.History.Messages {
			byteCount += elementBytes + stored.CountBytes()
		}
	}
	return byteCount
}

func estimateReplyBytes(reply *protocol.OfferReply) int {
	if reply == nil {
		return 0
	}
	return len(reply.SDP) + elementBytes*len(reply.TrackIDs)
}
