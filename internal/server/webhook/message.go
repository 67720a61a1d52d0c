package webhook

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// Message is the body of a webhook. docs/webhooks.md describes its fields.
type Message struct {
	Type      room.WebhookType `json:"type"`
	Timestamp time.Time        `json:"timestamp"`
	Data      Data             `json:"data"`
}

// Data has the fields of a room.Webhook, and names its room.
type Data struct {
	Room         string `json:"room"`
	RoomInstance int64  `json:"room_instance"`
	Number       uint64 `json:"number"`
	Sequence     uint64 `json:"sequence"`
	Cell         string `json:"cell,omitempty"`
	// Losses is set in a WebhooksLost message.
	Losses []Loss `json:"losses,omitempty"`

	Identity  string                   `json:"identity,omitempty"`
	SessionID string                   `json:"session_id,omitempty"`
	Name      string                   `json:"name,omitempty"`
	Reason    protocol.ErrorCode       `json:"reason,omitempty"`
	Track     *protocol.Track          `json:"track,omitempty"`
	MutedBy   room.MuteSource          `json:"muted_by,omitempty"`
	Kind      protocol.ParticipantKind `json:"kind,omitempty"`
	Detail    string                   `json:"detail,omitempty"`
	Quality   *room.QualityReport      `json:"quality,omitempty"`

	Attributes   *protocol.AttributeChange `json:"attributes,omitempty"`
	GroupChanges []protocol.GroupChange    `json:"group_changes,omitempty"`

	Message          *protocol.Message `json:"message,omitempty"`
	MessagesExpireAt time.Time         `json:"messages_expire_at,omitzero"`
}

// NewMessage returns the message for a webhook of one instance of a room.
func NewMessage(roomName string, instance int64, webhook room.Webhook) Message {
	var quality *room.QualityReport
	if webhook.Quality != nil {
		quality = new(webhook.Quality.Describe())
	}
	return Message{Type: webhook.Type, Timestamp: webhook.Time.UTC(), Data: Data{
		Room: roomName, RoomInstance: instance, Number: webhook.Number, Sequence: webhook.Sequence,
		Identity: webhook.Identity, SessionID: webhook.SessionID, Name: webhook.Name,
		Reason: webhook.Reason, Track: webhook.Track, Message: webhook.Message, MessagesExpireAt: webhook.MessagesExpireAt.UTC(),
		MutedBy: webhook.MutedBy, Kind: webhook.Kind, Detail: webhook.Detail, Attributes: webhook.Attributes, GroupChanges: webhook.GroupChanges,
		Quality: quality,
	}}
}

// deriveID depends only on stored values, so every owner sends the same id. The timestamp separates
// the instances of two stores, whose revisions can coincide.
func (m Message) deriveID() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %s", m.Timestamp.UnixMilli(), m.Data.RoomInstance, m.Data.Number, m.Data.Room))
	return fmt.Sprintf("msg_%x", sum[:16])
}
