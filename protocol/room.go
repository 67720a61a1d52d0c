package protocol

// TrackKind is the source of a track.
type TrackKind string

// Track kinds.
const (
	KindAudio  TrackKind = "audio"
	KindVideo  TrackKind = "video"
	KindScreen TrackKind = "screen"
	// KindScreenAudio is the sound of a screen share. It is synchronized with KindScreen.
	KindScreenAudio TrackKind = "screen_audio"
)

// IsVideo reports whether tracks of this kind carry video.
func (k TrackKind) IsVideo() bool {
	return k == KindVideo || k == KindScreen
}

// Track is one published media source. The publisher chooses its ID, which is unique in the room.
type Track struct {
	ID    string    `json:"id"`
	Kind  TrackKind `json:"kind"`
	Muted bool      `json:"muted,omitzero"`
	// Codec is empty for the default of Kind. Use GetCodec.
	Codec Codec `json:"codec,omitempty"`
	// CanFallBack tells that the publisher changes to the default codec at an EventCodecFallback.
	CanFallBack bool `json:"can_fall_back,omitzero"`
}

// Presence tells whether a live session has a connection.
type Presence string

// Presence values.
const (
	PresenceConnected    Presence = "connected"
	PresenceReconnecting Presence = "reconnecting"
)

// Participant is the part of a session that every member of the room sees.
type Participant struct {
	Identity  string   `json:"identity"`
	SessionID string   `json:"session_id"`
	Name      string   `json:"name,omitempty"`
	Presence  Presence `json:"presence"`
	// Kind is set for a hidden participant, which only that participant and the backend see.
	Kind ParticipantKind `json:"kind,omitempty"`
	// Succession may be set for a recorder.
	Succession Succession `json:"succession,omitempty"`
	Attributes Attributes `json:"attributes,omitempty"`
	// AttributeSequences has the event that gave each attribute, and NameKey, its value, unless the token did.
	AttributeSequences map[string]uint64 `json:"attribute_sequences,omitempty"`
	// Tracks are in publication order.
	Tracks []Track `json:"tracks,omitempty"`
	// AutoSubscribe is the subscription rule for the tracks of other participants.
	AutoSubscribe bool `json:"auto_subscribe,omitzero"`
	// Exceptions are the ids of the live tracks for which the rule is inverted, oldest first.
	Exceptions []string `json:"exceptions,omitempty"`
}

// RoomInfo is the part of a room's own state that every participant sees.
type RoomInfo struct {
	// StartedAtUnixMs is the owner's clock when the room last got its first participant.
	StartedAtUnixMs int64 `json:"started_at_unix_ms,omitzero"`
	// IsRecording tells that the room has the session of a ParticipantRecorder, connected or not.
	IsRecording bool       `json:"recording,omitzero"`
	Attributes  Attributes `json:"attributes,omitempty"`
	Groups      Groups     `json:"groups,omitempty"`
}

// Action is the change that a Request asks for.
type Action string

// Actions.
const (
	ActionPublish       Action = "publish"
	ActionUnpublish     Action = "unpublish"
	ActionMute          Action = "mute"
	ActionUnmute        Action = "unmute"
	ActionSubscribe     Action = "subscribe"
	ActionUnsubscribe   Action = "unsubscribe"
	ActionLeave         Action = "leave"
	ActionSend          Action = "send"
	ActionSetAttributes Action = "set_attributes"
	ActionEnterGroup    Action = "enter_group"
	// ActionRequestSuccessor is only for a recorder.
	ActionRequestSuccessor Action = "request_successor"
)

// CarriesData reports whether a request with a has the application's data. Such a request is only for a node with
// CapabilityMessages, and is not part of a Resume, whose size it could exceed.
func (a Action) CarriesData() bool {
	return a == ActionSend || a == ActionSetAttributes
}

// Request asks for one change. It takes effect at most once, however often it is sent. An accepted
// request produces exactly one event, even if that event leaves the state as it was.
type Request struct {
	// ID counts the session's requests from 1, without gaps.
	ID     uint64 `json:"id"`
	Action Action `json:"action"`
	// Track is set for ActionPublish.
	Track *Track `json:"track,omitzero"`
	// Message is set for ActionSend.
	Message *MessageContent `json:"message,omitzero"`
	// Attributes is set for ActionSetAttributes.
	Attributes *AttributeChange `json:"attributes,omitzero"`
	// Group is set for ActionEnterGroup, which is only for a node with CapabilityMessages.
	Group string `json:"group,omitempty"`
	// Failure may be set for the ActionLeave of a recorder.
	Failure *RecordingFailure `json:"failure,omitzero"`
	// TrackID is set for the actions on an existing track.
	TrackID string `json:"track_id,omitempty"`
	// Sequence is set for ActionUnmute: the last event that the client had applied when its user asked.
	// A request that is sent again keeps it.
	Sequence uint64 `json:"sequence,omitzero"`
}

// Outcome answers a Request. Without Error it is an acknowledgement and follows its event.
type Outcome struct {
	RequestID uint64 `json:"request_id"`
	// Sequence is the event that the request produced.
	Sequence uint64 `json:"sequence,omitzero"`
	// Error is a final rejection, or CodeRetry while the outcome is unknown.
	Error *Error `json:"error,omitzero"`
}

// EventType names a change of room state.
type EventType string

// Event types.
const (
	EventJoined EventType = "joined"
	// EventReplaced is a join by an identity that had a session. The old session ends and its
	// tracks are removed.
	EventReplaced     EventType = "replaced"
	EventLeft         EventType = "left"
	EventPresence     EventType = "presence"
	EventPublished    EventType = "published"
	EventUnpublished  EventType = "unpublished"
	EventMuted        EventType = "muted"
	EventUnmuted      EventType = "unmuted"
	EventSubscribed   EventType = "subscribed"
	EventUnsubscribed EventType = "unsubscribed"
	// EventModeratorMuted mutes every track of the participant whose kind is in Kinds.
	EventModeratorMuted EventType = "moderator_muted"
	// EventGrantsChanged removes the participant's tracks that Grants does not allow and sets its
	// AutoSubscribe. Without Grants.Subscribe it also clears the participant's Exceptions.
	EventGrantsChanged EventType = "grants_changed"
	// EventMessage is a durable message. Its Identity is the sender, or empty for the application's backend.
	EventMessage EventType = "message"
	// EventCodecFallback clears the Codec and CanFallBack of a track that a subscriber cannot decode.
	EventCodecFallback EventType = "codec_fallback"
	// EventAttributes changes attributes. Its Identity is the author, or empty for the application's backend.
	EventAttributes EventType = "attributes"
	// EventRecording sets RoomInfo.IsRecording. It has no Identity.
	EventRecording EventType = "recording"
	// EventGroups changes RoomInfo.Groups. Its Identity is the author, or empty for the application's backend.
	EventGroups EventType = "groups"
	// EventSuccession sets the Succession of a recorder.
	EventSuccession EventType = "succession"
	// EventSkipped takes the sequence of an event that is not for the receiver. It has no Identity.
	EventSkipped EventType = "skipped"
)

// IsKnown reports whether this version defines t. A client applies an event of any other type as no change.
func (t EventType) IsKnown() bool {
	switch t {
	case EventJoined, EventReplaced, EventLeft, EventPresence, EventPublished, EventUnpublished, EventMuted, EventUnmuted,
		EventCodecFallback, EventSubscribed, EventUnsubscribed, EventModeratorMuted, EventGrantsChanged,
		EventMessage, EventAttributes, EventRecording, EventGroups, EventSuccession, EventSkipped:
		return true
	default:
		return false
	}
}

// Event is one committed change with all its consequences: removing a track also removes it from
// every participant's Exceptions.
type Event struct {
	Sequence uint64 `json:"sequence"`
	// Epoch is the epoch of the owner that committed the event.
	Epoch int64     `json:"epoch"`
	Type  EventType `json:"type"`
	// Identity is the participant that changed.
	Identity string `json:"identity"`
	// RequestID is that participant's request, or 0 if no request caused the event.
	RequestID uint64 `json:"request_id,omitzero"`
	// IsHidden tells that Identity is a hidden participant. No other participant gets an event with it.
	IsHidden bool `json:"hidden,omitzero"`

	Participant   *Participant     `json:"participant,omitzero"`    // joined, replaced
	Reason        ErrorCode        `json:"reason,omitempty"`        // left, unpublished by the server
	Presence      Presence         `json:"presence,omitempty"`      // presence
	Track         *Track           `json:"track,omitzero"`          // published
	Kinds         []TrackKind      `json:"kinds,omitempty"`         // moderator_muted
	Grants        *Grants          `json:"grants,omitzero"`         // grants_changed
	AutoSubscribe bool             `json:"auto_subscribe,omitzero"` // grants_changed
	Message       *Message         `json:"message,omitzero"`        // message
	Attributes    *AttributeChange `json:"attributes,omitzero"`     // attributes
	IsRecording   bool             `json:"recording,omitzero"`      // recording
	Succession    Succession       `json:"succession,omitempty"`    // succession
	GroupChanges  []GroupChange    `json:"group_changes,omitempty"` // groups
	TrackID       string           `json:"track_id,omitempty"`      // all other types
}
