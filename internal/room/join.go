package room

import (
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

// Join creates a session or records why it is refused. It does nothing if hash is known.
func (b *BatchBuilder) Join(hash SecretHash, claims auth.Claims, join protocol.Join) (created bool) {
	if b.State.isKnownSecret(hash) {
		return false
	}
	restriction, _ := b.State.findRestriction(claims.Identity)
	grants, join := restriction.restrictJoin(claims, join)
	if err := b.checkJoin(claims, grants, join); err != nil {
		b.appendRecord(Record{Refusal: b.newRefusal(hash, claims, *err)})
		return false
	}
	b.endSessionOfOtherKind(claims)
	var succession protocol.Succession
	var predecessor string
	if claims.Kind == protocol.ParticipantRecorder {
		succession, predecessor = b.prepareRecorderJoin(claims.Identity)
	}
	event := protocol.Event{Type: protocol.EventJoined, Identity: claims.Identity, Participant: &protocol.Participant{
		Identity:      claims.Identity,
		SessionID:     hash.DeriveSessionID(),
		Name:          claims.Name,
		Presence:      protocol.PresenceConnected,
		Tracks:        convertAll(convertAll(join.Tracks, b.State.resolveCodec), restriction.applyMutes),
		Kind:          claims.Kind,
		Succession:    succession,
		Attributes:    roster.MergeAttributes(nil, claims.Attributes),
		AutoSubscribe: join.AutoSubscribe && grants.Subscribe,
	}}
	if replaced, exists := b.State.FindParticipant(claims.Identity); exists {
		event.Type, event.Participant = protocol.EventReplaced, new(inheritAttributes(*event.Participant, replaced))
	}
	b.appendEvent(event, &Credentials{
		SecretHash: hash, Grants: grants, TokenExpiry: roundToStored(claims.ExpiresAt),
		TokenIssuedAt: roundToStored(claims.IssuedAt), JoinedAt: b.Batch.Time, RequestedAutoSubscribe: join.AutoSubscribe,
		RequestsRecording: claims.Record,
	})
	if predecessor != "" {
		b.appendEvent(protocol.Event{Type: protocol.EventSuccession, Identity: predecessor, Succession: protocol.SuccessionStarted}, nil)
	}
	b.announceRecording()
	return true
}

// WouldRefuseJoin reports whether Join would record a refusal.
func (b *BatchBuilder) WouldRefuseJoin(hash SecretHash, claims auth.Claims, join protocol.Join) bool {
	restriction, _ := b.State.findRestriction(claims.Identity)
	grants, join := restriction.restrictJoin(claims, join)
	return !b.State.isKnownSecret(hash) && b.checkJoin(claims, grants, join) != nil
}

func (s State) isKnownSecret(hash SecretHash) bool {
	_, live := s.FindSession(hash)
	_, ended := s.FindEndedSession(hash)
	return live || ended
}

// restrictJoin returns the session's grants, and join without the tracks that only its token allows. A client
// cannot know that a moderator has withdrawn a grant of its token, so that does not refuse it.
func (r *Restriction) restrictJoin(claims auth.Claims, join protocol.Join) (protocol.Grants, protocol.Join) {
	grants := restrictToKind(r.resolveGrants(claims), claims.Kind)
	join.Tracks = copyWithout(join.Tracks, func(track protocol.Track) bool {
		return claims.Grants.CanPublish(track.Kind) && !grants.CanPublish(track.Kind)
	})
	return grants, join
}

func (b *BatchBuilder) checkJoin(claims auth.Claims, grants auth.Grants, join protocol.Join) *protocol.Error {
	if !claims.ExpiresAt.After(b.Batch.Time) {
		return NewTokenExpiredError(claims)
	}
	if needsFinalization := claims.Kind.IsHidden() || claims.Record || len(claims.Attributes) > 0; needsFinalization && !b.State.IsFinalized {
		return errClaimsNotFinalized
	}
	if err := b.State.checkRestrictions(claims, b.Batch.Time); err != nil {
		return err
	}
	if err := b.State.checkRejoin(claims.Identity, join.Rejoin); err != nil {
		return err
	}
	if err := b.State.checkCapacity(claims); err != nil {
		return err
	}
	if err := b.State.checkJoinCost(claims, grants, join.Tracks); err != nil {
		return err
	}
	if !b.State.isKnownIdentity(claims.Identity) && b.State.countKnownIdentities() >= maxKnownIdentities {
		return protocol.Errorf(protocol.CodeRoomFull, "room has %d present or restricted identities", maxKnownIdentities)
	}
	for index, track := range join.Tracks {
		if err := b.checkNewTrack(claims.Identity, grants, join.Tracks[:index], track); err != nil {
			return err
		}
	}
	return nil
}

// checkRejoin implements protocol.Rejoin, and accepts nil.
func (s State) checkRejoin(identity string, rejoin *protocol.Rejoin) *protocol.Error {
	if rejoin == nil {
		return nil
	}
	restriction, _ := s.findRestriction(identity)
	limit := getLatestTime(restriction.getRevocation().limit, s.closure.getRevocation().limit)
	if !limit.IsZero() && rejoin.PreviousIssuedAt <= float64(limit.UnixMicro())/1e6 {
		return protocol.Errorf(protocol.CodeTokenRevoked, "the previous session's token precedes the removal or closing at %s", limit.UTC().Format(time.RFC3339Nano))
	}
	if _, isPresent := s.FindParticipant(identity); isPresent {
		return protocol.Errorf(protocol.CodeSessionReplaced, "another session of the identity is in the room")
	}
	return nil
}

// NewTokenExpiredError returns the refusal of a join whose token has expired.
func NewTokenExpiredError(claims auth.Claims) *protocol.Error {
	return protocol.Errorf(protocol.CodeTokenExpired, "token expired at %s", claims.ExpiresAt.UTC().Format(time.RFC3339))
}

// checkNewTrack lets a join reuse the track ids of the session that it replaces.
func (b *BatchBuilder) checkNewTrack(identity string, grants auth.Grants, ownTracks []protocol.Track, track protocol.Track) *protocol.Error {
	_, publisher, exists := b.State.FindTrack(track.ID)
	switch {
	case !grants.CanPublish(track.Kind):
		return protocol.Errorf(protocol.CodePermissionDenied, "grants do not allow publishing %s", track.Kind)
	case exists && publisher != identity || roster.IndexTrack(ownTracks, track.ID) >= 0:
		return protocol.Errorf(protocol.CodeTrackExists, "track id %s is in use", track.ID)
	case len(ownTracks) >= protocol.MaxTracksPerParticipant:
		return protocol.Errorf(protocol.CodeTooManyTracks, "session has %d tracks", len(ownTracks))
	default:
		return b.State.checkTrackCount(identity, len(ownTracks)+1)
	}
}
