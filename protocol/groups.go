package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// This file defines breakout groups. Every identity is in exactly one group, which decides whose media and messages it receives.

// Reserved group names.
const (
	// MainGroup has every identity that is assigned to no other group.
	MainGroup = "main"
	// AllGroups as a participant's group makes every group receive it, while it receives MainGroup. As the group of a
	// message it addresses everyone, and in Grants.Groups it stands for every name.
	AllGroups = "*"
)

// Limits of a room's Groups. The size is that of the identities and of their groups' names together.
const (
	MaxAssignedIdentities = 512
	MaxAssignmentBytes    = 32 << 10
)

// Final rejections that concern groups.
const (
	// CodeAssignmentTooLarge means that the room's Groups would exceed a limit.
	CodeAssignmentTooLarge ErrorCode = "assignment_too_large"
	// CodeNotInGroup rejects a message for a group, or for a member of one, that its sender may not address.
	CodeNotInGroup ErrorCode = "not_in_group"
)

// Groups has the group of each identity that is not in MainGroup. An identity need not be in the room.
type Groups map[string]string

// GroupMembers lists identities by group. It is the form of Groups in the admin API, and may name MainGroup.
type GroupMembers map[string][]string

// GroupChange is the part of an EventGroups that concerns one identity.
type GroupChange struct {
	Identity      string `json:"identity"`
	Group         string `json:"group"`
	PreviousGroup string `json:"previous_group"`
}

// GetReceivedGroup returns the group whose media and messages a member of group receives.
func GetReceivedGroup(group string) string {
	if group == AllGroups {
		return MainGroup
	}
	return group
}

// GetGroup returns the group of identity.
func (g Groups) GetGroup(identity string) string {
	return cmp.Or(g[identity], MainGroup)
}

// Reaches reports whether the groups let the visible participant receiver get the media of sender.
func (g Groups) Reaches(sender, receiver string) bool {
	return len(g) == 0 || g[sender] == AllGroups || g.GetGroup(sender) == GetReceivedGroup(g.GetGroup(receiver))
}

// Apply returns g after changes, or nil if everyone is then in MainGroup. It does not modify g.
func (g Groups) Apply(changes []GroupChange) Groups {
	next := make(Groups, len(g)+len(changes))
	maps.Copy(next, g)
	for _, change := range changes {
		if next[change.Identity] = change.Group; change.Group == MainGroup {
			delete(next, change.Identity)
		}
	}
	if len(next) == 0 {
		return nil
	}
	return next
}

// ListMembers returns the sorted identities of each group, or nil if g is empty.
func (g Groups) ListMembers() (members GroupMembers) {
	for _, identity := range slices.Sorted(maps.Keys(g)) {
		if members == nil {
			members = GroupMembers{}
		}
		members[g[identity]] = append(members[g[identity]], identity)
	}
	return members
}

// CheckLimits returns the rejection of g as the groups of a room, or nil.
func (g Groups) CheckLimits() *Error {
	if byteCount := Attributes(g).CountBytes(); len(g) > MaxAssignedIdentities || byteCount > MaxAssignmentBytes {
		return Errorf(CodeAssignmentTooLarge, "groups would have %d identities and %d bytes, the limits are %d and %d",
			len(g), byteCount, MaxAssignedIdentities, MaxAssignmentBytes)
	}
	return nil
}

// IndexByIdentity returns the group of each listed identity. Unlike a room's Groups, the result keeps those of MainGroup.
func (m GroupMembers) IndexByIdentity() Groups {
	groups := Groups{}
	for group, identities := range m {
		for _, identity := range identities {
			groups[identity] = group
		}
	}
	return groups
}

// Validate checks what does not depend on the room's state. The error has CodeAssignmentTooLarge or CodeInvalidMessage.
func (m GroupMembers) Validate() *Error {
	if err := m.validateFields(); err != nil {
		return Errorf(CodeInvalidMessage, "%v", err)
	}
	return m.IndexByIdentity().CheckLimits()
}

func (m GroupMembers) validateFields() error {
	if m == nil {
		return errors.New("groups are null, expected an object with the identities of each group")
	}
	groups := Groups{}
	for _, group := range slices.Sorted(maps.Keys(m)) {
		if err := ValidateGroup(group); err != nil {
			return err
		}
		for _, identity := range m[group] {
			if err := ValidateName("identity", identity); err != nil {
				return err
			}
			if other, isRepeated := groups[identity]; isRepeated {
				return fmt.Errorf("identity %q is listed in group %s and again in group %s", identity, other, group)
			}
			groups[identity] = group
		}
	}
	return nil
}

// ValidateGroup checks that group is AllGroups or has the syntax of a topic.
func ValidateGroup(group string) error {
	if group != AllGroups && !topicPattern.MatchString(group) {
		return fmt.Errorf("group %.80q is not %s and does not match %s", group, AllGroups, topicPattern)
	}
	return nil
}
