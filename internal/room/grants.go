package room

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

// screenKindByDeviceKind pairs the kinds that carry the same media. A client chooses the kind of its track, and
// a node cannot tell a microphone from a screen's sound. Moderation of a device kind therefore covers both.
var screenKindByDeviceKind = map[protocol.TrackKind]protocol.TrackKind{
	protocol.KindAudio: protocol.KindScreenAudio,
	protocol.KindVideo: protocol.KindScreen,
}

// addScreenKinds returns kinds with the screen kind of each device kind among them.
func addScreenKinds(kinds []protocol.TrackKind) []protocol.TrackKind {
	extended := slices.Clone(kinds)
	for _, kind := range kinds {
		if screenKind, isDeviceKind := screenKindByDeviceKind[kind]; isDeviceKind && !slices.Contains(kinds, screenKind) {
			extended = append(extended, screenKind)
		}
	}
	return extended
}

// withdrawScreenKinds returns a copy of grants without the screen kind of each device kind that they lack.
func withdrawScreenKinds(grants protocol.Grants) protocol.Grants {
	for deviceKind, screenKind := range screenKindByDeviceKind {
		grants.Publish = copyWithout(grants.Publish, func(kind protocol.TrackKind) bool {
			return kind == screenKind && !grants.CanPublish(deviceKind)
		})
	}
	return grants
}

// tokenRange selects the tokens whose iat and exp do not exceed its limits.
type tokenRange struct {
	maxIssuedAt, maxExpiresAt time.Time
}

func (r tokenRange) containsToken(claims auth.Claims) bool {
	return !claims.IssuedAt.After(r.maxIssuedAt) && !roundToStored(claims.ExpiresAt).After(r.maxExpiresAt)
}

// selectCurrentTokens returns the identity's tokens that exist now. If it has a session, the range omits those
// that outlast the session's token, which may have been signed in advance for a later lesson.
func (b *BatchBuilder) selectCurrentTokens(identity string) tokenRange {
	issuedAt := b.getLatestIssueTime(identity)
	if session, live := findFirst(b.State.sessions, func(session *Session) bool { return session.Identity == identity }); live {
		return tokenRange{maxIssuedAt: issuedAt, maxExpiresAt: session.TokenExpiry}
	}
	return tokenRange{maxIssuedAt: issuedAt, maxExpiresAt: issuedAt.Add(auth.MaxTokenLifetime)}
}

// resolveGrants returns the grants of a join with claims under r.
func (r *Restriction) resolveGrants(claims auth.Claims) protocol.Grants {
	switch {
	case r.Grants == nil:
		return claims.Grants
	case r.widenedTokens.containsToken(claims):
		return *r.Grants
	default:
		return protocol.Grants{
			Publish:   copyWithout(r.Grants.Publish, func(kind protocol.TrackKind) bool { return !claims.Grants.CanPublish(kind) }),
			Subscribe: r.Grants.Subscribe && claims.Grants.Subscribe,
			Send:      intersectTopics(r.Grants.Send, claims.Grants.Send),
			Groups:    intersectTopics(r.Grants.Groups, claims.Grants.Groups),
			Attributes: protocol.AttributeGrants{
				Own:    intersectTopics(r.Grants.Attributes.Own, claims.Grants.Attributes.Own),
				Others: intersectTopics(r.Grants.Attributes.Others, claims.Grants.Attributes.Others),
				Room:   intersectTopics(r.Grants.Attributes.Room, claims.Grants.Attributes.Room),
			},
		}
	}
}
