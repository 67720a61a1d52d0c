package room

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/protocol"
)

// Encode returns the stored form of the batch, without its epoch, which the store keeps.
func (b Batch) Encode() []byte {
	return marshalMessage(&roompb.Batch{
		FormatVersion:    selectFormat(b.IsFinalized),
		TimeUnixMs:       b.Time.UnixMilli(),
		Records:          convertAll(b.Records, encodeRecord),
		FinishedWebhooks: b.FinishedWebhooks,
	})
}

// EncodeSnapshot returns the stored form of the state.
func (s State) EncodeSnapshot() []byte {
	participants, trackIndexes := s.Participants(), map[string]uint32{}
	for _, participant := range participants {
		for _, track := range participant.Tracks {
			trackIndexes[track.ID] = uint32(len(trackIndexes))
		}
	}
	snapshot := &roompb.Snapshot{
		FormatVersion:  selectFormat(s.IsFinalized),
		Instance:       s.Instance - s.instanceOffset,
		Sequence:       s.Sequence,
		EndedSessions:  convertAll(s.ended, encodeEndedSession),
		Restrictions:   convertAll(s.restrictions, encodeRestriction),
		Closure:        encodeClosure(&s.closure),
		Receipts:       convertAll(s.receipts, encodeReceipt),
		LastWebhook:    s.LastWebhook,
		DeliveryCursor: s.DeliveryCursor,

		History:         s.History.Encode(),
		MessageReceipts: convertAll(s.messageReceipts, encodeReceipt),

		StartedUnixMs:         s.Room.StartedAtUnixMs,
		Attributes:            s.Room.Attributes,
		RoomInfoExpiresUnixMs: encodeTime(s.roomInfoExpiresAt),
		Groups:                s.Room.Groups,
		Recording:             s.Room.IsRecording,
		HasRecordingToken:     s.hasRecordingToken,
		RecordingChoice:       convertOptional(s.recordingChoice, encodeRecordingChoice),
	}
	for index, participant := range participants {
		var storedQuality *roompb.SessionQuality
		if quality := s.sessions[index].Quality; quality != (SessionQuality{}) {
			storedQuality = encodeSessionQuality(&quality)
		}
		snapshot.Sessions = append(snapshot.Sessions, &roompb.Session{
			Quality:          storedQuality,
			Participant:      encodeParticipant(&participant),
			Credentials:      encodeCredentials(&s.sessions[index].Credentials),
			Outcomes:         convertAll(s.sessions[index].Outcomes, encodeOutcome),
			ExceptionIndexes: convertAll(participant.Exceptions, func(trackID string) uint32 { return trackIndexes[trackID] }),
		})
	}
	data := marshalMessage(snapshot)
	if s.IsFinalized && len(data) > maxPlainSnapshotBytes {
		return compressSnapshot(data)
	}
	return data
}

func marshalMessage(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		// Only invalid UTF-8 fails, and every string was validated on entry.
		panic(fmt.Sprintf("room: encode %T: %v", message, err))
	}
	return data
}

func encodeRecord(record Record) *roompb.Record {
	stored := &roompb.Record{
		Event:          convertOptional(record.Event, encodeEvent),
		Credentials:    convertOptional(record.Credentials, encodeCredentials),
		Refusal:        convertOptional(record.Refusal, encodeEndedSession),
		Restriction:    convertOptional(record.Restriction, encodeRestriction),
		Closure:        convertOptional(record.Closure, encodeClosure),
		Receipt:        convertOptional(record.Receipt, encodeReceipt),
		Webhook:        convertOptional(record.Webhook, encodeWebhook),
		DeliveryCursor: record.DeliveryCursor,

		ArchivedThrough:        record.ArchivedThrough,
		MessagesDeletedThrough: record.MessagesDeletedThrough,
		MessageReceipt:         convertOptional(record.MessageReceipt, encodeReceipt),
		RecordingChoice:        convertOptional(record.RecordingChoice, encodeRecordingChoice),
		Quality:                encodeQualitySummaries(record.Quality),
	}
	if record.Rejection != nil {
		stored.Rejection = &roompb.Rejection{Identity: record.Rejection.Identity, Outcome: encodeOutcome(record.Rejection.Outcome)}
	}
	return stored
}

func encodeEvent(event *protocol.Event) *roompb.Event {
	stored := &roompb.Event{
		Sequence:      event.Sequence,
		Type:          string(event.Type),
		Identity:      event.Identity,
		RequestId:     event.RequestID,
		Participant:   convertOptional(event.Participant, encodeParticipant),
		Reason:        string(event.Reason),
		Presence:      string(event.Presence),
		TrackId:       event.TrackID,
		Kinds:         convertStrings[string](event.Kinds),
		Grants:        convertOptional(event.Grants, encodeGrants),
		AutoSubscribe: event.AutoSubscribe,
		Message:       convertOptional(event.Message, messages.EncodeMessage),
		Hidden:        event.IsHidden,
		Attributes:    convertOptional(event.Attributes, encodeAttributeChange),
		Recording:     event.IsRecording,
		Succession:    string(event.Succession),
		GroupChanges:  convertAll(event.GroupChanges, encodeGroupChange),
	}
	if event.Track != nil {
		stored.Track = encodeTrack(*event.Track)
	}
	return stored
}

// encodeParticipant leaves out the exceptions: a new participant has none.
func encodeParticipant(participant *protocol.Participant) *roompb.Participant {
	return &roompb.Participant{
		Identity:      participant.Identity,
		SessionId:     participant.SessionID,
		Name:          participant.Name,
		Presence:      string(participant.Presence),
		Tracks:        convertAll(participant.Tracks, encodeTrack),
		AutoSubscribe: participant.AutoSubscribe,

		Kind:               string(participant.Kind),
		Succession:         string(participant.Succession),
		Attributes:         participant.Attributes,
		AttributeSequences: participant.AttributeSequences,
	}
}

func encodeTrack(track protocol.Track) *roompb.Track {
	return &roompb.Track{Id: track.ID, Kind: string(track.Kind), Muted: track.Muted, Codec: string(track.Codec), CanFallBack: track.CanFallBack}
}

func encodeCredentials(credentials *Credentials) *roompb.Credentials {
	return &roompb.Credentials{
		SecretHash:             credentials.SecretHash[:],
		PublishKinds:           convertStrings[string](credentials.Grants.Publish),
		Subscribe:              credentials.Grants.Subscribe,
		SendTopics:             credentials.Grants.Send,
		AttributeGrants:        encodeAttributeGrants(credentials.Grants.Attributes),
		GroupGrants:            credentials.Grants.Groups,
		RequestsRecording:      credentials.RequestsRecording,
		TokenExpiryUnixMs:      credentials.TokenExpiry.UnixMilli(),
		TokenIssuedUnixMs:      encodeTime(credentials.TokenIssuedAt),
		JoinedUnixMs:           encodeTime(credentials.JoinedAt),
		RequestedAutoSubscribe: credentials.RequestedAutoSubscribe,
	}
}

func encodeOutcome(outcome protocol.Outcome) *roompb.Outcome {
	stored := &roompb.Outcome{RequestId: outcome.RequestID, Sequence: outcome.Sequence}
	if outcome.Error != nil {
		stored.ErrorCode, stored.ErrorMessage = string(outcome.Error.Code), outcome.Error.Message
	}
	return stored
}

func encodeEndedSession(ended *EndedSession) *roompb.EndedSession {
	return &roompb.EndedSession{
		FutureToken:  convertOptional(ended.futureToken, encodeFutureToken),
		SecretHash:   ended.SecretHash[:],
		ErrorCode:    string(ended.Reason.Code),
		ErrorMessage: ended.Reason.Message,
		LastSequence: ended.LastSequence,
		ExpiryUnixMs: ended.ExpiresAt.UnixMilli(),
		ClockLeadMs:  ended.clockLead.Milliseconds(),
	}
}

// encodeTime returns Unix milliseconds, or 0 for the zero time.
func encodeTime(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func convertStrings[To, From ~string](items []From) []To {
	return convertAll(items, func(item From) To { return To(item) })
}

func convertOptional[From, To any](item *From, convert func(*From) *To) *To {
	if item == nil {
		return nil
	}
	return convert(item)
}
