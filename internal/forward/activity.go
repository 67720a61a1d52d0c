package forward

import "github.com/wovenleaf/rsfu/internal/rtc/table"

// ActivityHandler is told that a transport has received an authenticated packet after its handshake, or that the browser has
// answered the check of a passive one. relayURL is the node through which its selected path leads, or empty. It must not block.
type ActivityHandler func(transportID uint64, relayURL string)

// SetActivityHandler replaces the room's handler. A room without one reports nothing.
func (r *Room) SetActivityHandler(handle ActivityHandler) { r.activityHandler.Store(&handle) }

func (p *peer) reportActivity() {
	// Connectivity checks also arrive on a path that drops every reply, on which no handshake finishes.
	if p.router.now.Before(p.nextActivityAt) || !p.session.HasKeys() {
		return
	}
	p.nextActivityAt = p.router.now.Add(table.ActivityInterval)
	p.callActivityHandler()
}

func (p *peer) callActivityHandler() {
	if handle := p.router.room.activityHandler.Load(); handle != nil {
		(*handle)(p.entry.ID, p.address.getRelayURL())
	}
}
