package room

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// RecordingChoice is the backend's last decision on recording a room. It overrides the tokens until the room is
// closed, or is empty after ExpiresAt.
type RecordingChoice struct {
	IsEnabled bool
	ExpiresAt time.Time
}

// PendingRecording describes a room that has participants, asks to be recorded, and accepts a recorder.
type PendingRecording struct {
	Instance int64
	// StartedAt is protocol.RoomInfo.StartedAtUnixMs, and Since the time of the batch that wrote this value.
	StartedAt, Since       time.Time
	IsRecorderReconnecting bool
}

// IsRecordingRequested reports whether the room asks to be recorded.
func (s State) IsRecordingRequested() bool {
	if s.recordingChoice != nil {
		return s.recordingChoice.IsEnabled
	}
	return s.hasRecordingToken
}

// checkRecorder returns the refusal of a recorder's join.
func (s State) checkRecorder() *protocol.Error {
	if s.recordingChoice != nil && !s.recordingChoice.IsEnabled {
		return protocol.Errorf(protocol.CodeRecordingStopped, "the backend has stopped the recording of the room")
	}
	if !s.acceptsRecorder() {
		return protocol.Errorf(protocol.CodeRecorderPresent, "room has a connected recorder")
	}
	return nil
}

// chooseRecording decides ModerationStartRecording and ModerationStopRecording.
func (b *BatchBuilder) chooseRecording(isEnabled bool) {
	b.appendRecord(Record{RecordingChoice: &RecordingChoice{IsEnabled: isEnabled, ExpiresAt: b.Batch.Time.Add(auth.MaxTokenLifetime)}})
	if isEnabled {
		return
	}
	for _, recorder := range b.State.listRecorders() {
		b.removeParticipant(recorder.Identity, protocol.CodeRecordingStopped)
	}
}

// announceRecording follows every join and leave, in the same batch, so that no recorder receives media unannounced.
func (b *BatchBuilder) announceRecording() {
	if hasRecorder := len(b.State.listRecorders()) > 0; hasRecorder != b.State.Room.IsRecording {
		b.appendEvent(protocol.Event{Type: protocol.EventRecording, IsRecording: hasRecorder}, nil)
	}
}

// updateOccupancy follows an event at the time now. credentials are those of a join, or nil.
func (s *State) updateOccupancy(now time.Time, credentials *Credentials) {
	switch {
	case s.IsEmpty():
		s.Room.StartedAtUnixMs, s.hasRecordingToken = 0, false
	case credentials != nil:
		s.hasRecordingToken = s.hasRecordingToken || credentials.RequestsRecording
		if s.Room.StartedAtUnixMs == 0 {
			s.Room.StartedAtUnixMs = now.UnixMilli()
		}
	}
}

func (s *State) forgetExpiredRecordingChoice(now time.Time) {
	if s.recordingChoice != nil && s.IsEmpty() && !s.recordingChoice.ExpiresAt.After(now) {
		s.recordingChoice = nil
	}
}

// getPendingRecording returns the room's entry without Since, or the zero value if it has none.
func (s State) getPendingRecording() PendingRecording {
	if s.IsEmpty() || !s.IsRecordingRequested() || !s.acceptsRecorder() {
		return PendingRecording{}
	}
	isReconnecting := slices.ContainsFunc(s.listRecorders(), func(recorder protocol.Participant) bool { return recorder.Presence != protocol.PresenceConnected })
	return PendingRecording{Instance: s.Instance, StartedAt: decodeTime(s.Room.StartedAtUnixMs), IsRecorderReconnecting: isReconnecting}
}

// UpdatePendingRecording makes commit, which saves the batch that follows previous, update the store's index of pending recordings.
func (b *BatchBuilder) UpdatePendingRecording(commit *store.Commit, previous State) {
	switch pending := b.State.getPendingRecording(); pending {
	case previous.getPendingRecording():
	case PendingRecording{}:
		commit.DeletesPendingRecording = true
	default:
		commit.PendingRecording = marshalMessage(&roompb.PendingRecording{
			FormatVersion: finalizedFormat, Instance: pending.Instance, StartedUnixMs: encodeTime(pending.StartedAt),
			SinceUnixMs: encodeTime(b.Batch.Time), RecorderReconnecting: pending.IsRecorderReconnecting,
		})
	}
}

// DecodePendingRecording decodes a store.Commit.PendingRecording.
func DecodePendingRecording(data []byte) (PendingRecording, error) {
	var stored roompb.PendingRecording
	err := unmarshalMessage(data, &stored)
	return PendingRecording{
		Instance: stored.Instance, StartedAt: decodeTime(stored.StartedUnixMs), Since: decodeTime(stored.SinceUnixMs),
		IsRecorderReconnecting: stored.RecorderReconnecting,
	}, err
}

func encodeRecordingChoice(choice *RecordingChoice) *roompb.RecordingChoice {
	return &roompb.RecordingChoice{Enabled: choice.IsEnabled, ExpiryUnixMs: encodeTime(choice.ExpiresAt)}
}

func decodeRecordingChoice(stored *roompb.RecordingChoice) *RecordingChoice {
	return &RecordingChoice{IsEnabled: stored.Enabled, ExpiresAt: decodeTime(stored.ExpiryUnixMs)}
}
