package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// NameKey is the key of an AttributeChange that sets Participant.Name. It is not among Participant.Attributes.
const NameKey = "name"

// Limits of attributes. A size is that of the keys and values together.
const (
	MaxParticipantAttributes     = 32
	MaxParticipantAttributeBytes = 2 << 10
	MaxRoomAttributes            = 128
	MaxRoomAttributeBytes        = 32 << 10
	// MaxAttributeChangeBytes limits AttributeChange.CountBytes, and MaxAttributeChangeKeys the keys of all its targets together.
	MaxAttributeChangeBytes = 32 << 10
	MaxAttributeChangeKeys  = 512
	// MaxAttributeGrantBytes limits the three lists of AttributeGrants together, written with a comma between the keys.
	MaxAttributeGrantBytes = 256
)

// Final rejections of ActionSetAttributes.
const (
	// CodeAttributesTooLarge means that the change, or the attributes that would result from it, exceed a limit.
	CodeAttributesTooLarge ErrorCode = "attributes_too_large"
	// CodeParticipantNotFound rejects a value for an identity that is not in the room.
	CodeParticipantNotFound ErrorCode = "participant_not_found"
)

// Attributes are the application's facts about a participant or a room. In a change, the empty value deletes its key.
type Attributes map[string]string

// AttributeChange sets attributes of the room and of any number of participants in one event. Other keys keep their values.
type AttributeChange struct {
	Room Attributes `json:"room,omitempty"`
	// Participants is indexed by identity.
	Participants map[string]Attributes `json:"participants,omitempty"`
}

// AttributeGrants list the keys that a participant may set or delete. There is no wildcard, so a key that no grant
// names, such as a role, comes only from a token or from the backend.
type AttributeGrants struct {
	// Own are keys of the participant itself, Others keys of every other participant, and Room keys of the room.
	Own    []string `json:"own,omitempty"`
	Others []string `json:"others,omitempty"`
	Room   []string `json:"room,omitempty"`
}

// ListKeys returns the keys of all three lists.
func (g AttributeGrants) ListKeys() []string {
	return slices.Concat(g.Own, g.Others, g.Room)
}

// Validate checks the size of the lists and the syntax of their keys.
func (g AttributeGrants) Validate() error {
	keys := g.ListKeys()
	if byteCount := len(strings.Join(keys, ",")); byteCount > MaxAttributeGrantBytes {
		return fmt.Errorf("attributes grant has %d bytes, the limit is %d", byteCount, MaxAttributeGrantBytes)
	}
	for _, key := range keys {
		if err := ValidateAttributeKey(key); err != nil {
			return fmt.Errorf("attributes grant: %w", err)
		}
	}
	return nil
}

// ValidateAttributeKey checks the syntax of a key, which is that of a topic.
func ValidateAttributeKey(key string) error {
	if !topicPattern.MatchString(key) {
		return fmt.Errorf("attribute key %.80q does not match %s", key, topicPattern)
	}
	return nil
}

// ListKeys returns the sorted keys.
func (a Attributes) ListKeys() []string {
	return slices.Sorted(maps.Keys(a))
}

// CountBytes returns the size of the keys and values together.
func (a Attributes) CountBytes() (byteCount int) {
	for key, value := range a {
		byteCount += len(key) + len(value)
	}
	return byteCount
}

// CheckParticipantLimits returns the rejection of a as the attributes of one participant, or nil.
func (a Attributes) CheckParticipantLimits() *Error {
	return a.checkLimits("participant", MaxParticipantAttributes, MaxParticipantAttributeBytes)
}

// CheckRoomLimits returns the rejection of a as the attributes of a room, or nil.
func (a Attributes) CheckRoomLimits() *Error {
	return a.checkLimits("room", MaxRoomAttributes, MaxRoomAttributeBytes)
}

func (a Attributes) checkLimits(target string, maxKeyCount, maxByteCount int) *Error {
	if len(a) > maxKeyCount {
		return Errorf(CodeAttributesTooLarge, "%s would have %d attributes, the limit is %d", target, len(a), maxKeyCount)
	}
	if byteCount := a.CountBytes(); byteCount > maxByteCount {
		return Errorf(CodeAttributesTooLarge, "%s would have %d bytes of attributes, the limit is %d", target, byteCount, maxByteCount)
	}
	return nil
}

// Validate checks the syntax of the keys and values. JSON would make most control characters six times as long, and
// a Welcome with such values could exceed MaxMessageBytes.
func (a Attributes) Validate() error {
	isForbidden := func(character rune) bool {
		return unicode.IsControl(character) && !strings.ContainsRune("\t\n\r", character)
	}
	for _, key := range a.ListKeys() {
		if err := ValidateAttributeKey(key); err != nil {
			return err
		}
		if !utf8.ValidString(a[key]) || strings.ContainsFunc(a[key], isForbidden) {
			return fmt.Errorf("attribute %s must be UTF-8 without control characters other than tabs and line breaks", key)
		}
	}
	return nil
}

// ListIdentities returns the sorted identities of c.Participants.
func (c AttributeChange) ListIdentities() []string {
	return slices.Sorted(maps.Keys(c.Participants))
}

// Clone returns a copy that shares no map with c.
func (c AttributeChange) Clone() AttributeChange {
	c.Room, c.Participants = maps.Clone(c.Room), maps.Clone(c.Participants)
	for identity, attributes := range c.Participants {
		c.Participants[identity] = maps.Clone(attributes)
	}
	return c
}

// CountBytes returns the size of the identities, keys and values together.
func (c AttributeChange) CountBytes() int {
	byteCount := c.Room.CountBytes()
	for identity, attributes := range c.Participants {
		byteCount += len(identity) + attributes.CountBytes()
	}
	return byteCount
}

// CountKeys returns the number of keys of all targets together.
func (c AttributeChange) CountKeys() int {
	keyCount := len(c.Room)
	for _, attributes := range c.Participants {
		keyCount += len(attributes)
	}
	return keyCount
}

// GetCost returns what the change counts toward the rate limit of durable messages.
func (c AttributeChange) GetCost() int {
	// A key costs storage and time even if it is short.
	const keyOverheadBytes = 16
	return 1 + (c.CountBytes()+keyOverheadBytes*c.CountKeys())/BytesPerCostUnit
}

// Validate checks what does not depend on the room's state. The error has CodeAttributesTooLarge or CodeInvalidMessage.
func (c AttributeChange) Validate() *Error {
	if keyCount, byteCount := c.CountKeys(), c.CountBytes(); keyCount > MaxAttributeChangeKeys || byteCount > MaxAttributeChangeBytes {
		return Errorf(CodeAttributesTooLarge, "change has %d keys and %d bytes, the limits are %d and %d",
			keyCount, byteCount, MaxAttributeChangeKeys, MaxAttributeChangeBytes)
	}
	if err := c.validateFields(); err != nil {
		return Errorf(CodeInvalidMessage, "%v", err)
	}
	return nil
}

func (c AttributeChange) validateFields() error {
	if c.CountKeys() == 0 {
		return errors.New("change has no attribute, expected at least one in room or participants")
	}
	for _, identity := range c.ListIdentities() {
		attributes := c.Participants[identity]
		if err := errors.Join(ValidateName("identity", identity), attributes.Validate()); err != nil {
			return err
		}
		if len(attributes) == 0 {
			return fmt.Errorf("change has no attribute for identity %q", identity)
		}
		if name := attributes[NameKey]; name != "" {
			if err := ValidateName(NameKey, name); err != nil {
				return err
			}
		}
	}
	return c.Room.Validate()
}

// validateAttributeChange is AttributeChange.Validate for a field that may be missing.
func validateAttributeChange(change *AttributeChange) error {
	if change == nil {
		return errors.New("set_attributes request has no attributes")
	}
	if err := change.Validate(); err != nil {
		return errors.New(err.Message)
	}
	return nil
}
