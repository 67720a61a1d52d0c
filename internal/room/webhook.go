package room

import (
	"cmp"
	"slices"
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
	AttributesChanged WebhookType = "attributes.changed"
	GroupsChanged     WebhookType = "groups.changed"
	// RecordingStarted takes the place of a recorder's ParticipantJoined, and one of the other two that of its ParticipantLeft.
	RecordingStarted WebhookType = "recording.started"
	RecordingStopped WebhookType = "recording.stopped"
	RecordingFailed  WebhookType = "recording.failed"
)

// recorderLossReasons end a recorder's session although nobody has asked for that.
var recorderLossReasons = []protocol.ErrorCode{
	protocol.CodeSessionExpired, protocol.CodeSessionLagging, protocol.CodeSessionReplaced, protocol.CodeSessionTooOld,
}

// MuteSource tells who has muted a track.
type MuteSource string

// Sources of a mute.
const (
	MutedByUser      MuteSource = "user"
	MutedByModerator MuteSource = "moderator"
)

var muteSourceByEventType = map[protocol.EventType]MuteSource{protocol.EventMuted: MutedByUser, protocol.EventModeratorMuted: MutedByModerator}

// WebhookFilter selects the application's data that gets a webhook. Either list may have protocol.AnyTopic.
type WebhookFilter struct {
	Topics, AttributeKeys []string
}

// Webhook is one message for the application's backend. It is stored in the batch of its event, so any later
// owner can send it without the state that preceded that event.
type Webhook struct {
	// Number counts the webhooks of a room instance from 1, without gaps.
	Number uint64
	// Sequence is the event that caused it, and Time is that of its batch.
	Sequence uint64
	Time     time.Time
	Type     WebhookType

	Identity, SessionID string                    // participant, recording and track types; the author of any other change
	Name                string                    // ParticipantJoined
	Reason              protocol.ErrorCode        // ParticipantLeft, RoomFinished, RecordingStopped, RecordingFailed
	Detail              string                    // RecordingFailed
	Kind                protocol.ParticipantKind  // participant types
	Quality             *SessionQuality           // ParticipantLeft
	MutedBy             MuteSource                // TrackMuted
	Attributes          *protocol.AttributeChange // AttributesChanged
	GroupChanges        []protocol.GroupChange    // GroupsChanged
	Track               *protocol.Track           // track types
	Message             *protocol.Message         // MessageSent
	// MessagesExpireAt is set in RoomFinished if the room has a message history.
	MessagesExpireAt time.Time
}

// AppendWebhooks adds the webhooks for the events that were decided since its last call.
func (b *BatchBuilder) AppendWebhooks() {
	for _, change := range b.changes {
		for _, webhook := range change.listWebhooks(b.WebhookFilter) {
			if webhook.Type == RoomFinished {
				webhook.MessagesExpireAt = b.State.History.GetExpiry()
			}
			if !b.State.IsFinalized {
				// The previous release would repeat the webhook without these fields, and a repetition must have the same body.
				webhook.MutedBy, webhook.Quality = "", nil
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
	// endedQuality is that of the session that event ends.
	endedQuality *SessionQuality
	// failure is that of a recorder's leave.
	failure *protocol.RecordingFailure
	// lastVisibleReason is set if the session ends because that of the last visible participant has, for this reason.
	lastVisibleReason protocol.ErrorCode
}

// listWebhooks orders the webhooks so that a track's lie between those of its session, and a
// session's between those of the room.
func (c rosterChange) listWebhooks(filter WebhookFilter) []Webhook {
	before, existed := c.before.FindParticipant(c.event.Identity)
	if message := c.event.Message; message != nil && protocol.MatchesTopic(filter.Topics, message.Topic) {
		return []Webhook{{Type: MessageSent, Identity: before.Identity, SessionID: before.SessionID, Message: message}}
	}
	if c.event.Attributes != nil {
		if selected := selectKeys(*c.event.Attributes, filter.AttributeKeys); selected != nil {
			return []Webhook{{Type: AttributesChanged, Identity: before.Identity, SessionID: before.SessionID, Attributes: selected}}
		}
	}
	if changes := c.event.GroupChanges; len(changes) > 0 {
		return []Webhook{{Type: GroupsChanged, Identity: before.Identity, SessionID: before.SessionID, GroupChanges: changes}}
	}
	after, exists := c.after.FindParticipant(c.event.Identity)
	if before.SessionID == after.SessionID {
		return c.compareTracks(after, before.Tracks, after.Tracks)
	}
	var webhooks []Webhook
	if c.before.IsEmpty() {
		webhooks = append(webhooks, Webhook{Type: RoomStarted})
	}
	if existed {
		webhooks = append(c.compareTracks(before, before.Tracks, nil), c.describeLeave(before))
	}
	if exists {
		webhooks = append(append(webhooks, describeJoin(after)), c.compareTracks(after, nil, after.Tracks)...)
	}
	if c.after.IsEmpty() {
		webhooks = append(webhooks, Webhook{Type: RoomFinished, Reason: cmp.Or(c.lastVisibleReason, c.event.Reason)})
	}
	return webhooks
}

func describeJoin(participant protocol.Participant) Webhook {
	if participant.Kind == protocol.ParticipantRecorder {
		return Webhook{Type: RecordingStarted, Identity: participant.Identity, SessionID: participant.SessionID}
	}
	return Webhook{Type: ParticipantJoined, Identity: participant.Identity, SessionID: participant.SessionID, Name: participant.Name, Kind: participant.Kind}
}

func (c rosterChange) describeLeave(participant protocol.Participant) Webhook {
	webhook := Webhook{Identity: participant.Identity, SessionID: participant.SessionID, Reason: cmp.Or(c.event.Reason, protocol.CodeSessionReplaced)}
	switch {
	case participant.Kind != protocol.ParticipantRecorder:
		webhook.Type, webhook.Kind, webhook.Quality = ParticipantLeft, participant.Kind, c.endedQuality
	case c.failure != nil:
		webhook.Type, webhook.Reason, webhook.Detail = RecordingFailed, protocol.ErrorCode(c.failure.Cause), c.failure.Detail
	case slices.Contains(recorderLossReasons, webhook.Reason):
		webhook.Type = RecordingFailed
	default:
		webhook.Type = RecordingStopped
	}
	return webhook
}

// compareTracks returns a webhook for each difference between two lists of the publisher's tracks.
func (c rosterChange) compareTracks(publisher protocol.Participant, before, after []protocol.Track) (webhooks []Webhook) {
	addWebhook := func(webhookType WebhookType, track protocol.Track) {
		webhook := Webhook{Type: webhookType, Identity: publisher.Identity, SessionID: publisher.SessionID, Track: &track}
		if webhookType == TrackMuted {
			webhook.MutedBy = muteSourceByEventType[c.event.Type]
		}
		webhooks = append(webhooks, webhook)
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
