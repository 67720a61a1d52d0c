package roster

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// applyAttributes replaces r.participants and the maps that change, and never modifies them.
func (r *Roster) applyAttributes(change protocol.AttributeChange) (valid bool) {
	r.Room.Attributes = MergeAttributes(r.Room.Attributes, change.Room)
	if len(change.Participants) > 0 {
		r.participants = slices.Clone(r.participants)
	}
	for identity, values := range change.Participants {
		index, found := r.SearchIdentity(identity)
		if !found {
			return false
		}
		r.participants[index] = new(SetAttributes(*r.participants[index], values, r.Sequence))
	}
	return true
}

// SetAttributes returns participant after the event at sequence has set values.
func SetAttributes(participant protocol.Participant, values protocol.Attributes, sequence uint64) protocol.Participant {
	sequences := maps.Collect(maps.All(participant.AttributeSequences))
	for key, value := range values {
		if value == "" {
			delete(sequences, key)
		} else if value != GetAttribute(participant, key) {
			sequences[key] = sequence
		}
	}
	if name, isRenamed := values[protocol.NameKey]; isRenamed {
		participant.Name, values = name, maps.Clone(values)
		delete(values, protocol.NameKey)
	}
	participant.Attributes, participant.AttributeSequences = MergeAttributes(participant.Attributes, values), nilIfEmpty(sequences)
	return participant
}

// GetAttribute returns the value of key, which may be protocol.NameKey, or "" if participant has none.
func GetAttribute(participant protocol.Participant, key string) string {
	if key == protocol.NameKey {
		return participant.Name
	}
	return participant.Attributes[key]
}

// MergeAttributes returns current with values, whose empty ones delete their keys. The result is nil if no key remains.
func MergeAttributes(current, values protocol.Attributes) protocol.Attributes {
	if len(values) == 0 {
		return current
	}
	merged := make(protocol.Attributes, len(current)+len(values))
	maps.Copy(merged, current)
	maps.Copy(merged, values)
	maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
	return nilIfEmpty(merged)
}

func nilIfEmpty[Map ~map[string]Value, Value any](items Map) Map {
	if len(items) == 0 {
		return nil
	}
	return items
}
