package room

import (
	"slices"
	"time"
)

// futureToken is a used token whose iat is ahead of the owner's clock, because the backend's clock is.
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
