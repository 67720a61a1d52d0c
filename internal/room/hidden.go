package room

import (
	"slices"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

// ListParticipantsFor returns the participants that identity may know of: the visible ones and itself.
func (s State) ListParticipantsFor(identity string) []protocol.Participant {
	return slices.DeleteFunc(s.Participants(), func(participant protocol.Participant) bool {
		return participant.Kind.IsHidden() && participant.Identity != identity
	})
}

// CountVisibleParticipants returns the number of participants that are not hidden.
func (s State) CountVisibleParticipants() int {
	return s.countOthers("", "")
}

// countOthers returns the number of participants of kind, except for identity.
func (s State) countOthers(identity string, kind protocol.ParticipantKind) (count int) {
	for participant := range s.ParticipantsOfKind(kind) {
		if participant.Identity != identity {
			count++
		}
	}
	return count
}

// isHidden reports whether identity has the session of a hidden participant.
func (s State) isHidden(identity string) bool {
	participant, _ := s.FindParticipant(identity)
	return participant.Kind.IsHidden()
}

// checkCapacity returns the refusal of a join for which the room has no space. Each kind has its own limit, so that
// CodeRoomFull tells nothing about hidden participants.
func (s State) checkCapacity(claims auth.Claims) *protocol.Error {
	visibleCount := s.countOthers(claims.Identity, "")
	switch {
	case !claims.Kind.IsHidden() && visibleCount >= protocol.MaxParticipants:
		return protocol.Errorf(protocol.CodeRoomFull, "room has %d participants", protocol.MaxParticipants)
	case claims.Kind.IsHidden() && visibleCount == 0:
		return protocol.Errorf(protocol.CodeRoomEmpty, "room has no visible participant")
	case claims.Kind == protocol.ParticipantHidden && s.countOthers(claims.Identity, claims.Kind) >= protocol.MaxHiddenParticipants:
		return protocol.Errorf(protocol.CodeRoomFull, "room has %d hidden participants", protocol.MaxHiddenParticipants)
	case claims.Kind == protocol.ParticipantRecorder:
		return s.checkRecorder()
	default:
		return nil
	}
}

// endSessionOfOtherKind ends a session that a join with claims displaces, but that protocol.EventReplaced cannot
// end, because that event has one audience.
func (b *BatchBuilder) endSessionOfOtherKind(claims auth.Claims) {
	if previous, found := b.State.FindParticipant(claims.Identity); found && previous.Kind != claims.Kind {
		b.appendEvent(protocol.Event{Type: protocol.EventLeft, Identity: claims.Identity, Reason: protocol.CodeSessionReplaced}, nil)
	}
}

// endHiddenSessionsIfAlone follows the end of a session for lastReason. Hidden participants do not keep a room open.
func (b *BatchBuilder) endHiddenSessionsIfAlone(lastReason protocol.ErrorCode) {
	if b.State.CountVisibleParticipants() > 0 {
		return
	}
	reason := protocol.CodeRoomEmpty
	if lastReason == protocol.CodeRoomClosed {
		reason = lastReason
	}
	for _, session := range b.State.sessions {
		b.appendEvent(protocol.Event{Type: protocol.EventLeft, Identity: session.Identity, Reason: reason}, nil)
		b.getLastChange().lastVisibleReason = lastReason
	}
}

// restrictToKind returns grants without what a participant of kind may never do.
func restrictToKind(grants protocol.Grants, kind protocol.ParticipantKind) protocol.Grants {
	if kind.IsHidden() {
		grants.Publish = nil
	}
	return grants
}
