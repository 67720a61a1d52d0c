package transport

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"
)

const (
	// maxAddressCount is how many authenticated addresses a Path remembers.
	maxAddressCount = 8
	// addressHoldDown is how long packets from a deselected address count as delayed ones.
	addressHoldDown = 500 * time.Millisecond
	// minWinningLead is reached in about 30 packets by an address that is first with 70% of them. One burst can reach it too.
	minWinningLead = 12
	// selectionTimeout exceeds the 2.7 s between Chromium's checks of its selected pair.
	selectionTimeout = 3 * time.Second
)

// Path selects the client address to which the server sends. The zero value has no address.
//
// It follows the newest authenticated packet, except for:
//   - a replayed check;
//   - a packet from an address whose nomination the client has superseded, however late it arrives;
//   - a packet from an address that was deselected within addressHoldDown, for clients that do not number nominations;
//   - after a reversed move, a packet from any other address, until the selected one has been silent for addressHoldDown
//     or that address has minWinningLead;
//   - a check without USE-CANDIDATE while the selected address is in use: full ICE agents send those on their backup pairs.
type Path[Address comparable] struct {
	selected pathAddress[Address]
	// receivedAt is the time of the last packet from selected.
	receivedAt time.Time
	// silenceBeforeMove is for how long the previous address had been silent when selected replaced it.
	silenceBeforeMove time.Duration
	// alternates are the other authenticated addresses, oldest first.
	alternates []pathAddress[Address]
	checks     transactionSet
	lastMove   reversibleMove[Address]
	// isContested lasts from a reversal, which shows that someone copies the packets, until a move for a nomination or a silence.
	isContested bool
}

// reversibleMove is a move whose datagram may be a third party's copy that has overtaken the original.
type reversibleMove[Address comparable] struct {
	previous Address
	// receivedAt is the time of the last packet from previous. Until addressHoldDown later, the move can be reversed.
	receivedAt time.Time
	checksum   uint32
}

func (m reversibleMove[Address]) isReversible(now time.Time) bool {
	return now.Sub(m.receivedAt) < addressHoldDown
}

type pathAddress[Address comparable] struct {
	address Address
	// nomination is that of the address's last numbered check. An address that media has introduced, as after
	// a NAT's rebinding, starts with that of the selected one.
	nomination   uint32
	deselectedAt time.Time
	// lead is how many more of the recent packets have come first from this address than from the contested selected one.
	lead int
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
	addresses := []Address{p.selected.address}
	for _, alternate := range p.alternates {
		addresses = append(addresses, alternate.address)
	}
	return addresses
}

// GetSilenceBeforeMove returns the time between the last packet from the previous address and the last move.
func (p *Path[Address]) GetSilenceBeforeMove() time.Duration { return p.silenceBeforeMove }

// ReceiveCheck records a connectivity check from source.
func (p *Path[Address]) ReceiveCheck(now time.Time, source Address, check Check) PathUpdate[Address] {
	if !p.checks.addID(check.id) {
		return PathUpdate[Address]{}
	}
	sender, evicted := p.addAddress(source, check.nomination)
	sender.nomination = cmp.Or(check.nomination, sender.nomination)
	isMoved := p.receivePacket(now, sender, check.datagram, check.isNomination || now.Sub(p.receivedAt) > selectionTimeout)
	return PathUpdate[Address]{Accepted: true, Moved: isMoved, Evicted: evicted}
}

// ReceiveMedia records an authenticated SRTP or SRTCP datagram that is the newest of its SSRC, or a STUN message on
// a Controller's best pair.
func (p *Path[Address]) ReceiveMedia(now time.Time, source Address, datagram []byte) PathUpdate[Address] {
	sender, evicted := p.addAddress(source, p.selected.nomination)
	return PathUpdate[Address]{Accepted: true, Moved: p.receivePacket(now, sender, datagram, true), Evicted: evicted}
}

// ReverseMove selects source again if another address has just displaced it with the same datagram.
//
// That other address may be the client's, and source forged. Therefore datagram does not
// count as a packet from source, so replays hold the path there no longer than a hold-down would.
func (p *Path[Address]) ReverseMove(now time.Time, source Address, datagram []byte) (isReversed bool) {
	move := p.lastMove
	if source != move.previous || !move.isReversible(now) || crc32.ChecksumIEEE(datagram) != move.checksum {
		return false
	}
	i := slices.IndexFunc(p.alternates, func(a pathAddress[Address]) bool {
		return a.address == source && a.nomination == p.selected.nomination
	})
	if i >= 0 {
		p.selected, p.alternates[i] = p.alternates[i], p.selected
		p.receivedAt, p.lastMove, p.isContested = move.receivedAt, reversibleMove[Address]{}, true
	}
	return i >= 0
}

// addAddress returns the entry of source, which it creates with nomination if there is none.
func (p *Path[Address]) addAddress(source Address, nomination uint32) (entry *pathAddress[Address], evicted Address) {
	if p.receivedAt.IsZero() {
		p.selected = pathAddress[Address]{address: source, nomination: nomination}
	}
	if source == p.selected.address {
		return &p.selected, evicted
	}
	if i := slices.IndexFunc(p.alternates, func(a pathAddress[Address]) bool { return a.address == source }); i >= 0 {
		return &p.alternates[i], evicted
	}
	if len(p.alternates) == maxAddressCount-1 {
		evicted = p.alternates[0].address
	}
	p.alternates = appendBounded(p.alternates, pathAddress[Address]{address: source, nomination: nomination}, maxAddressCount-1)
	return &p.alternates[len(p.alternates)-1], evicted
}

func (p *Path[Address]) receivePacket(now time.Time, sender *pathAddress[Address], datagram []byte, maySelect bool) (isMoved bool) {
	switch {
	case sender.address == p.selected.address:
		if isMoved = p.receivedAt.IsZero(); p.isContested {
			p.reduceLeads(1)
		}
		p.receivedAt = now
		return isMoved
	case sender.nomination > p.selected.nomination:
		p.lastMove, p.isContested = reversibleMove[Address]{}, false
	case sender.nomination < p.selected.nomination || !maySelect:
		return false
	case p.isContested && now.Sub(p.receivedAt) < addressHoldDown:
		if sender.lead++; sender.lead < minWinningLead {
			return false
		}
		p.lastMove = reversibleMove[Address]{} // A late copy from the displaced address would reverse the move.
	case now.Sub(sender.deselectedAt) < addressHoldDown:
		return false
	default:
		if p.isContested = false; !p.lastMove.isReversible(now) {
			p.lastMove = reversibleMove[Address]{p.selected.address, p.receivedAt, crc32.ChecksumIEEE(datagram)}
		}
	}
	p.reduceLeads(minWinningLead)
	next := *sender
	p.selected.deselectedAt = now
	p.alternates = append(slices.DeleteFunc(p.alternates, func(a pathAddress[Address]) bool { return a.address == next.address }), p.selected)
	p.selected, p.receivedAt, p.silenceBeforeMove = next, now, now.Sub(p.receivedAt)
	return true
}

func (p *Path[Address]) reduceLeads(count int) {
	for i := range p.alternates {
		p.alternates[i].lead = max(p.alternates[i].lead-count, 0)
	}
}
