// Package permit decides until when a node may forward media.
//
// The store's fence stops a stale owner's writes, but not its forwarding. A node therefore forwards only under a
// permit, which it extends by verifying that it still owns its rooms: in the store, or by the votes of half of the
// nodes. The confirmation of a moderation relies on the expiry of that permit.
//
// It is pure. Its times are on the real clock, so that a pause of the process ends the permit.
package permit

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// Duration counts from the request of a verification.
	Duration = 2 * time.Second
	// MaxStorelessDuration is how long votes can extend a permit after the last verification in the store. No
	// session starts without the store, and by default none lasts longer.
	MaxStorelessDuration = 24 * time.Hour

	// voteAge is the age of the last verification at which a node asks a quorum for votes, and the least time between
	// two requests to one voter. Through a healthy store, a verification takes one renewal interval and one progress
	// report of the watch.
	voteAge = 600 * time.Millisecond
	// A store with a round trip above freeRoundTrip raises both ages by the excess, up to maxStoreDelay.
	freeRoundTrip = 200 * time.Millisecond
	maxStoreDelay = 400 * time.Millisecond
	// broadcastAge is the age at which it asks every node, because some of that quorum have not answered.
	broadcastAge = 900 * time.Millisecond
	// unverifiedRoomRetention exceeds the time between two feeds of a room.
	unverifiedRoomRetention = 10 * time.Second
)

// Permit records when a node last knew that it owned its rooms.
type Permit struct {
	verifiedAt, verifiedInStoreAt time.Time
	storeDelay                    time.Duration
	// deadline is the last result of Extend.
	deadline time.Time
	// votes has, by address, when the last vote after verifiedAt was requested.
	votes map[string]time.Time
	// voters is indexed by the identifiers of SelectVoters.
	voters map[string]voter
	// unverifiedRooms has the time of the first VerifyRoom of each room that waits for a verification.
	unverifiedRooms map[string]time.Time
}

type voter struct {
	selectedAt time.Time
	hasFailed  bool
}

// New returns a permit that has expired.
func New() *Permit {
	return &Permit{votes: map[string]time.Time{}, voters: map[string]voter{}, unverifiedRooms: map[string]time.Time{}}
}

// SetStoreRoundTrip takes the time that the distance to the store gives a renewal. It changes when votes are requested,
// and not how long a permit lasts.
func (p *Permit) SetStoreRoundTrip(roundTrip time.Duration) {
	p.storeDelay = min(max(roundTrip-freeRoundTrip, 0), maxStoreDelay)
}

// GetStoreDelay returns how much older than usual that distance makes a verification through a healthy store.
func (p *Permit) GetStoreDelay() time.Duration {
	return p.storeDelay
}

// Deadline returns the last deadline that Extend has returned.
func (p *Permit) Deadline() time.Time {
	return p.deadline
}

// IsValid reports whether the time now precedes Deadline.
func (p *Permit) IsValid(now time.Time) bool {
	return now.Before(p.deadline)
}

// Extend returns the deadline that the verifications allow, and whether it is later than the previous one.
func (p *Permit) Extend() (deadline time.Time, isExtended bool) {
	if deadline = p.verifiedAt.Add(Duration); deadline.After(p.deadline) {
		p.deadline, isExtended = deadline, true
	}
	return p.deadline, isExtended
}

// RecordStoreVerification records that the node has applied every claim that committed before requestedAt.
func (p *Permit) RecordStoreVerification(requestedAt time.Time) {
	if requestedAt.After(p.verifiedInStoreAt) {
		p.verifiedInStoreAt = requestedAt
		p.recordVerification(requestedAt)
		clear(p.voters)
	}
}

func (p *Permit) recordVerification(requestedAt time.Time) {
	if requestedAt.After(p.verifiedAt) {
		p.verifiedAt = requestedAt
	}
}

// NeedsVotes reports whether the last verification is too old to wait for the store.
func (p *Permit) NeedsVotes(now time.Time) bool {
	return now.Sub(p.verifiedAt) >= voteAge+p.storeDelay
}

// SelectVoters returns the nodes to ask now, while NeedsVotes. candidates identifies the other nodes, in order of
// preference. It asks the first count of them that have not failed, or all if the permit is about to expire.
func (p *Permit) SelectVoters(now time.Time, candidates []string, count int) (selected []string) {
	if now.Sub(p.verifiedAt) < broadcastAge+p.storeDelay {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(id string) bool { return p.voters[id].hasFailed })
		candidates = candidates[:min(len(candidates), count)]
	}
	for _, id := range candidates {
		if known := p.voters[id]; now.Sub(known.selectedAt) >= voteAge {
			known.selectedAt = now
			p.voters[id], selected = known, append(selected, id)
		}
	}
	return selected
}

// RecordAnswer records whether the candidate id gave its vote. One that did not is asked again only if the others
// are too few.
func (p *Permit) RecordAnswer(id string, hasVoted bool) {
	p.voters[id] = voter{selectedAt: p.voters[id].selectedAt, hasFailed: !hasVoted}
}

// CountVote counts the vote of the node at address, which may be this one. The oldest of the newest quorum votes
// extends the permit.
func (p *Permit) CountVote(address string, requestedAt time.Time, quorum int) {
	if requestedAt.Sub(p.verifiedInStoreAt) >= MaxStorelessDuration {
		return
	}
	p.votes[address] = requestedAt
	maps.DeleteFunc(p.votes, func(_ string, votedAt time.Time) bool { return !votedAt.After(p.verifiedAt) })
	if len(p.votes) >= quorum {
		p.recordVerification(slices.SortedFunc(maps.Values(p.votes), time.Time.Compare)[len(p.votes)-quorum])
	}
}

// VerifyRoom reports whether the permit covers a new replica of the room name, whose feed may come from a stale
// owner. Without the store, that takes a verification that was requested after the first call.
func (p *Permit) VerifyRoom(now time.Time, name string) bool {
	maps.DeleteFunc(p.unverifiedRooms, func(_ string, fedAt time.Time) bool { return now.Sub(fedAt) > unverifiedRoomRetention })
	if now.Sub(p.verifiedInStoreAt) < voteAge+p.storeDelay {
		return true
	}
	p.unverifiedRooms[name] = cmp.Or(p.unverifiedRooms[name], now)
	return p.verifiedAt.After(p.unverifiedRooms[name])
}

// ListUnverifiedRooms returns the rooms that VerifyRoom has recently been asked about, which a vote must cover.
func (p *Permit) ListUnverifiedRooms() []string {
	return slices.Collect(maps.Keys(p.unverifiedRooms))
}
