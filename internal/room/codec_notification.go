package room

import (
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/protocol"
)

func encodeNotification(notification *Notification) *roompb.Notification {
	stored := &roompb.Notification{
		Number:     notification.Number,
		Sequence:   notification.Sequence,
		TimeUnixMs: encodeTime(notification.Time),
		Type:       string(notification.Type),
		Identity:   notification.Identity,
		SessionId:  notification.SessionID,
		Name:       notification.Name,
		Reason:     string(notification.Reason),
	}
	if notification.Track != nil {
		stored.Track = encodeTrack(*notification.Track)
	}
	return stored
}

func decodeNotification(stored *roompb.Notification) *Notification {
	notification := &Notification{
		Number:    stored.Number,
		Sequence:  stored.Sequence,
		Time:      decodeTime(stored.TimeUnixMs),
		Type:      NotificationType(stored.Type),
		Identity:  stored.Identity,
		SessionID: stored.SessionId,
		Name:      stored.Name,
		Reason:    protocol.ErrorCode(stored.Reason),
	}
	if stored.Track != nil {
		notification.Track = new(decodeTrack(stored.Track))
	}
	return notification
}
