package room

import (
	"fmt"
	"slices"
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
}

// BeginBatch starts the batch that follows s.
func (s State) BeginBatch(epoch int64, now time.Time) *BatchBuilder {
	builder := &BatchBuilder{Batch: Batch{Epoch: epoch, Time: roundToStored(now)}, State: s}
	builder.State.startBatch(builder.Batch)
	return builder
}

// Join creates a session or records why it is refused. It does nothing if hash is known.
func (b *BatchBuilder) Join(hash SecretHash, claims auth.Claims, join protocol.Join) {
	_, live := b.State.FindSession(hash)
	if _, ended := b.State.FindEndedSession(hash); live || ended {
		return
	}
	if err := b.checkJoin(claims, join); err != nil {
		b.appendRecord(Record{Refusal: &EndedSession{SecretHash: hash, Reason: *err, ExpiresAt: b.Batch.Time}})
		return
	}
	event := protocol.Event{Type: protocol.EventJoined, Identity: claims.Identity, Participant: &protocol.Participant{
		Identity:      claims.Identity,
		SessionID:     hash.DeriveSessionID(),
		Name:          claims.Name,
		Presence:      protocol.PresenceConnected,
		Tracks:        append([]protocol.Track(nil), join.Tracks...),
		AutoSubscribe: join.AutoSubscribe && claims.Grants.Subscribe,
	}}
	if _, exists := b.State.FindParticipant(claims.Identity); exists {
		event.Type = protocol.EventReplaced
	}
	b.appendEvent(event, &Credentials{SecretHash: hash, Grants: claims.Grants, TokenExpiry: roundToStored(claims.ExpiresAt)})
}

func (b *BatchBuilder) checkJoin(claims auth.Claims, join protocol.Join) *protocol.Error {
	if !claims.ExpiresAt.After(b.Batch.Time) {
		return NewTokenExpiredError(claims)
	}
	if _, replaces := b.State.FindParticipant(claims.Identity); !replaces && len(b.State.sessions) >= protocol.MaxParticipants {
		return protocol.Errorf(protocol.CodeRoomFull, "room has %d participants", protocol.MaxParticipants)
	}
	for index, track := range join.Tracks {
		if err := b.checkNewTrack(claims.Identity, claims.Grants, join.Tracks[:index], track); err != nil {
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
	case !slices.Contains(grants.Publish, track.Kind):
		return protocol.Errorf(protocol.CodePermissionDenied, "token does not grant publishing %s", track.Kind)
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
	session, live := b.State.FindSession(hash)
	if !live || request.ID != session.LastRequestID()+1 {
		return protocol.Outcome{}, false
	}
	if err := b.checkRequest(session, request); err != nil {
		outcome = protocol.Outcome{RequestID: request.ID, Error: err}
		b.appendRecord(Record{Rejection: &Rejection{Identity: session.Identity, Outcome: outcome}})
		return outcome, true
	}
	event := protocol.Event{Type: eventTypeByAction[request.Action], Identity: session.Identity, RequestID: request.ID}
	switch request.Action {
	case protocol.ActionPublish:
		event.Track = request.Track
	case protocol.ActionLeave:
		event.Reason = protocol.CodeSessionLeft
	default:
		event.TrackID = request.TrackID
	}
	b.appendEvent(event, nil)
	return protocol.Outcome{RequestID: request.ID, Sequence: b.State.Sequence}, true
}

func (b *BatchBuilder) checkRequest(session *Session, request protocol.Request) *protocol.Error {
	_, publisher, exists := b.State.FindTrack(request.TrackID)
	switch request.Action {
	case protocol.ActionPublish:
		participant, _ := b.State.FindParticipant(session.Identity)
		return b.checkNewTrack(session.Identity, session.Grants, participant.Tracks, *request.Track)
	case protocol.ActionUnpublish, protocol.ActionMute, protocol.ActionUnmute:
		if publisher != session.Identity {
			return protocol.Errorf(protocol.CodeTrackNotFound, "session has no track %s", request.TrackID)
		}
	case protocol.ActionSubscribe, protocol.ActionUnsubscribe:
		if !session.Grants.Subscribe {
			return protocol.Errorf(protocol.CodePermissionDenied, "token does not grant subscribing")
		}
		if !exists || publisher == session.Identity {
			return protocol.Errorf(protocol.CodeTrackNotFound, "no other participant has track %s", request.TrackID)
		}
	}
	return nil
}

// SetPresence records the presence of a live session if it differs from the stored one.
func (b *BatchBuilder) SetPresence(hash SecretHash, presence protocol.Presence) {
	session, live := b.State.FindSession(hash)
	if !live {
		return
	}
	if participant, _ := b.State.FindParticipant(session.Identity); participant.Presence != presence {
		b.appendEvent(protocol.Event{Type: protocol.EventPresence, Identity: session.Identity, Presence: presence}, nil)
	}
}

// EndSession removes a session, if it is live, for reason.
func (b *BatchBuilder) EndSession(hash SecretHash, reason protocol.ErrorCode) {
	if session, live := b.State.FindSession(hash); live {
		b.appendEvent(protocol.Event{Type: protocol.EventLeft, Identity: session.Identity, Reason: reason}, nil)
	}
}

func (b *BatchBuilder) appendEvent(event protocol.Event, credentials *Credentials) {
	event.Sequence = b.State.Sequence + 1
	b.appendRecord(Record{Event: &event, Credentials: credentials})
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
