package room

import (
	"cmp"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

// WebhookType is the type of a webhook.
type WebhookType string

// Webhook types.
const (
	RoomStarted       WebhookType = "room.started"
	RoomFinished      WebhookType = "room.finished"
	ParticipantJoined WebhookType = "participant.joined"
	ParticipantLeft   WebhookType = "participant.left"
	TrackPublished    WebhookType = "track.published"
	TrackUnpublished  WebhookType = "track.unpublished"
	TrackMuted        WebhookType = "track.muted"
	TrackUnmuted      WebhookType = "track.unmuted"
	MessageSent       WebhookType = "message.sent"
)

// Webhook is one message for the application's backend. It is stored in the batch of its event, so any later
// owner can send it without the state that preceded that event.
type Webhook struct {
	// Number counts the webhooks of a room instance from 1, without gaps.
	Number uint64
	// Sequence is the event that caused it, and Time is that of its batch.
	Sequence uint64
	Time     time.Time
	Type     WebhookType

	Identity, SessionID string             // participant and track types
	Name                string             // ParticipantJoined
	Reason              protocol.ErrorCode // ParticipantLeft, RoomFinished
	Track               *protocol.Track    // track types
	Message             *protocol.Message  // MessageSent
	// MessagesExpireAt is set in RoomFinished if the room has a message history.
	MessagesExpireAt time.Time
}

// AppendWebhooks adds the webhooks for the events that were decided since its last call.
func (b *BatchBuilder) AppendWebhooks() {
	for _, change := range b.changes {
		for _, webhook := range change.listWebhooks(b.WebhookTopics) {
			if webhook.Type == RoomFinished {
				webhook.MessagesExpireAt = b.State.History.GetExpiry()
			}
			webhook.Number, webhook.Sequence, webhook.Time = b.State.LastWebhook+1, change.event.Sequence, b.Batch.Time
			b.appendRecord(Record{Webhook: &webhook})
		}
	}
	b.changes = nil
}

// AdvanceDeliveryCursor records that no webhook up to number needs to be sent again.
func (b *BatchBuilder) AdvanceDeliveryCursor(number uint64) {
	if number > b.State.DeliveryCursor {
		b.appendRecord(Record{DeliveryCursor: number})
	}
}

// Webhooks returns the webhooks of the batch.
func (b Batch) Webhooks() []Webhook {
	var webhooks []Webhook
	for _, record := range b.Records {
		if record.Webhook != nil {
			webhooks = append(webhooks, *record.Webhook)
		}
	}
	return webhooks
}

// rosterChange is an event with the rosters before and after it.
type rosterChange struct {
	event         *protocol.Event
	before, after roster.Roster
}

// listWebhooks orders the webhooks so that a track's lie between those of its session, and a
// session's between those of the room.
func (c rosterChange) listWebhooks(topics []string) []Webhook {
	before, existed := c.before.FindParticipant(c.event.Identity)
	if message := c.event.Message; message != nil && protocol.MatchesTopic(topics, message.Topic) {
		return []Webhook{{Type: MessageSent, Identity: before.Identity, SessionID: before.SessionID, Message: message}}
	}
	after, exists := c.after.FindParticipant(c.event.Identity)
	if before.SessionID == after.SessionID {
		return compareTracks(after, before.Tracks, after.Tracks)
	}
	var webhooks []Webhook
	if c.before.IsEmpty() {
		webhooks = append(webhooks, Webhook{Type: RoomStarted})
	}
	if existed {
		webhooks = append(compareTracks(before, before.Tracks, nil), Webhook{
			Type: ParticipantLeft, Identity: before.Identity, SessionID: before.SessionID,
			Reason: cmp.Or(c.event.Reason, protocol.CodeSessionReplaced),
		})
	}
	if exists {
		webhooks = append(webhooks, Webhook{Type: ParticipantJoined, Identity: after.Identity, SessionID: after.SessionID, Name: after.Name})
		webhooks = append(webhooks, compareTracks(after, nil, after.Tracks)...)
	}
	if c.after.IsEmpty() {
		webhooks = append(webhooks, Webhook{Type: RoomFinished, Reason: c.event.Reason})
	}
	return webhooks
}

// compareTracks returns a webhook for each difference between two lists of the publisher's tracks.
func compareTracks(publisher protocol.Participant, before, after []protocol.Track) (webhooks []Webhook) {
	addWebhook := func(webhookType WebhookType, track protocol.Track) {
		webhooks = append(webhooks,
			Webhook{Type: webhookType, Identity: publisher.Identity, SessionID: publisher.SessionID, Track: &track})
	}
	for _, track := range before {
		if roster.IndexTrack(after, track.ID) < 0 {
			addWebhook(TrackUnpublished, track)
		}
	}
	for _, track := range after {
		switch index := roster.IndexTrack(before, track.ID); {
		case index < 0:
			addWebhook(TrackPublished, track)
		case track.Muted && !before[index].Muted:
			addWebhook(TrackMuted, track)
		case !track.Muted && before[index].Muted:
			addWebhook(TrackUnmuted, track)
		}
	}
	return webhooks
}
