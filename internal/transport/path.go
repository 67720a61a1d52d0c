package transport

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// maxAddressCount is how many authenticated addresses a Path remembers.
	maxAddressCount = 8
	// rememberedCheckCount is how many transaction ids are recognized as replays: at least two
	// minutes of consent checks.
	rememberedCheckCount = 128
	// addressHoldDown is how long packets from a deselected address count as delayed ones.
	addressHoldDown = 500 * time.Millisecond
	// selectionTimeout exceeds the 2.7 s between Chromium's checks of its selected pair.
	selectionTimeout = 3 * time.Second
)

// Path selects the client address to which the server sends. The zero value has no address.
//
// It follows the newest authenticated packet, except for a replayed check, a packet from an address
// that was deselected within addressHoldDown, and a check without USE-CANDIDATE while the selected
// address is in use: full ICE agents send those on their backup pairs.
type Path struct {
	selected netip.AddrPort
	// receivedAt is the time of the last packet from selected.
	receivedAt time.Time
	// alternates are the other authenticated addresses, oldest first.
	alternates   []alternateAddress
	recentChecks []transactionID
}

type alternateAddress struct {
	address      netip.AddrPort
	deselectedAt time.Time
}

// PathUpdate is the effect of one packet on a Path.
type PathUpdate struct {
	// Accepted is true if the packet is no replay. Its source is then one of Addresses.
	Accepted bool
	// Moved is true if the source became the selected address.
	Moved bool
	// Evicted, if valid, is no longer one of Addresses.
	Evicted netip.AddrPort
}

// Addresses returns the authenticated addresses.
func (p *Path) Addresses() []netip.AddrPort {
	if !p.selected.IsValid() {
		return nil
	}
	addresses := []netip.AddrPort{p.selected}
	for _, alternate := range p.alternates {
		addresses = append(addresses, alternate.address)
	}
	return addresses
}

// ReceiveCheck records a connectivity check from source.
func (p *Path) ReceiveCheck(now time.Time, source netip.AddrPort, check Check) PathUpdate {
	if slices.Contains(p.recentChecks, check.id) {
		return PathUpdate{}
	}
	p.recentChecks = appendBounded(p.recentChecks, check.id, rememberedCheckCount)
	return p.receivePacket(now, source, check.isNomination || now.Sub(p.receivedAt) > selectionTimeout)
}

// ReceiveMedia records an authenticated SRTP or SRTCP packet that is the newest of its SSRC.
func (p *Path) ReceiveMedia(now time.Time, source netip.AddrPort) PathUpdate {
	return p.receivePacket(now, source, true)
}

func (p *Path) receivePacket(now time.Time, source netip.AddrPort, maySelect bool) PathUpdate {
	update := PathUpdate{Accepted: true}
	if source == p.selected || !p.selected.IsValid() {
		update.Moved = source != p.selected
		p.selected, p.receivedAt = source, now
		return update
	}
	i := slices.IndexFunc(p.alternates, func(a alternateAddress) bool { return a.address == source })
	if i < 0 {
		if len(p.alternates) == maxAddressCount-1 {
			update.Evicted = p.alternates[0].address
		}
		p.alternates = appendBounded(p.alternates, alternateAddress{address: source}, maxAddressCount-1)
		i = len(p.alternates) - 1
	}
	if maySelect && now.Sub(p.alternates[i].deselectedAt) >= addressHoldDown {
		p.alternates = append(slices.Delete(p.alternates, i, i+1), alternateAddress{p.selected, now})
		p.selected, p.receivedAt, update.Moved = source, now, true
	}
	return update
}
