package room

import (
	"github.com/wovenleaf/rsfu/internal/room/roompb"
)

// EncodeWebhooks stores the number, sequence and time of each webhook as the difference from the previous one, so that
// the result compresses well.
func EncodeWebhooks(webhooks []Webhook) []byte {
	message := &roompb.Batch{FormatVersion: baseFormat}
	var previous Webhook
	for _, webhook := range webhooks {
		stored := encodeWebhook(&webhook)
		stored.Number -= previous.Number
		stored.Sequence -= previous.Sequence
		stored.TimeUnixMs -= encodeTime(previous.Time)
		message.Records, previous = append(message.Records, &roompb.Record{Webhook: stored}), webhook
	}
	return marshalMessage(message)
}

// DecodeWebhooks is the inverse of EncodeWebhooks.
func DecodeWebhooks(data []byte) (webhooks []Webhook, err error) {
	var message roompb.Batch
	if err := unmarshalMessage(data, &message); err != nil {
		return nil, err
	}
	var previous Webhook
	for _, record := range message.Records {
		if stored := record.GetWebhook(); stored != nil {
			stored.Number += previous.Number
			stored.Sequence += previous.Sequence
			stored.TimeUnixMs += encodeTime(previous.Time)
			previous = *decodeWebhook(stored)
			webhooks = append(webhooks, previous)
		}
	}
	return webhooks, nil
}
