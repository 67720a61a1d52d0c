package room

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxQuotedIdentityBytes truncates an identity in a rejection, because a session stores its last rejections.
const maxQuotedIdentityBytes = 64

// checkAttributeGrants returns the rejection of a change by session that has a key which its grants do not list.
func checkAttributeGrants(session *Session, change protocol.AttributeChange) *protocol.Error {
	checkKeys := func(values protocol.Attributes, grantedKeys []string, target string) *protocol.Error {
		for _, key := range values.ListKeys() {
			if !slices.Contains(grantedKeys, key) {
				return protocol.Errorf(protocol.CodePermissionDenied, "grant attributes.%s does not list %s", target, key)
			}
		}
		return nil
	}
	grants := session.Grants.Attributes
	err := checkKeys(change.Room, grants.Room, "room")
	for _, identity := range change.ListIdentities() {
		if identity == session.Identity {
			err = cmp.Or(err, checkKeys(change.Participants[identity], grants.Own, "own"))
		} else {
			err = cmp.Or(err, checkKeys(change.Participants[identity], grants.Others, "others"))
		}
	}
	return err
}

// appendAttributeChange appends the event of a valid change by author, which is empty for the backend, or returns its rejection.
func (b *BatchBuilder) appendAttributeChange(author string, requestID uint64, change protocol.AttributeChange, admit Admit) *protocol.Error {
	effective, err := b.State.resolveAttributeChange(change)
	if err != nil {
		return err
	}
	if err := admit(); err != nil {
		return err
	}
	b.DataByteCount += change.GetCost() * protocol.BytesPerCostUnit
	b.appendEvent(protocol.Event{Type: protocol.EventAttributes, Identity: author, RequestID: requestID, Attributes: &effective}, nil)
	return nil
}

// resolveAttributeChange returns change without its deletions for absent identities, so that lowering every hand does
// not fail because somebody has just left. A hidden participant counts as absent.
func (s State) resolveAttributeChange(change protocol.AttributeChange) (effective protocol.AttributeChange, _ *protocol.Error) {
	if len(change.Room) > 0 {
		if err := roster.MergeAttributes(s.Room.Attributes, change.Room).CheckRoomLimits(); err != nil {
			return effective, err
		}
		effective.Room = change.Room
	}
	for _, identity := range change.ListIdentities() {
		values := change.Participants[identity]
		participant, isPresent := s.FindParticipant(identity)
		if !isPresent || participant.Kind.IsHidden() {
			if roster.MergeAttributes(nil, values) == nil {
				continue
			}
			quoted := strings.ToValidUTF8(identity[:min(len(identity), maxQuotedIdentityBytes)], "")
			return effective, protocol.Errorf(protocol.CodeParticipantNotFound, "room has no participant %s", quoted)
		}
		if err := roster.SetAttributes(participant, values, 0).Attributes.CheckParticipantLimits(); err != nil {
			return effective, err
		}
		if effective.Participants == nil {
			effective.Participants = map[string]protocol.Attributes{}
		}
		effective.Participants[identity] = values
	}
	return effective, s.checkAttributeCost(effective)
}

// inheritAttributes returns joining with the values that were set during the session that it replaces, so that a raised
// hand survives a page reload. The new token's values take precedence, and a value that would exceed a limit is omitted.
func inheritAttributes(joining, replaced protocol.Participant) protocol.Participant {
	for _, key := range append(replaced.Attributes.ListKeys(), protocol.NameKey) {
		sequence, wasSet := replaced.AttributeSequences[key]
		if !wasSet || roster.GetAttribute(joining, key) != "" {
			continue
		}
		next := roster.SetAttributes(joining, protocol.Attributes{key: roster.GetAttribute(replaced, key)}, sequence)
		if next.Attributes.CheckParticipantLimits() == nil {
			joining = next
		}
	}
	return joining
}

// deleteRoomAttributes keeps the attributes of a closed lesson from the next one.
func (b *BatchBuilder) deleteRoomAttributes() {
	deletions := protocol.Attributes{}
	for key := range b.State.Room.Attributes {
		deletions[key] = ""
	}
	if len(deletions) > 0 {
		b.appendEvent(protocol.Event{Type: protocol.EventAttributes, Attributes: &protocol.AttributeChange{Room: deletions}}, nil)
	}
}

// updateRoomInfoExpiry follows an event at the time now. An empty room retains its attributes and groups as long as its messages.
func (s *State) updateRoomInfoExpiry(now time.Time) {
	s.roomInfoExpiresAt = time.Time{}
	if s.IsEmpty() && len(s.Room.Attributes)+len(s.Room.Groups) > 0 {
		s.roomInfoExpiresAt = now.Add(messages.EmptyRoomRetention)
	}
}

// GetRoomAttributes returns the room's attributes unless they have expired at the time now. They must not be modified.
func (s State) GetRoomAttributes(now time.Time) protocol.Attributes {
	s.forgetExpiredRoomInfo(now)
	return s.Room.Attributes
}

func (s *State) forgetExpiredRoomInfo(now time.Time) {
	if !s.roomInfoExpiresAt.IsZero() && !s.roomInfoExpiresAt.After(now) {
		s.Room.Attributes, s.Room.Groups, s.roomInfoExpiresAt = nil, nil, time.Time{}
	}
}

// selectKeys returns the part of change whose keys are among keys, which may have protocol.AnyTopic, or nil if there is none.
func selectKeys(change protocol.AttributeChange, keys []string) *protocol.AttributeChange {
	selectValues := func(values protocol.Attributes) (selected protocol.Attributes) {
		for key, value := range values {
			if protocol.MatchesTopic(keys, key) {
				if selected == nil {
					selected = protocol.Attributes{}
				}
				selected[key] = value
			}
		}
		return selected
	}
	selected := protocol.AttributeChange{Room: selectValues(change.Room)}
	for identity, values := range change.Participants {
		if values = selectValues(values); values != nil {
			if selected.Participants == nil {
				selected.Participants = map[string]protocol.Attributes{}
			}
			selected.Participants[identity] = values
		}
	}
	if selected.CountKeys() == 0 {
		return nil
	}
	return &selected
}
