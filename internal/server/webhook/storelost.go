package webhook

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

const (
	// StoreLost is the one type of webhook that belongs to no room.
	StoreLost room.WebhookType = "store.lost"
	// StoreLostInterval separates the attempts to deliver it. It exceeds the duration of one attempt.
	StoreLostInterval = requestTimeout + 5*time.Second
)

// NewStoreLostMessage tells that every room instance up to instanceOffset has ended. That offset is also the
// time, in Unix microseconds, at which the nodes began to use the replacement store.
func NewStoreLostMessage(instanceOffset int64) Message {
	return Message{Type: StoreLost, Timestamp: time.UnixMicro(instanceOffset).UTC(), Data: Data{RoomInstance: instanceOffset, Number: 1}}
}
