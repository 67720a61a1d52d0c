package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	// AnyTopic in a list of topics stands for all.
	AnyTopic = "*"
	// MaxTopicListBytes limits a list of topics, written with a comma between them.
	MaxTopicListBytes = 256
)

// Grants are what a participant may do.
type Grants struct {
	// Publish lists the kinds of track that the participant may publish.
	Publish   []TrackKind `json:"publish,omitempty"`
	Subscribe bool        `json:"subscribe,omitzero"`
	// Send lists the topics on which the participant may send messages, durable or lossy. It may have AnyTopic.
	Send []string `json:"send,omitempty"`
	// Attributes lists the keys that the participant may change.
	Attributes AttributeGrants `json:"attributes,omitzero"`
	// Groups lists the breakout groups that the participant may enter by itself, and send messages to. It may have AllGroups.
	Groups []string `json:"groups,omitempty"`
}

// CanEnter reports whether g allows entering group.
func (g Grants) CanEnter(group string) bool {
	return slices.Contains(g.Groups, group) || slices.Contains(g.Groups, AllGroups)
}

// CanSend reports whether g allows sending on topic.
func (g Grants) CanSend(topic string) bool {
	return MatchesTopic(g.Send, topic)
}

// MatchesTopic reports whether topics has topic or AnyTopic.
func MatchesTopic(topics []string, topic string) bool {
	return slices.Contains(topics, topic) || slices.Contains(topics, AnyTopic)
}

// CanPublish reports whether g allows publishing a track of kind.
func (g Grants) CanPublish(kind TrackKind) bool {
	return slices.Contains(g.Publish, kind)
}

// Validate checks the kinds in Publish, the topics in Send, the keys in Attributes and the names in Groups.
func (g Grants) Validate() error {
	return errors.Join(ValidateKinds("publish grant", g.Publish), ValidateTopicList("send grant", g.Send), g.Attributes.Validate(),
		ValidateTopicList("groups grant", g.Groups))
}

// ValidateTopicList checks the size of topics, and that each is a topic or AnyTopic. field names them in the error.
func ValidateTopicList(field string, topics []string) error {
	if byteCount := len(strings.Join(topics, ",")); byteCount > MaxTopicListBytes {
		return fmt.Errorf("%s has %d bytes, the limit is %d", field, byteCount, MaxTopicListBytes)
	}
	for _, topic := range topics {
		if err := ValidateTopic(topic); err != nil && topic != AnyTopic {
			return fmt.Errorf("%s: %w", field, err)
		}
	}
	return nil
}

// ValidateKinds checks that kinds are known and distinct. field names them in the error.
func ValidateKinds(field string, kinds []TrackKind) error {
	for index, kind := range kinds {
		if err := kind.Validate(); err != nil {
			return fmt.Errorf("%s: %w", field, err)
		}
		if slices.Contains(kinds[:index], kind) {
			return fmt.Errorf("%s lists %s twice", field, kind)
		}
	}
	return nil
}
