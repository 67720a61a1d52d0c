package room

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/protocol"
)

// ChangesGroups reports whether a is ModerationReplaceGroups or ModerationUpdateGroups.
func (a ModerationAction) ChangesGroups() bool {
	return a == ModerationReplaceGroups || a == ModerationUpdateGroups
}

// GetGroups returns the room's groups unless they have expired at the time now. They must not be modified.
func (s State) GetGroups(now time.Time) protocol.Groups {
	s.forgetExpiredRoomInfo(now)
	return s.Room.Groups
}

// assignGroups decides a command for which ModerationAction.ChangesGroups holds. It returns the number of sessions whose
// group changes. A command that changes nothing has an event only in an empty room with groups, whose expiry that postpones.
func (b *BatchBuilder) assignGroups(command Moderation) (sessionCount uint64, _ *protocol.Error) {
	targets := command.Groups.IndexByIdentity()
	if command.Action == ModerationReplaceGroups {
		for identity := range b.State.Room.Groups {
			targets[identity] = targets.GetGroup(identity)
		}
	}
	changes, err := b.State.listGroupChanges(targets)
	if err != nil || len(changes) == 0 && (!b.State.IsEmpty() || len(b.State.Room.Groups) == 0) {
		return 0, err
	}
	b.appendGroupChanges(protocol.Event{GroupChanges: changes})
	for _, change := range changes {
		if _, isLive := b.State.SearchIdentity(change.Identity); isLive {
			sessionCount++
		}
	}
	return sessionCount, nil
}

// enterGroup decides a request with protocol.ActionEnterGroup.
func (b *BatchBuilder) enterGroup(session *Session, request protocol.Request) protocol.Outcome {
	changes, err := b.State.listGroupChanges(protocol.Groups{session.Identity: request.Group})
	if err = cmp.Or(b.State.CheckFinalized(), b.State.checkGroupGrant(session, request.Group), err); err != nil {
		return b.appendRejection(session, request.ID, err)
	}
	b.appendGroupChanges(protocol.Event{Identity: session.Identity, RequestID: request.ID, GroupChanges: changes})
	return protocol.Outcome{RequestID: request.ID, Sequence: b.State.Sequence}
}

func (s State) checkGroupGrant(session *Session, group string) *protocol.Error {
	switch {
	case s.isHidden(session.Identity):
		return protocol.Errorf(protocol.CodePermissionDenied, "a hidden participant receives every group, and cannot enter one")
	case !session.Grants.CanEnter(group):
		return protocol.Errorf(protocol.CodePermissionDenied, "grant groups does not list %s", group)
	default:
		return nil
	}
}

// listGroupChanges returns the entries of targets that differ from the room's groups, sorted by identity.
func (s State) listGroupChanges(targets protocol.Groups) (changes []protocol.GroupChange, _ *protocol.Error) {
	for _, identity := range slices.Sorted(maps.Keys(targets)) {
		if previous := s.Room.Groups.GetGroup(identity); previous != targets[identity] {
			changes = append(changes, protocol.GroupChange{Identity: identity, Group: targets[identity], PreviousGroup: previous})
		}
	}
	return changes, s.Room.Groups.Apply(changes).CheckLimits()
}

func (b *BatchBuilder) appendGroupChanges(event protocol.Event) {
	event.Type = protocol.EventGroups
	b.GroupChangeCount += len(event.GroupChanges)
	b.appendEvent(event, nil)
}

// addressMessage returns content with the Group of its audience, or the rejection of a message that would leave its
// sender's group. sender is empty for the backend.
func (s State) addressMessage(sender string, content protocol.MessageContent) (protocol.MessageContent, *protocol.Error) {
	groups, ownGroup := s.Room.Groups, s.Room.Groups.GetGroup(sender)
	if sender == "" || s.isHidden(sender) {
		ownGroup = protocol.AllGroups
	}
	mayAddress := func(group string) bool {
		return ownGroup == protocol.AllGroups || group == ownGroup || s.mayEnter(sender, group) || len(groups) == 0 && group == protocol.AllGroups
	}
	for _, recipient := range content.To {
		// A member may always write to someone who addresses its group or could enter it, such as its tutor.
		if group := groups.GetGroup(recipient); !mayAddress(group) && group != protocol.AllGroups && !s.mayEnter(recipient, ownGroup) {
			return content, protocol.Errorf(protocol.CodeNotInGroup, "a recipient is in group %s, and the sender in %s", group, ownGroup)
		}
	}
	if content.Group == "" && content.To == nil && len(groups) > 0 {
		content.Group = ownGroup
	}
	if content.Group != "" && !mayAddress(content.Group) {
		return content, protocol.Errorf(protocol.CodeNotInGroup, "message is for group %s, and its sender is in %s", content.Group, ownGroup)
	}
	if content.Group == protocol.AllGroups {
		content.Group = ""
	}
	return content, nil
}

// mayEnter reports whether identity has a visible session whose grants allow group.
func (s State) mayEnter(identity, group string) bool {
	index, isLive := s.SearchIdentity(identity)
	return isLive && s.checkGroupGrant(s.sessions[index], group) == nil
}

func encodeGroupChange(change protocol.GroupChange) *roompb.GroupChange {
	return &roompb.GroupChange{Identity: change.Identity, Group: change.Group, PreviousGroup: change.PreviousGroup}
}

func decodeGroupChange(stored *roompb.GroupChange) protocol.GroupChange {
	return protocol.GroupChange{Identity: stored.Identity, Group: stored.Group, PreviousGroup: stored.PreviousGroup}
}
