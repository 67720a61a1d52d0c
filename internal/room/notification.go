package room

import (
	"cmp"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// NotificationType is the type of a webhook.
type NotificationType string

// Notification types.
const (
	RoomStarted       NotificationType = "room.started"
	RoomFinished      NotificationType = "room.finished"
	ParticipantJoined NotificationType = "participant.joined"
	ParticipantLeft   NotificationType = "participant.left"
	TrackPublished    NotificationType = "track.published"
	TrackUnpublished  NotificationType = "track.unpublished"
	TrackMuted        NotificationType = "track.muted"
	TrackUnmuted      NotificationType = "track.unmuted"
)

// Notification is the content of one webhook. It is stored in the batch of its event, so any later
// owner can send it without the state that preceded that event.
type Notification struct {
	// Number counts the notifications of a room instance from 1, without gaps.
	Number uint64
	// Sequence is the event that caused it, and Time is that of its batch.
	Sequence uint64
	Time     time.Time
	Type     NotificationType

	Identity, SessionID string             // participant and track types
	Name                string             // ParticipantJoined
	Reason              protocol.ErrorCode // ParticipantLeft, RoomFinished
	Track               *protocol.Track    // track types
}

// AppendNotifications adds the notifications for the events that were decided since its last call.
func (b *BatchBuilder) AppendNotifications() {
	for _, change := range b.changes {
		for _, notification := range change.listNotifications() {
			notification.Number, notification.Sequence, notification.Time = b.State.LastNotification+1, change.event.Sequence, b.Batch.Time
			b.appendRecord(Record{Notification: &notification})
		}
	}
	b.changes = nil
}

// AdvanceDeliveryCursor records that no notification up to number needs to be sent again.
func (b *BatchBuilder) AdvanceDeliveryCursor(number uint64) {
	if number > b.State.DeliveryCursor {
		b.appendRecord(Record{DeliveryCursor: number})
	}
}

// Notifications returns the notifications of the batch.
func (b Batch) Notifications() []Notification {
	var notifications []Notification
	for _, record := range b.Records {
		if record.Notification != nil {
			notifications = append(notifications, *record.Notification)
		}
	}
	return notifications
}

// rosterChange is an event with the rosters before and after it.
type rosterChange struct {
	event         *protocol.Event
	before, after Roster
}

// listNotifications orders the notifications so that a track's lie between those of its session, and a
// session's between those of the room.
func (c rosterChange) listNotifications() []Notification {
	before, existed := c.before.FindParticipant(c.event.Identity)
	after, exists := c.after.FindParticipant(c.event.Identity)
	if before.SessionID == after.SessionID {
		return compareTracks(after, before.Tracks, after.Tracks)
	}
	var notifications []Notification
	if len(c.before.participants) == 0 {
		notifications = append(notifications, Notification{Type: RoomStarted})
	}
	if existed {
		notifications = append(compareTracks(before, before.Tracks, nil), Notification{
			Type: ParticipantLeft, Identity: before.Identity, SessionID: before.SessionID,
			Reason: cmp.Or(c.event.Reason, protocol.CodeSessionReplaced),
		})
	}
	if exists {
		notifications = append(notifications, Notification{Type: ParticipantJoined, Identity: after.Identity, SessionID: after.SessionID, Name: after.Name})
		notifications = append(notifications, compareTracks(after, nil, after.Tracks)...)
	}
	if len(c.after.participants) == 0 {
		notifications = append(notifications, Notification{Type: RoomFinished, Reason: c.event.Reason})
	}
	return notifications
}

// compareTracks returns a notification for each difference between two lists of the publisher's tracks.
func compareTracks(publisher protocol.Participant, before, after []protocol.Track) (notifications []Notification) {
	addNotification := func(notificationType NotificationType, track protocol.Track) {
		notifications = append(notifications,
			Notification{Type: notificationType, Identity: publisher.Identity, SessionID: publisher.SessionID, Track: &track})
	}
	for _, track := range before {
		if indexTrack(after, track.ID) < 0 {
			addNotification(TrackUnpublished, track)
		}
	}
	for _, track := range after {
		switch index := indexTrack(before, track.ID); {
		case index < 0:
			addNotification(TrackPublished, track)
		case track.Muted && !before[index].Muted:
			addNotification(TrackMuted, track)
		case !track.Muted && before[index].Muted:
			addNotification(TrackUnmuted, track)
		}
	}
	return notifications
}
