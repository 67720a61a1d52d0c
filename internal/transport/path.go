package transport

import (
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
type Path[Address comparable] struct {
	selected Address
	// receivedAt is the time of the last packet from selected.
	receivedAt time.Time
	// alternates are the other authenticated addresses, oldest first.
	alternates   []alternate[Address]
	recentChecks []transactionID
}

type alternate[Address comparable] struct {
	address      Address
	deselectedAt time.Time
}

// PathUpdate is the effect of one packet on a Path.
type PathUpdate[Address comparable] struct {
	// Accepted is true if the packet is no replay. Its source is then one of Addresses.
	Accepted bool
	// Moved is true if the source became the selected address.
	Moved bool
	// Evicted, unless it is the zero value, is no longer one of Addresses.
	Evicted Address
}

// Addresses returns the authenticated addresses.
func (p *Path[Address]) Addresses() []Address {
	if p.receivedAt.IsZero() {
		return nil
	}
	addresses := []Address{p.selected}
	for _, alternate := range p.alternates {
		addresses = append(addresses, alternate.address)
	}
	return addresses
}

// ReceiveCheck records a connectivity check from source.
func (p *Path[Address]) ReceiveCheck(now time.Time, source Address, check Check) PathUpdate[Address] {
	if slices.Contains(p.recentChecks, check.id) {
		return PathUpdate[Address]{}
	}
	p.recentChecks = appendBounded(p.recentChecks, check.id, rememberedCheckCount)
	return p.receivePacket(now, source, check.isNomination || now.Sub(p.receivedAt) > selectionTimeout)
}

// ReceiveMedia records an authenticated SRTP or SRTCP packet that is the newest of its SSRC.
func (p *Path[Address]) ReceiveMedia(now time.Time, source Address) PathUpdate[Address] {
	return p.receivePacket(now, source, true)
}

func (p *Path[Address]) receivePacket(now time.Time, source Address, maySelect bool) PathUpdate[Address] {
	update := PathUpdate[Address]{Accepted: true}
	if source == p.selected || p.receivedAt.IsZero() {
		update.Moved = source != p.selected
		p.selected, p.receivedAt = source, now
		return update
	}
	i := slices.IndexFunc(p.alternates, func(a alternate[Address]) bool { return a.address == source })
	if i < 0 {
		if len(p.alternates) == maxAddressCount-1 {
			update.Evicted = p.alternates[0].address
		}
		p.alternates = appendBounded(p.alternates, alternate[Address]{address: source}, maxAddressCount-1)
		i = len(p.alternates) - 1
	}
	if maySelect && now.Sub(p.alternates[i].deselectedAt) >= addressHoldDown {
		p.alternates = append(slices.Delete(p.alternates, i, i+1), alternate[Address]{p.selected, now})
		p.selected, p.receivedAt, update.Moved = source, now, true
	}
	return update
}
