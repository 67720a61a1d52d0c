package room

import "github.com/wovenleaf/rsfu/protocol"

var eventTypeByAction = map[protocol.Action]protocol.EventType{
	protocol.ActionPublish:     protocol.EventPublished,
	protocol.ActionUnpublish:   protocol.EventUnpublished,
	protocol.ActionMute:        protocol.EventMuted,
	protocol.ActionUnmute:      protocol.EventUnmuted,
	protocol.ActionSubscribe:   protocol.EventSubscribed,
	protocol.ActionUnsubscribe: protocol.EventUnsubscribed,
	protocol.ActionLeave:       protocol.EventLeft,

	protocol.ActionRequestSuccessor: protocol.EventSuccession,
}

// Request accepts or rejects a valid request. It decides nothing if the session has ended or the
// request is not its next one.
func (b *BatchBuilder) Request(hash SecretHash, request protocol.Request) (outcome protocol.Outcome, decided bool) {
	session, isNext := b.findRequester(hash, request.ID)
	if !isNext {
		return protocol.Outcome{}, false
	}
	if request.Action == protocol.ActionEnterGroup {
		return b.enterGroup(session, request), true
	}
	if err := b.checkRequest(session, request); err != nil {
		return b.appendRejection(session, request.ID, err), true
	}
	if err := b.State.checkRequestCost(session.Identity, request); err != nil {
		return b.appendRejection(session, request.ID, err), true
	}
	event := protocol.Event{Type: eventTypeByAction[request.Action], Identity: session.Identity, RequestID: request.ID}
	outcome = protocol.Outcome{RequestID: request.ID, Sequence: b.State.Sequence + 1}
	switch request.Action {
	case protocol.ActionPublish:
		restriction, _ := b.State.findRestriction(session.Identity)
		event.Track = new(restriction.applyMutes(b.State.resolveCodec(*request.Track)))
	case protocol.ActionLeave:
		event.Reason = protocol.CodeSessionLeft
		b.appendLeave(event, request.Failure)
		return outcome, true
	case protocol.ActionRequestSuccessor:
		event.Succession = protocol.SuccessionRequested
	case protocol.ActionUnmute:
		event.TrackID = request.TrackID
		b.liftMute(request.TrackID)
	default:
		event.TrackID = request.TrackID
	}
	b.appendEvent(event, nil)
	return outcome, true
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
	case protocol.ActionRequestSuccessor:
		if participant, _ := b.State.FindParticipant(session.Identity); participant.Kind != protocol.ParticipantRecorder {
			return protocol.Errorf(protocol.CodePermissionDenied, "only a recorder has a successor")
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
