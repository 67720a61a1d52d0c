package room

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

type versionedMessage interface {
	proto.Message
	GetFormatVersion() uint32
}

func unmarshalMessage(data []byte, message versionedMessage) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return checkFormat(message.GetFormatVersion())
}

func decodeSnapshot(data []byte) (State, error) {
	var snapshot roompb.Snapshot
	if err := unmarshalSnapshot(data, &snapshot); err != nil {
		return State{}, err
	}
	var tracks []*roompb.Track
	for _, session := range snapshot.Sessions {
		tracks = append(tracks, session.GetParticipant().GetTracks()...)
	}
	state := State{
		Instance:       snapshot.Instance,
		IsFinalized:    snapshot.FormatVersion == finalizedFormat,
		LastWebhook:    snapshot.LastWebhook,
		DeliveryCursor: snapshot.DeliveryCursor,
		ended:          convertAll(snapshot.EndedSessions, decodeEndedSession),
		restrictions:   convertAll(snapshot.Restrictions, decodeRestriction),
		closure:        *decodeClosure(snapshot.Closure),
		receipts:       convertAll(snapshot.Receipts, decodeReceipt),

		History:         messages.DecodeHistory(snapshot.History),
		messageReceipts: convertAll(snapshot.MessageReceipts, decodeReceipt),

		roomInfoExpiresAt: decodeTime(snapshot.RoomInfoExpiresUnixMs),
		hasRecordingToken: snapshot.HasRecordingToken,
		recordingChoice:   convertOptional(snapshot.RecordingChoice, decodeRecordingChoice),
	}
	var participants []protocol.Participant
	for _, session := range snapshot.Sessions {
		participant := decodeParticipant(session.Participant)
		if len(participants) > 0 && participant.Identity <= participants[len(participants)-1].Identity {
			return State{}, fmt.Errorf("identity %q is out of order", participant.Identity)
		}
		for _, index := range session.ExceptionIndexes {
			if uint64(index) >= uint64(len(tracks)) {
				return State{}, fmt.Errorf("exception index %d exceeds the %d tracks", index, len(tracks))
			}
			participant.Exceptions = append(participant.Exceptions, tracks[index].Id)
		}
		participants = append(participants, *participant)
		state.sessions = append(state.sessions, &Session{
			Credentials: *decodeCredentials(session.Credentials),
			Identity:    participant.Identity,
			Outcomes:    convertAll(session.Outcomes, decodeOutcome),
			Quality:     *decodeSessionQuality(session.Quality),
		})
	}
	state.Roster = roster.New(snapshot.Sequence, participants)
	state.Room = decodeRoomInfo(&snapshot, state.sessions)
	return state, nil
}

func decodeRoomInfo(snapshot *roompb.Snapshot, sessions []*Session) protocol.RoomInfo {
	info := protocol.RoomInfo{
		StartedAtUnixMs: snapshot.StartedUnixMs, IsRecording: snapshot.Recording, Attributes: snapshot.Attributes, Groups: snapshot.Groups,
	}
	if info.StartedAtUnixMs == 0 && len(sessions) > 0 {
		info.StartedAtUnixMs = encodeTime(findOldestSession(sessions).JoinedAt)
	}
	return info
}

func decodeRecord(stored *roompb.Record) Record {
	record := Record{
		Event:          convertOptional(stored.Event, decodeEvent),
		Credentials:    convertOptional(stored.Credentials, decodeCredentials),
		Refusal:        convertOptional(stored.Refusal, decodeEndedSession),
		Restriction:    convertOptional(stored.Restriction, decodeRestriction),
		Closure:        convertOptional(stored.Closure, decodeClosure),
		Receipt:        convertOptional(stored.Receipt, decodeReceipt),
		Webhook:        convertOptional(stored.Webhook, decodeWebhook),
		DeliveryCursor: stored.DeliveryCursor,

		ArchivedThrough:        stored.ArchivedThrough,
		MessagesDeletedThrough: stored.MessagesDeletedThrough,
		MessageReceipt:         convertOptional(stored.MessageReceipt, decodeReceipt),
		RecordingChoice:        convertOptional(stored.RecordingChoice, decodeRecordingChoice),
		Quality:                decodeQualitySummaries(stored.Quality),
	}
	if stored.Rejection != nil {
		record.Rejection = &Rejection{Identity: stored.Rejection.Identity, Outcome: decodeOutcome(stored.Rejection.Outcome)}
	}
	return record
}

func decodeEvent(stored *roompb.Event) *protocol.Event {
	event := &protocol.Event{
		Sequence:      stored.Sequence,
		Type:          protocol.EventType(stored.Type),
		Identity:      stored.Identity,
		RequestID:     stored.RequestId,
		Participant:   convertOptional(stored.Participant, decodeParticipant),
		Reason:        protocol.ErrorCode(stored.Reason),
		Presence:      protocol.Presence(stored.Presence),
		TrackID:       stored.TrackId,
		Kinds:         convertStrings[protocol.TrackKind](stored.Kinds),
		Grants:        convertOptional(stored.Grants, decodeGrants),
		AutoSubscribe: stored.AutoSubscribe,
		Message:       convertOptional(stored.Message, messages.DecodeMessage),
		IsHidden:      stored.Hidden,
		Attributes:    convertOptional(stored.Attributes, decodeAttributeChange),
		IsRecording:   stored.Recording,
		Succession:    protocol.Succession(stored.Succession),
		GroupChanges:  convertAll(stored.GroupChanges, decodeGroupChange),
	}
	if stored.Track != nil {
		event.Track = new(decodeTrack(stored.Track))
	}
	return event
}

func decodeParticipant(stored *roompb.Participant) *protocol.Participant {
	return &protocol.Participant{
		Identity:      stored.GetIdentity(),
		SessionID:     stored.GetSessionId(),
		Name:          stored.GetName(),
		Presence:      protocol.Presence(stored.GetPresence()),
		Tracks:        convertAll(stored.GetTracks(), decodeTrack),
		AutoSubscribe: stored.GetAutoSubscribe(),

		Kind:               protocol.ParticipantKind(stored.GetKind()),
		Succession:         protocol.Succession(stored.GetSuccession()),
		Attributes:         stored.GetAttributes(),
		AttributeSequences: stored.GetAttributeSequences(),
	}
}

func decodeTrack(stored *roompb.Track) protocol.Track {
	return protocol.Track{
		ID: stored.Id, Kind: protocol.TrackKind(stored.Kind), Muted: stored.Muted, Codec: protocol.Codec(stored.Codec), CanFallBack: stored.CanFallBack,
	}
}

func decodeCredentials(stored *roompb.Credentials) *Credentials {
	credentials := &Credentials{
		Grants: auth.Grants{
			Publish:    convertStrings[protocol.TrackKind](stored.GetPublishKinds()),
			Subscribe:  stored.GetSubscribe(),
			Send:       stored.GetSendTopics(),
			Attributes: decodeAttributeGrants(stored.GetAttributeGrants()),
			Groups:     stored.GetGroupGrants(),
		},
		TokenExpiry:            time.UnixMilli(stored.GetTokenExpiryUnixMs()),
		TokenIssuedAt:          decodeTime(stored.GetTokenIssuedUnixMs()),
		JoinedAt:               decodeTime(stored.GetJoinedUnixMs()),
		RequestedAutoSubscribe: stored.GetRequestedAutoSubscribe(),
		RequestsRecording:      stored.GetRequestsRecording(),
	}
	copy(credentials.SecretHash[:], stored.GetSecretHash())
	return credentials
}

func decodeOutcome(stored *roompb.Outcome) protocol.Outcome {
	outcome := protocol.Outcome{RequestID: stored.GetRequestId(), Sequence: stored.GetSequence()}
	if stored.GetErrorCode() != "" {
		outcome.Error = &protocol.Error{Code: protocol.ErrorCode(stored.ErrorCode), Message: stored.ErrorMessage}
	}
	return outcome
}

func decodeEndedSession(stored *roompb.EndedSession) *EndedSession {
	ended := &EndedSession{
		futureToken:  convertOptional(stored.FutureToken, decodeFutureToken),
		Reason:       protocol.Error{Code: protocol.ErrorCode(stored.ErrorCode), Message: stored.ErrorMessage},
		LastSequence: stored.LastSequence,
		ExpiresAt:    time.UnixMilli(stored.ExpiryUnixMs),
		clockLead:    time.Duration(stored.ClockLeadMs) * time.Millisecond,
	}
	copy(ended.SecretHash[:], stored.SecretHash)
	return ended
}

func decodeTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}
