package replica

import "github.com/wovenleaf/rsfu/internal/rtc/table"

// LinkLimit is the Input that reports the limit on a table.Transport's downlinks, in bits per second, or 0 for none.
type LinkLimit struct {
	TransportID uint64
	Bitrate     float64
}

// LinkLimits has the nonzero limits of a room by identity. A handover passes them to its target, which would
// otherwise flood those links until it detects the congestion.
type LinkLimits map[string]float64

func (input LinkLimit) applyTo(r *Replica) {
	for _, session := range r.sessions {
		if transport := session.transport; transport != nil && uint64(transport.connection) == input.TransportID {
			transport.linkLimit = input.Bitrate
		}
	}
}

func (r *Replica) collectLinkLimits() LinkLimits {
	limits := LinkLimits{}
	for _, session := range r.sessions {
		if session.transport != nil && session.transport.linkLimit > 0 {
			limits[session.identity] = session.transport.linkLimit
		}
	}
	return limits
}

func (r *Replica) inheritLinkLimits(limits LinkLimits) {
	for _, session := range r.sessions {
		if bitrate, transport := limits[session.identity], session.transport; bitrate > 0 && transport != nil {
			transport.inheritedLimit = table.InheritedLimit{Epoch: r.position.Epoch, Bitrate: bitrate}
			transport.entry, r.tableChanged = nil, true
		}
	}
}
