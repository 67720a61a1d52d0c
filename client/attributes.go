package client

import (
	"context"
	"strings"
	"unicode"

	"github.com/wovenleaf/rsfu/protocol"
)

// Room returns the state of the room itself. Like Participants, it can be ahead of OnEvent, which reports each change as
// protocol.EventAttributes or protocol.EventRecording. Its Attributes must not be modified.
func (s *Session) Room() protocol.RoomInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.roster.Room
}

// SetAttributes is ChangeAttributes for the session's own participant.
func (s *Session) SetAttributes(values protocol.Attributes) *Call {
	return s.ChangeAttributes(protocol.AttributeChange{Participants: map[string]protocol.Attributes{s.getIdentity(): values}})
}

// ChangeAttributes sets attributes of the room and of participants in one event, or sets none. An empty value deletes
// its key, and protocol.NameKey renames a participant. The session's grants must list each key.
func (s *Session) ChangeAttributes(change protocol.AttributeChange) *Call {
	if err := change.Validate(); err != nil {
		return newFailedCall(err)
	}
	if err := s.messages.checkEnabled(); err != nil {
		return newFailedCall(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.submitRequestLocked(protocol.Request{Action: protocol.ActionSetAttributes, Attributes: new(change.Clone())})
}

// FailRecording is Leave for a recorder that cannot continue. The backend gets the webhook recording.failed. The
// failure's Detail may be any text, and is shortened to fit.
func (s *Session) FailRecording(ctx context.Context, failure protocol.RecordingFailure) error {
	detail := strings.Join(strings.FieldsFunc(failure.Detail, unicode.IsControl), " ")
	failure.Detail = strings.ToValidUTF8(detail[:min(len(detail), protocol.MaxNameBytes)], "")
	if err := failure.Validate(); err != nil {
		return err
	}
	s.submitLeave(&failure)
	return s.waitForLeave(ctx)
}

// RequestSuccessor lets a second recorder join before this one leaves, and lists the room as a pending recording. The
// event protocol.EventSuccession with protocol.SuccessionStarted tells of that join.
func (s *Session) RequestSuccessor() *Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.submitRequestLocked(protocol.Request{Action: protocol.ActionRequestSuccessor})
}
