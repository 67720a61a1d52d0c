package room

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

// A removal or a close revokes tokens by their iat, which is on the backend's clock. That clock's lead is how far it is
// ahead of the owner's. A token that is used before its iat proves a lower bound of it.

// leadTolerance is how far the lead of a new token may exceed the known lead, which lacks the time between the signing
// and the use of a token.
const leadTolerance = 2 * time.Second

// revocation is the part of a removal or a closure that refuses tokens. The zero value refuses none.
type revocation struct {
	// limit is the time of the command on the backend's clock, as far as knownLead tells.
	limit     time.Time
	knownLead time.Duration
}

// checkToken refuses the tokens that precede the command. It also refuses one whose lead at the time now was not
// known then, because that token may precede the command too.
func (r revocation) checkToken(claims auth.Claims, now time.Time) *protocol.Error {
	switch lead := claims.IssuedAt.Sub(now); {
	case r.limit.IsZero():
		return nil
	case !claims.IssuedAt.After(r.limit):
		return protocol.Errorf(protocol.CodeTokenRevoked, "token's iat is not after the removal or closing at %s", r.limit.UTC().Format(time.RFC3339Nano))
	case lead > r.knownLead+leadTolerance && claims.IssuedAt.Sub(r.limit) <= auth.MaxClockSkew-r.knownLead:
		return protocol.Errorf(protocol.CodeTokenRevoked, "token may precede a removal or closing: its iat is %s ahead of the node's clock", lead.Round(time.Second))
	default:
		return nil
	}
}

// newRevocation returns the revocation of a command in this batch. An empty identity stands for all.
func (b *BatchBuilder) newRevocation(identity string, previous revocation) revocation {
	var lead time.Duration
	for _, session := range b.State.sessions {
		lead = max(lead, session.getClockLead())
	}
	for _, ended := range b.State.ended {
		lead = max(lead, ended.clockLead)
	}
	return revocation{limit: getLatestTime(previous.limit, b.Batch.Time.Add(lead), b.getLatestIssueTime(identity)), knownLead: lead}
}

// getClockLead returns the lead that the session's token has proved, or 0.
func (s *Session) getClockLead() time.Duration {
	if s.JoinedAt.IsZero() {
		return 0
	}
	return max(s.TokenIssuedAt.Sub(s.JoinedAt), 0)
}

// newRefusal returns the record of a refused join. A token that is revoked before its iat is remembered until it
// expires, so that it stays refused once the node's clock has caught up with it.
func (b *BatchBuilder) newRefusal(hash SecretHash, claims auth.Claims, reason protocol.Error) *EndedSession {
	refusal := &EndedSession{SecretHash: hash, Reason: reason, ExpiresAt: b.Batch.Time}
	if issuedAt := roundToStored(claims.IssuedAt); reason.Code == protocol.CodeTokenRevoked && issuedAt.After(b.Batch.Time) {
		refusal.futureToken = &futureToken{identityDigest: computeDigest(claims.Identity), issuedAt: issuedAt}
		refusal.ExpiresAt, refusal.clockLead = roundToStored(claims.ExpiresAt), issuedAt.Sub(b.Batch.Time)
	}
	return refusal
}

// findRefusal returns the reason that newRefusal has remembered for the token with claims, or nil.
func (s State) findRefusal(claims auth.Claims) *protocol.Error {
	for _, ended := range s.ended {
		token := ended.futureToken
		if token != nil && ended.LastSequence == 0 && token.issuedAt.Equal(roundToStored(claims.IssuedAt)) && token.identityDigest == computeDigest(claims.Identity) {
			return new(ended.Reason)
		}
	}
	return nil
}

// futureToken is a presented token whose iat is ahead of the owner's clock, because the backend's clock is.
type futureToken struct {
	identityDigest digest
	issuedAt       time.Time
}

// findFutureToken returns the session's token if its iat is after now, or else nil.
func (s *Session) findFutureToken(now time.Time) *futureToken {
	if !s.TokenIssuedAt.After(now) {
		return nil
	}
	return &futureToken{identityDigest: computeDigest(s.Identity), issuedAt: s.TokenIssuedAt}
}

// getLatestIssueTime returns the highest iat of a token that predates a command in this batch. That is the
// batch's time, unless identity has joined with a later iat. An empty identity matches every session.
func (b *BatchBuilder) getLatestIssueTime(identity string) time.Time {
	latest, identityDigest := b.Batch.Time, computeDigest(identity)
	for _, session := range b.State.sessions {
		if identity == "" || session.Identity == identity {
			latest = getLatestTime(latest, session.TokenIssuedAt)
		}
	}
	for _, ended := range b.State.ended {
		if token := ended.futureToken; token != nil && (identity == "" || token.identityDigest == identityDigest) {
			latest = getLatestTime(latest, token.issuedAt)
		}
	}
	return latest
}

func getLatestTime(times ...time.Time) time.Time {
	return slices.MaxFunc(times, time.Time.Compare)
}
