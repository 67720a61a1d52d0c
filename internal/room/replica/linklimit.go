package replica

import "github.com/wovenleaf/rsfu/internal/rtc/table"

// LinkLimit is the Input that reports the limit on a table.Transport's downlinks, in bits per second, or 0 for none.
type LinkLimit struct {
	TransportID uint64
	Bitrate     float64
}

// LinkLimits has the nonzero limits of a room by identity. The owner passes them to its standby, which would
// otherwise flood those links from its activation until it detects the congestion.
type LinkLimits map[string]float64

func (input LinkLimit) applyTo(r *Replica) {
	for _, session := range r.sessions {
		if transport := session.transport; transport != nil && uint64(transport.connection) == input.TransportID {
			transport.linkLimit = input.Bitrate
		}
	}
}

// collectLinkLimits returns nil if no link is limited.
func (r *Replica) collectLinkLimits() (limits LinkLimits) {
	for _, session := range r.sessions {
		if session.transport != nil && session.transport.linkLimit > 0 {
			if limits == nil {
				limits = LinkLimits{}
			}
			limits[session.identity] = session.transport.linkLimit
		}
	}
	return limits
}

// recordOwnerLimits does nothing on an active replica, which measures the links itself.
func (r *Replica) recordOwnerLimits(limits LinkLimits) {
	if !r.isActive() {
		r.ownerLimits = limits
	}
}

func (r *Replica) inheritLinkLimits() {
	for _, session := range r.sessions {
		if bitrate, transport := r.ownerLimits[session.identity], session.transport; bitrate > 0 && transport != nil {
			transport.inheritedLimit = table.InheritedLimit{Epoch: r.position.Epoch, Bitrate: bitrate}
			transport.entry, r.tableChanged = nil, true
		}
	}
	r.ownerLimits = nil
}
