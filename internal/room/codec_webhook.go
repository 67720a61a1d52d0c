package room

import (
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/protocol"
)

func encodeWebhook(webhook *Webhook) *roompb.Webhook {
	stored := &roompb.Webhook{
		Number:     webhook.Number,
		Sequence:   webhook.Sequence,
		TimeUnixMs: encodeTime(webhook.Time),
		Type:       string(webhook.Type),
		Identity:   webhook.Identity,
		SessionId:  webhook.SessionID,
		Name:       webhook.Name,
		Reason:     string(webhook.Reason),

		Message:              convertOptional(webhook.Message, messages.EncodeMessage),
		MessagesExpireUnixMs: encodeTime(webhook.MessagesExpireAt),
		Kind:                 string(webhook.Kind),
		Attributes:           convertOptional(webhook.Attributes, encodeAttributeChange),
		Detail:               webhook.Detail,
		MutedBy:              string(webhook.MutedBy),
		GroupChanges:         convertAll(webhook.GroupChanges, encodeGroupChange),
		Quality:              convertOptional(webhook.Quality, encodeSessionQuality),
	}
	if webhook.Track != nil {
		stored.Track = encodeTrack(*webhook.Track)
	}
	return stored
}

func decodeWebhook(stored *roompb.Webhook) *Webhook {
	webhook := &Webhook{
		Number:    stored.Number,
		Sequence:  stored.Sequence,
		Time:      decodeTime(stored.TimeUnixMs),
		Type:      WebhookType(stored.Type),
		Identity:  stored.Identity,
		SessionID: stored.SessionId,
		Name:      stored.Name,
		Reason:    protocol.ErrorCode(stored.Reason),

		Message:          convertOptional(stored.Message, messages.DecodeMessage),
		MessagesExpireAt: decodeTime(stored.MessagesExpireUnixMs),
		Kind:             protocol.ParticipantKind(stored.Kind),
		Attributes:       convertOptional(stored.Attributes, decodeAttributeChange),
		Detail:           stored.Detail,
		MutedBy:          MuteSource(stored.MutedBy),
		GroupChanges:     convertAll(stored.GroupChanges, decodeGroupChange),
		Quality:          convertOptional(stored.Quality, decodeSessionQuality),
	}
	if stored.Track != nil {
		webhook.Track = new(decodeTrack(stored.Track))
	}
	return webhook
}
