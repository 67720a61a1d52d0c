package room

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

const sessionIDBytes = 10

// SecretHash identifies a session. The secret itself is never stored.
type SecretHash [sha256.Size]byte

// HashSecret returns the hash of a client's resume secret.
func HashSecret(secret string) SecretHash {
	return sha256.Sum256([]byte(secret))
}

// DeriveSessionID returns the session's public id.
func (h SecretHash) DeriveSessionID() string {
	return hex.EncodeToString(h[:sessionIDBytes])
}

// Credentials are the private facts of a join.
type Credentials struct {
	SecretHash    SecretHash
	Grants        auth.Grants
	TokenExpiry   time.Time
	TokenIssuedAt time.Time
	JoinedAt      time.Time
	// RequestedAutoSubscribe is the join's subscription rule, which applies while Grants allow subscribing.
	RequestedAutoSubscribe bool
	// RequestsRecording is auth.Claims.Record.
	RequestsRecording bool
}

// Session is the private part of a live session.
type Session struct {
	Credentials
	Identity string
	// Outcomes are those of the last protocol.MaxPendingRequests requests, oldest first.
	Outcomes []protocol.Outcome
	Quality  SessionQuality
}

// LastRequestID returns the id of the last request that has an outcome, or 0.
func (s *Session) LastRequestID() uint64 {
	if len(s.Outcomes) == 0 {
		return 0
	}
	return s.Outcomes[len(s.Outcomes)-1].RequestID
}

// FindOutcome returns the stored outcome of requestID.
func (s *Session) FindOutcome(requestID uint64) (protocol.Outcome, bool) {
	return findFirst(s.Outcomes, func(outcome protocol.Outcome) bool { return outcome.RequestID == requestID })
}

// findOldestSession needs at least one session.
func findOldestSession(sessions []*Session) *Session {
	return slices.MinFunc(sessions, func(x, y *Session) int { return x.JoinedAt.Compare(y.JoinedAt) })
}

// EndedSession remembers why a secret is no longer valid, so that a retried join cannot revive it.
type EndedSession struct {
	SecretHash SecretHash
	Reason     protocol.Error
	// LastSequence is the event that ended the session, or 0 if its join was refused.
	LastSequence uint64
	ExpiresAt    time.Time
	// futureToken is set if the session ended, or its token was revoked, before that token's iat.
	futureToken *futureToken
	// clockLead is how far the token's iat was ahead of the owner's clock at the join.
	clockLead time.Duration
}
