package client

import "github.com/wovenleaf/rsfu/protocol"

// Group returns the session's breakout group. Room has those of everyone, and OnEvent reports each change as protocol.EventGroups.
func (s *Session) Group() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.roster.Room.Groups.GetGroup(s.identity)
}

// EnterGroup moves the session's own participant to group, which its grants must list. In protocol.AllGroups every group
// receives it, and protocol.MainGroup returns it. Only the backend assigns other participants.
func (s *Session) EnterGroup(group string) *Call {
	if err := protocol.ValidateGroup(group); err != nil {
		return newFailedCall(protocol.Errorf(protocol.CodeInvalidMessage, "%v", err))
	}
	if err := s.messages.checkEnabled(); err != nil {
		return newFailedCall(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.submitRequestLocked(protocol.Request{Action: protocol.ActionEnterGroup, Group: group})
}

// pinAudience names the session's current group in a message that has no audience, so that the owner refuses it
// instead of delivering it to another group if an assignment commits first. It requires s.mutex.
func (s *Session) pinAudience(content protocol.MessageContent) protocol.MessageContent {
	self, _ := s.roster.FindParticipant(s.identity)
	if groups := s.roster.Room.Groups; content.Group == "" && content.To == nil && len(groups) > 0 && !self.Kind.IsHidden() {
		content.Group = groups.GetGroup(s.identity)
	}
	return content
}
