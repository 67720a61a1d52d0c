package planner

import (
	"maps"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// MoveTimeout ends a move that is not part of a drain, and the reservation for it. The room then stays.
	MoveTimeout = 4 * time.Second
	// A node lets one client per capacityPerHandshake connect at a time. That takes a tenth of its cores for a second.
	capacityPerHandshake = 60
)

// Offer asks another node whether it would take a room.
type Offer struct {
	Room   string            `json:"room"`
	Reason store.ClaimReason `json:"reason"`
	Load   int64             `json:"load"`
	// HandshakeCount is the number of clients that have no link to that node.
	HandshakeCount int `json:"handshakes"`
	// MaxTargetLoad is the most load that the node may have with the room.
	MaxTargetLoad int64 `json:"max_target_load"`
}

// reservations are the accepted offers whose claims have not been requested yet, by room.
type reservations map[string]reservation

type reservation struct {
	Offer
	expiresAt time.Duration
}

// AcceptOffers reserves the load of the offers that this node can take, and returns them. self has the load of its claims in flight.
func (p *Planner) AcceptOffers(now time.Duration, self Node, offers []Offer) (accepted []Offer) {
	for _, offer := range offers {
		p.ReleaseReservation(offer.Room)
	}
	maps.DeleteFunc(p.reservations, func(_ string, reserved reservation) bool { return now >= reserved.expiresAt })
	handshakeCount := 0
	for _, reserved := range p.reservations {
		self.Load, handshakeCount = self.Load+reserved.Load, handshakeCount+reserved.HandshakeCount
	}
	for _, offer := range offers {
		mayConnect := offer.HandshakeCount == 0 || int64(handshakeCount)*capacityPerHandshake < self.ConfiguredCapacity
		if self.IsHealthy && mayConnect && self.Load+offer.Load <= min(offer.MaxTargetLoad, self.getUsableLoad()) {
			self.Load, handshakeCount = self.Load+offer.Load, handshakeCount+offer.HandshakeCount
			p.reservations[offer.Room], accepted = reservation{Offer: offer, expiresAt: now + MoveTimeout}, append(accepted, offer)
		}
	}
	return accepted
}

// ReleaseReservation takes a room whose load the caller counts from now on.
func (p *Planner) ReleaseReservation(room string) {
	delete(p.reservations, room)
}
