package room

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

// BatchBuilder decides commands one after another, each against the state that the earlier ones
// produced. Nothing that it returns may be revealed before its Batch has committed.
type BatchBuilder struct {
	// Batch has the records so far, and State is the state after them.
	Batch Batch
	State State
	// changes are the events that have no notifications yet.
	changes []rosterChange
}

// BeginBatch starts the batch that follows s.
func (s State) BeginBatch(epoch int64, now time.Time) *BatchBuilder {
	builder := &BatchBuilder{Batch: Batch{Epoch: epoch, Time: roundToStored(now)}, State: s}
	builder.State.startBatch(builder.Batch)
	return builder
}

// Join creates a session or records why it is refused. It does nothing if hash is known.
func (b *BatchBuilder) Join(hash SecretHash, claims auth.Claims, join protocol.Join) (created bool) {
	_, live := b.State.FindSession(hash)
	if _, ended := b.State.FindEndedSession(hash); live || ended {
		return false
	}
	restriction, _ := b.State.findRestriction(claims.Identity)
	grants := *cmp.Or(restriction.Grants, &claims.Grants)
	// A client cannot know that a moderator has withdrawn a grant of its token, so that does not refuse it.
	join.Tracks = copyWithout(join.Tracks, func(track protocol.Track) bool {
		return claims.Grants.CanPublish(track.Kind) && !grants.CanPublish(track.Kind)
	})
	if err := b.checkJoin(claims, grants, join); err != nil {
		b.appendRecord(Record{Refusal: &EndedSession{SecretHash: hash, Reason: *err, ExpiresAt: b.Batch.Time}})
		return false
	}
	event := protocol.Event{Type: protocol.EventJoined, Identity: claims.Identity, Participant: &protocol.Participant{
		Identity:      claims.Identity,
		SessionID:     hash.DeriveSessionID(),
		Name:          claims.Name,
		Presence:      protocol.PresenceConnected,
		Tracks:        convertAll(join.Tracks, restriction.applyMutes),
		AutoSubscribe: join.AutoSubscribe && grants.Subscribe,
	}}
	if _, exists := b.State.FindParticipant(claims.Identity); exists {
		event.Type = protocol.EventReplaced
	}
	b.appendEvent(event, &Credentials{
		SecretHash: hash, Grants: grants, TokenExpiry: roundToStored(claims.ExpiresAt),
		JoinedAt: b.Batch.Time, RequestedAutoSubscribe: join.AutoSubscribe,
	})
	return true
}

func (b *BatchBuilder) checkJoin(claims auth.Claims, grants auth.Grants, join protocol.Join) *protocol.Error {
	if !claims.ExpiresAt.After(b.Batch.Time) {
		return NewTokenExpiredError(claims)
	}
	if err := b.State.checkRestrictions(claims); err != nil {
		return err
	}
	if _, replaces := b.State.FindParticipant(claims.Identity); !replaces && len(b.State.sessions) >= protocol.MaxParticipants {
		return protocol.Errorf(protocol.CodeRoomFull, "room has %d participants", protocol.MaxParticipants)
	}
	for index, track := range join.Tracks {
		if err := b.checkNewTrack(claims.Identity, grants, join.Tracks[:index], track); err != nil {
			return err
		}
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
	case exists && publisher != identity || indexTrack(ownTracks, track.ID) >= 0:
		return protocol.Errorf(protocol.CodeTrackExists, "track id %s is in use", track.ID)
	case len(ownTracks) >= protocol.MaxTracksPerParticipant:
		return protocol.Errorf(protocol.CodeTooManyTracks, "session has %d tracks", len(ownTracks))
	default:
		return nil
	}
}

var eventTypeByAction = map[protocol.Action]protocol.EventType{
	protocol.ActionPublish:     protocol.EventPublished,
	protocol.ActionUnpublish:   protocol.EventUnpublished,
	protocol.ActionMute:        protocol.EventMuted,
	protocol.ActionUnmute:      protocol.EventUnmuted,
	protocol.ActionSubscribe:   protocol.EventSubscribed,
	protocol.ActionUnsubscribe: protocol.EventUnsubscribed,
	protocol.ActionLeave:       protocol.EventLeft,
}

// Request accepts or rejects a valid request. It decides nothing if the session has ended or the
// request is not its next one.
func (b *BatchBuilder) Request(hash SecretHash, request protocol.Request) (outcome protocol.Outcome, decided bool) {
	session, isNext := b.findRequester(hash, request.ID)
	if !isNext {
		return protocol.Outcome{}, false
	}
	if err := b.checkRequest(session, request); err != nil {
		return b.appendRejection(session, request.ID, err), true
	}
	event := protocol.Event{Type: eventTypeByAction[request.Action], Identity: session.Identity, RequestID: request.ID}
	switch request.Action {
	case protocol.ActionPublish:
		restriction, _ := b.State.findRestriction(session.Identity)
		event.Track = new(restriction.applyMutes(*request.Track))
	case protocol.ActionLeave:
		event.Reason = protocol.CodeSessionLeft
	case protocol.ActionUnmute:
		event.TrackID = request.TrackID
		b.liftMute(request.TrackID)
	default:
		event.TrackID = request.TrackID
	}
	b.appendEvent(event, nil)
	return protocol.Outcome{RequestID: request.ID, Sequence: b.State.Sequence}, true
}

// RejectRequest is Request with the outcome err.
func (b *BatchBuilder) RejectRequest(hash SecretHash, requestID uint64, err *protocol.Error) (outcome protocol.Outcome, decided bool) {
	session, isNext := b.findRequester(hash, requestID)
	if !isNext {
		return protocol.Outcome{}, false
	}
	return b.appendRejection(session, requestID, err), true
}

func (b *BatchBuilder) appendRejection(session *Session, requestID uint64, err *protocol.Error) protocol.Outcome {
	outcome := protocol.Outcome{RequestID: requestID, Error: err}
	b.appendRecord(Record{Rejection: &Rejection{Identity: session.Identity, Outcome: outcome}})
	return outcome
}

// findRequester returns the live session with hash, and whether requestID is its next one.
func (b *BatchBuilder) findRequester(hash SecretHash, requestID uint64) (session *Session, isNext bool) {
	session, live := b.State.FindSession(hash)
	return session, live && requestID == session.LastRequestID()+1
}

func (b *BatchBuilder) checkRequest(session *Session, request protocol.Request) *protocol.Error {
	track, publisher, exists := b.State.FindTrack(request.TrackID)
	switch request.Action {
	case protocol.ActionPublish:
		participant, _ := b.State.FindParticipant(session.Identity)
		return b.checkNewTrack(session.Identity, session.Grants, participant.Tracks, *request.Track)
	case protocol.ActionUnpublish, protocol.ActionMute, protocol.ActionUnmute:
		if publisher != session.Identity {
			return protocol.Errorf(protocol.CodeTrackNotFound, "session has no track %s", request.TrackID)
		}
		restriction, _ := b.State.findRestriction(publisher)
		if mute, _ := restriction.findMute(track.Kind); request.Action == protocol.ActionUnmute && request.Sequence < mute.Sequence {
			return protocol.Errorf(protocol.CodeMutedByModerator, "unmute predates the mute at event %d", mute.Sequence)
		}
	case protocol.ActionSubscribe, protocol.ActionUnsubscribe:
		if !session.Grants.Subscribe {
			return protocol.Errorf(protocol.CodePermissionDenied, "grants do not allow subscribing")
		}
		if !exists || publisher == session.Identity {
			return protocol.Errorf(protocol.CodeTrackNotFound, "no other participant has track %s", request.TrackID)
		}
	}
	return nil
}

// SetPresence records the presence of a live session if it differs from the stored one.
func (b *BatchBuilder) SetPresence(hash SecretHash, presence protocol.Presence) (changed bool) {
	session, live := b.State.FindSession(hash)
	if !live {
		return false
	}
	if participant, _ := b.State.FindParticipant(session.Identity); participant.Presence == presence {
		return false
	}
	b.appendEvent(protocol.Event{Type: protocol.EventPresence, Identity: session.Identity, Presence: presence}, nil)
	return true
}

// EndSession removes a session, if it is live, for reason.
func (b *BatchBuilder) EndSession(hash SecretHash, reason protocol.ErrorCode) {
	if session, live := b.State.FindSession(hash); live {
		b.removeParticipant(session.Identity, reason)
	}
}

func (b *BatchBuilder) removeParticipant(identity string, reason protocol.ErrorCode) {
	if _, live := b.State.FindParticipant(identity); live {
		b.appendEvent(protocol.Event{Type: protocol.EventLeft, Identity: identity, Reason: reason}, nil)
	}
}

func (b *BatchBuilder) appendEvent(event protocol.Event, credentials *Credentials) {
	before := b.State.Roster
	event.Sequence = before.Sequence + 1
	b.appendRecord(Record{Event: &event, Credentials: credentials})
	b.changes = append(b.changes, rosterChange{event: &event, before: before, after: b.State.Roster})
}

func (b *BatchBuilder) appendRecord(record Record) {
	if err := b.State.applyRecord(b.Batch.Time, record); err != nil {
		// Committing the record would make the room unloadable.
		panic(fmt.Sprintf("room: decided a record that does not apply: %v", err))
	}
	b.Batch.Records = append(b.Batch.Records, record)
}

// roundToStored returns t as it reads after encoding, so that a restored state equals the original.
func roundToStored(t time.Time) time.Time {
	return time.UnixMilli(t.UnixMilli())
}
