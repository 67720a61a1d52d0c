package archive

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// EntryType names a line of a timeline. A reader ignores the types that it does not know.
type EntryType string

// Entry types.
const (
	// EntryStarted is the first line of a part.
	EntryStarted     EntryType = "started"
	EntryEvent       EntryType = "event"
	EntryFileStarted EntryType = "file_started"
	EntryFileEnded   EntryType = "file_ended"
	EntryGap         EntryType = "gap"
	// EntryResumed is the first frame of a track after its unmute.
	EntryResumed EntryType = "resumed"
	// EntryStopped is the last line of a part, unless its recorder has crashed or could not write.
	EntryStopped EntryType = "stopped"
)

// The reasons of a gap.
const (
	// GapNotRecorded is a time that no part of the lesson covers.
	GapNotRecorded = "not_recorded"
	// GapReconnecting is a time in which the recorder had no connection. The events of that time follow it.
	GapReconnecting = "reconnecting"
	// GapPaused is a time in which the node withheld a video for lack of capacity.
	GapPaused = "paused"
	// GapPacketLoss and GapNoMedia are times without a frame of an unmuted track.
	GapPacketLoss = "packet_loss"
	GapNoMedia    = "no_media"
)

// Entry is one line of a timeline. Its times are by the recorder's clock.
type Entry struct {
	Time time.Time `json:"time"`
	Type EntryType `json:"type"`

	Room            string                 `json:"room,omitempty"`             // started
	LessonStartedAt time.Time              `json:"lesson_started_at,omitzero"` // started
	Participants    []protocol.Participant `json:"participants,omitempty"`     // started
	Attributes      protocol.Attributes    `json:"attributes,omitempty"`       // started
	Groups          protocol.Groups        `json:"groups,omitempty"`           // started
	Event           *protocol.Event        `json:"event,omitzero"`             // event
	// File is a name in the part's directory. The Time of its file_started entry is time 0 of the file.
	File     string             `json:"file,omitempty"`     // file_started, file_ended
	Identity string             `json:"identity,omitempty"` // file_started, resumed, gap of a track
	TrackID  string             `json:"track_id,omitempty"` // file_started, resumed, gap of a track
	Kind     protocol.TrackKind `json:"kind,omitempty"`     // file_started, resumed, gap of a track
	Rotation int                `json:"rotation,omitzero"`  // file_started
	// End is zero if it is unknown.
	End    time.Time `json:"end,omitzero"`     // gap
	Reason string    `json:"reason,omitempty"` // gap, stopped
}

// isSuccessor reports whether the recorder of a started entry has joined while its predecessor was still recording.
func (e *Entry) isSuccessor() bool {
	return slices.ContainsFunc(e.Participants, func(participant protocol.Participant) bool {
		return participant.Succession == protocol.SuccessionSuccessor
	})
}

// ReadMuteChange returns the state that event gives a track of identity, if it mutes or unmutes that.
func ReadMuteChange(event *protocol.Event, identity, trackID string, kind protocol.TrackKind) (isMuted, applies bool) {
	switch event.Type {
	case protocol.EventMuted, protocol.EventUnmuted:
		return event.Type == protocol.EventMuted, event.TrackID == trackID
	case protocol.EventModeratorMuted:
		return true, event.Identity == identity && slices.Contains(event.Kinds, kind)
	default:
		return false, false
	}
}
