package chat

import (
	cryptorand "crypto/rand"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// GetTokenAttributes returns the attributes of the user's token, or nil if it changes none. A cluster whose upgrade is
// not finalized refuses a token that has any.
func (s Settings) GetTokenAttributes() protocol.Attributes {
	if s.AttributeChangesPerMinute == 0 {
		return nil
	}
	return protocol.Attributes{"role": "student"}
}

// GetAttributeGrants returns those of the user's token. They do not list the role.
func (s Settings) GetAttributeGrants() protocol.AttributeGrants {
	if s.AttributeChangesPerMinute == 0 {
		return protocol.AttributeGrants{}
	}
	return protocol.AttributeGrants{Own: []string{"hand", protocol.NameKey}, Others: []string{"hand"}, Room: []string{"spotlight"}}
}

// changeAttributes makes one random change. A tenth of them try to forge the role, and must be rejected.
func (u User) changeAttributes(session *client.Session) *client.Call {
	switch choice := u.Random.IntN(10); {
	case choice == 0:
		return session.SetAttributes(protocol.Attributes{"hand": "up", "role": "tutor"})
	case choice == 1:
		return session.SetAttributes(protocol.Attributes{protocol.NameKey: cryptorand.Text()})
	case choice < 4:
		// Some of these participants may have left when the change is decided.
		change := protocol.AttributeChange{Room: protocol.Attributes{"spotlight": cryptorand.Text()}, Participants: map[string]protocol.Attributes{}}
		for _, participant := range session.Participants() {
			if participant.Attributes["hand"] != "" {
				change.Participants[participant.Identity] = protocol.Attributes{"hand": ""}
			}
		}
		return session.ChangeAttributes(change)
	default:
		return session.SetAttributes(protocol.Attributes{"hand": []string{"up", "up", ""}[u.Random.IntN(3)]})
	}
}
