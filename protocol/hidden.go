package protocol

import (
	"fmt"
	"regexp"
)

// ParticipantKind tells whether the other participants learn of a session. The empty kind is a visible participant.
type ParticipantKind string

// The kinds of hidden participants. They cannot publish, and their sessions end with that of the last visible participant.
const (
	ParticipantHidden ParticipantKind = "hidden"
	// ParticipantRecorder sets RoomInfo.IsRecording for as long as its session lasts. A room has at most one,
	// or two during a Succession.
	ParticipantRecorder ParticipantKind = "recorder"
)

// MaxHiddenParticipants limits a room's sessions of ParticipantHidden. Neither they nor the recorder count toward MaxParticipants.
const MaxHiddenParticipants = 4

// Codes that only a hidden participant gets.
const (
	// CodeRoomEmpty refuses its join, or ends its session, because the room has no visible participant.
	CodeRoomEmpty ErrorCode = "room_empty"
	// CodeRecorderPresent refuses a recorder while another one is connected, and has not asked for a successor.
	CodeRecorderPresent ErrorCode = "recorder_present"
	// CodeRecordingStopped refuses a recorder, or ends its session, because the backend has stopped the recording.
	CodeRecordingStopped ErrorCode = "recording_stopped"
)

// Succession is the state of a recorder in a planned change of recorders, which overlap so that nothing is lost.
type Succession string

// States of a succession.
const (
	// SuccessionRequested follows ActionRequestSuccessor. The room then admits a second recorder.
	SuccessionRequested Succession = "requested"
	// SuccessionStarted tells the first recorder that the second one has joined.
	SuccessionStarted Succession = "started"
	// SuccessionSuccessor is the state in which the second recorder joins.
	SuccessionSuccessor Succession = "successor"
)

var failureCausePattern = regexp.MustCompile(`^[a-z0-9_]{1,64}$`)

// IsHidden reports whether k is a kind of hidden participant.
func (k ParticipantKind) IsHidden() bool {
	return k != ""
}

// Validate checks that k is empty or a known kind.
func (k ParticipantKind) Validate() error {
	if k != "" && k != ParticipantHidden && k != ParticipantRecorder {
		return fmt.Errorf("participant kind %.80q is not hidden or recorder", k)
	}
	return nil
}

// RecordingFailure tells the backend why a recorder leaves.
type RecordingFailure struct {
	// Cause is machine-readable, such as "disk_full".
	Cause string `json:"cause"`
	// Detail is for people. It is optional, and has the limits of a name.
	Detail string `json:"detail,omitempty"`
}

// Validate checks the syntax of both fields.
func (f RecordingFailure) Validate() error {
	if !failureCausePattern.MatchString(f.Cause) {
		return fmt.Errorf("failure cause %.80q does not match %s", f.Cause, failureCausePattern)
	}
	if f.Detail == "" {
		return nil
	}
	return ValidateName("failure detail", f.Detail)
}
