package webhook

import (
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

// WebhooksLost tells the receiver of webhooks that the cluster no longer repeats. It belongs to no room.
const WebhooksLost room.WebhookType = "webhooks.lost"

// Loss is one item of a WebhooksLost message. docs/webhooks.md describes its fields.
type Loss struct {
	Room         string `json:"room"`
	RoomInstance int64  `json:"room_instance"`
	// Numbers are inclusive ranges.
	Numbers [][2]uint64 `json:"numbers,omitempty"`
	// LastRoomInstance replaces Room and Numbers in a summary of several rooms.
	LastRoomInstance int64 `json:"last_room_instance,omitempty"`
}

// lossCount separates the messages that one process creates within a microsecond.
var lossCount atomic.Int64

// NewLossMessage returns a message with a RoomInstance of its own, so that no receiver takes it for a repetition.
func NewLossMessage(now time.Time, losses []Loss) Message {
	return Message{Type: WebhooksLost, Timestamp: now.UTC(), Data: Data{RoomInstance: now.UnixMicro() + lossCount.Add(1), Number: 1, Losses: losses}}
}
