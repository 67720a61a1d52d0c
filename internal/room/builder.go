package room

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

// BatchBuilder decides commands one after another, each against the state that the earlier ones
// produced. Nothing that it returns may be revealed before its Batch has committed.
type BatchBuilder struct {
	// Batch has the records so far, and State is the state after them.
	Batch Batch
	State State
	// DataByteCount is the size of the batch's messages and attribute changes.
	DataByteCount int
	// GroupChangeCount is the number of changes in its protocol.EventGroups.
	GroupChangeCount int
	WebhookFilter    WebhookFilter
	// GetMeasuredQuality, if set, returns what the owner has measured of a session.
	GetMeasuredQuality func(SecretHash) quality.Summary
	// changes are the events that have no webhooks yet.
	changes []rosterChange
}

// BeginBatch starts the batch that follows s.
func (s State) BeginBatch(epoch int64, now time.Time) *BatchBuilder {
	builder := &BatchBuilder{Batch: Batch{Epoch: epoch, Time: roundToStored(now), IsFinalized: s.IsFinalized}, State: s}
	builder.State.startBatch(builder.Batch)
	return builder
}

// SetPresence records the presence of a live session if it differs from the stored one.
func (b *BatchBuilder) SetPresence(hash SecretHash, presence protocol.Presence) (changed bool) {
	session, live := b.State.FindSession(hash)
	if !live {
		return false
	}
	if participant, _ := b.State.FindParticipant(session.Identity); participant.Presence == presence {
		return false
	}
	b.appendEvent(protocol.Event{Type: protocol.EventPresence, Identity: session.Identity, Presence: presence}, nil)
	return true
}

// EndSession removes a session, if it is live, for reason.
func (b *BatchBuilder) EndSession(hash SecretHash, reason protocol.ErrorCode) {
	if session, live := b.State.FindSession(hash); live {
		b.removeParticipant(session.Identity, reason)
	}
}

// EndTrack unpublishes a track, if identity publishes it, for reason.
func (b *BatchBuilder) EndTrack(identity, trackID string, reason protocol.ErrorCode) {
	if _, publisher, exists := b.State.FindTrack(trackID); exists && publisher == identity {
		b.appendEvent(protocol.Event{Type: protocol.EventUnpublished, Identity: identity, TrackID: trackID, Reason: reason}, nil)
	}
}

func (b *BatchBuilder) removeParticipant(identity string, reason protocol.ErrorCode) {
	if _, live := b.State.FindParticipant(identity); live {
		b.appendLeave(protocol.Event{Type: protocol.EventLeft, Identity: identity, Reason: reason}, nil)
	}
}

// appendLeave appends a protocol.EventLeft and the events that follow from it. failure may be nil.
func (b *BatchBuilder) appendLeave(event protocol.Event, failure *protocol.RecordingFailure) {
	b.appendEvent(event, nil)
	b.getLastChange().failure = failure
	b.endHiddenSessionsIfAlone(event.Reason)
	b.announceRecording()
}

func (b *BatchBuilder) getLastChange() *rosterChange {
	return &b.changes[len(b.changes)-1]
}

func (b *BatchBuilder) appendEvent(event protocol.Event, credentials *Credentials) {
	before, endedQuality := b.State.Roster, b.completeQuality(event)
	event.Sequence = before.Sequence + 1
	event.IsHidden = b.State.isHidden(event.Identity) || event.Participant != nil && event.Participant.Kind.IsHidden()
	b.appendRecord(Record{Event: &event, Credentials: credentials})
	b.changes = append(b.changes, rosterChange{event: &event, before: before, after: b.State.Roster, endedQuality: endedQuality})
}

func (b *BatchBuilder) appendRecord(record Record) {
	if err := b.State.applyRecord(b.Batch.Time, record); err != nil {
		// Committing the record would make the room unloadable.
		panic(fmt.Sprintf("room: decided a record that does not apply: %v", err))
	}
	b.Batch.Records = append(b.Batch.Records, record)
}

// roundToStored returns t as it reads after encoding, so that a restored state equals the original.
func roundToStored(t time.Time) time.Time {
	return decodeTime(encodeTime(t))
}
