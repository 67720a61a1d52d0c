package room

import (
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/protocol"
)

func encodeAttributeChange(change *protocol.AttributeChange) *roompb.AttributeChange {
	return &roompb.AttributeChange{
		Room: change.Room,
		Participants: convertAll(change.ListIdentities(), func(identity string) *roompb.ParticipantAttributes {
			return &roompb.ParticipantAttributes{Identity: identity, Attributes: change.Participants[identity]}
		}),
	}
}

func decodeAttributeChange(stored *roompb.AttributeChange) *protocol.AttributeChange {
	change := &protocol.AttributeChange{Room: stored.Room}
	if len(stored.Participants) > 0 {
		change.Participants = make(map[string]protocol.Attributes, len(stored.Participants))
	}
	for _, participant := range stored.Participants {
		change.Participants[participant.Identity] = participant.Attributes
	}
	return change
}

// encodeAttributeGrants returns nil for grants without a key.
func encodeAttributeGrants(grants protocol.AttributeGrants) *roompb.AttributeGrants {
	if len(grants.ListKeys()) == 0 {
		return nil
	}
	return &roompb.AttributeGrants{Own: grants.Own, Others: grants.Others, Room: grants.Room}
}

func decodeAttributeGrants(stored *roompb.AttributeGrants) protocol.AttributeGrants {
	return protocol.AttributeGrants{Own: stored.GetOwn(), Others: stored.GetOthers(), Room: stored.GetRoom()}
}
