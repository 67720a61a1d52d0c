package room

import (
	"cmp"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxRestrictions is the number of restrictions from which a room accepts no new one for an absent identity.
	maxRestrictions = 1000
	// maxKnownIdentities limits the identities that have a restriction or a session, which bounds a snapshot.
	// Only joins are checked against it, so a present participant can always be moderated.
	maxKnownIdentities = maxRestrictions + protocol.MaxParticipants + protocol.MaxHiddenParticipants + 1
)

// Restriction is what moderators have decided about one identity. It outlives the identity's sessions.
type Restriction struct {
	Identity string
	// Mutes are those that the participant has not lifted by unmuting a track of that kind.
	Mutes []Mute
	// Grants, if set, replace those of the widenedTokens. Any other token keeps only the grants that both allow.
	Grants        *protocol.Grants
	widenedTokens tokenRange
	Banned        bool
	// RemovedAt, if set, revokes the tokens that were issued until then.
	RemovedAt time.Time
	// removalLead is the revocation.knownLead of RemovedAt.
	removalLead time.Duration
	// ExpiresAt is when every token from before the last command has expired.
	ExpiresAt time.Time
}

// Mute makes new tracks of Kind start muted. Only a client that has applied the event Sequence can lift it.
type Mute struct {
	Kind     protocol.TrackKind
	Sequence uint64
}

// Closure revokes, until ExpiresAt, every token that was issued until ClosedAt.
type Closure struct {
	ClosedAt, ExpiresAt time.Time
	// knownLead is the revocation.knownLead of ClosedAt.
	knownLead time.Duration
}

func (r *Restriction) getRevocation() revocation {
	return revocation{limit: r.RemovedAt, knownLead: r.removalLead}
}

func (c Closure) getRevocation() revocation {
	return revocation{limit: c.ClosedAt, knownLead: c.knownLead}
}

// limitsTokens reports whether deleting the room would let a valid token do more than r allows.
func (r *Restriction) limitsTokens() bool {
	return r.Grants != nil || r.Banned || !r.RemovedAt.IsZero()
}

func (r *Restriction) findMute(kind protocol.TrackKind) (Mute, bool) {
	return findFirst(r.Mutes, func(mute Mute) bool { return mute.Kind == kind })
}

func (r *Restriction) removeMute(kind protocol.TrackKind) {
	r.Mutes = copyWithout(r.Mutes, func(mute Mute) bool { return mute.Kind == kind })
}

// applyMutes returns a new track as it is published under r.
func (r *Restriction) applyMutes(track protocol.Track) protocol.Track {
	if _, muted := r.findMute(track.Kind); muted {
		track.Muted = true
	}
	return track
}

// Restrictions returns those that hold at the time now, least recently changed first. They must not be modified.
func (s State) Restrictions(now time.Time) []*Restriction {
	return copyWithout(s.restrictions, func(restriction *Restriction) bool { return !restriction.ExpiresAt.After(now) })
}

// findRestriction returns a copy of the identity's restriction, or else an empty one.
func (s State) findRestriction(identity string) (Restriction, bool) {
	if restriction, found := findFirst(s.restrictions, func(other *Restriction) bool { return other.Identity == identity }); found {
		return *restriction, true
	}
	return Restriction{Identity: identity}, false
}

// isKnownIdentity reports whether identity has a restriction or a session.
func (s State) isKnownIdentity(identity string) bool {
	_, restricted := s.findRestriction(identity)
	_, live := s.FindParticipant(identity)
	return restricted || live
}

func (s State) countKnownIdentities() int {
	count := len(s.sessions)
	for _, restriction := range s.restrictions {
		if _, live := s.FindParticipant(restriction.Identity); !live {
			count++
		}
	}
	return count
}

// checkRestrictions refuses a join that a ban, a removal or a closure forbids.
func (s State) checkRestrictions(claims auth.Claims, now time.Time) *protocol.Error {
	restriction, _ := s.findRestriction(claims.Identity)
	if restriction.Banned {
		return protocol.Errorf(protocol.CodeBanned, "identity is banned from the room")
	}
	return cmp.Or(restriction.getRevocation().checkToken(claims, now), s.closure.getRevocation().checkToken(claims, now), s.findRefusal(claims))
}

func (s *State) storeRestriction(restriction *Restriction) {
	s.restrictions = copyWithout(s.restrictions, func(other *Restriction) bool { return other.Identity == restriction.Identity })
	if restriction.limitsTokens() || len(restriction.Mutes) > 0 {
		s.restrictions = append(s.restrictions, restriction)
	}
}

// storeClosure keeps only the bans, so that the room's name can be used again.
func (s *State) storeClosure(closure Closure) {
	s.closure = closure
	s.restrictions = copyWithout(s.restrictions, func(restriction *Restriction) bool { return !restriction.Banned })
	s.restrictions = convertAll(s.restrictions, func(banned *Restriction) *Restriction {
		return &Restriction{Identity: banned.Identity, Banned: true, ExpiresAt: banned.ExpiresAt}
	})
}

// forgetExpiredModeration drops the restrictions and the closure that have expired at the time now.
func (s *State) forgetExpiredModeration(now time.Time) {
	s.restrictions = s.Restrictions(now)
	if !s.closure.ExpiresAt.After(now) {
		s.closure = Closure{}
	}
}
