package protocol

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Limits of the protocol.
const (
	// MaxMessageBytes limits one message after decompression. Chromium's offer in a room of 40
	// reaches 202 KB.
	MaxMessageBytes = 1 << 20
	// MaxNameBytes limits a room name, an identity and a display name.
	MaxNameBytes = 256
	// MaxPendingRequests is how many requests a client may have sent without a final outcome,
	// and how many outcomes a session stores.
	MaxPendingRequests = 32
	// MaxParticipants limits the live sessions of a room's visible participants.
	MaxParticipants = 250
	// MaxRoomTracks limits the live tracks of all of them together.
	MaxRoomTracks = 800
	// MaxTracksPerParticipant limits the live tracks of a session.
	MaxTracksPerParticipant = 8
	// MaxSuspects limits Hello.Suspects.
	MaxSuspects = 16
	// MinSecretBytes is the length of 128 random bits in base64.
	MinSecretBytes = 22
	// MaxSecretBytes limits Hello.Secret.
	MaxSecretBytes = 128
)

const (
	// maxElementCount limits each array and object of a client's message. It exceeds the tracks of a full room.
	maxElementCount = 1024
	// maxDecodeErrorLength truncates a decoding error, which quotes a duplicate name in full.
	maxDecodeErrorLength = 256
)

// elementLimit stops decoding at maxElementCount, because a decoded element can be 20 times as large as its JSON.
var elementLimit = json.WithUnmarshalers(json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ any) error {
	kind, index := decoder.StackIndex(decoder.StackDepth())
	if kind == '{' {
		index /= 2 // Names count too.
	}
	if index >= maxElementCount {
		return fmt.Errorf("array or object has more than %d elements", maxElementCount)
	}
	return errors.ErrUnsupported // This selects the default decoding.
}))

// trackIDPattern admits only characters that are valid in an SDP msid.
var trackIDPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

// ParseClientMessage decodes and validates one message. It ignores unknown fields, so that a newer
// client can talk to an older node.
func ParseClientMessage(data []byte) (ClientMessage, error) {
	var message ClientMessage
	var options []json.Options
	// A shorter message cannot exceed the limit, whose check would triple the cost of a request.
	if len(data) > maxElementCount {
		options = []json.Options{elementLimit}
	}
	if err := json.Unmarshal(data, &message, options...); err != nil {
		return ClientMessage{}, fmt.Errorf("decode JSON: %.*s", maxDecodeErrorLength, err.Error())
	}
	return message, message.validate()
}

// ValidateName checks a room name, an identity or a display name. field names it in the error.
func ValidateName(field, value string) error {
	if value == "" || len(value) > MaxNameBytes {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(value), MaxNameBytes)
	}
	if !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return fmt.Errorf("%s %q must be UTF-8 without control characters", field, value)
	}
	return nil
}

// ValidatePathName checks a room name or an identity. Beyond ValidateName, it refuses the names that HTTP clients and
// routers remove from a path, even if they are percent-encoded. The admin API could not address them.
func ValidatePathName(field, value string) error {
	if value == "/" || value == "." || value == ".." {
		return fmt.Errorf("%s is %q, which cannot be a segment of a URL path", field, value)
	}
	return ValidateName(field, value)
}

// ValidateTrackID checks the syntax of a track id.
func ValidateTrackID(id string) error {
	if !trackIDPattern.MatchString(id) {
		return fmt.Errorf("track id %.80q does not match %s", id, trackIDPattern)
	}
	return nil
}

// Validate checks that k is a known kind.
func (k TrackKind) Validate() error {
	if k != KindAudio && k != KindVideo && k != KindScreen && k != KindScreenAudio {
		return fmt.Errorf("track kind %.80q is not audio, video, screen or screen_audio", k)
	}
	return nil
}

// Validate checks the track's id, kind and codec.
func (t Track) Validate() error {
	return errors.Join(ValidateTrackID(t.ID), t.Kind.Validate(), t.validateCodec())
}

// Validate checks the request's id and change.
func (r Request) Validate() error {
	if r.ID == 0 {
		return errors.New("request id must be at least 1")
	}
	return r.ValidateChange()
}

// ValidateChange checks that the request has the fields that its action needs.
func (r Request) ValidateChange() error {
	switch r.Action {
	case ActionPublish:
		if r.Track == nil {
			return fmt.Errorf("publish request %d has no track", r.ID)
		}
		return r.Track.Validate()
	case ActionUnpublish, ActionMute, ActionUnmute, ActionSubscribe, ActionUnsubscribe:
		return ValidateTrackID(r.TrackID)
	case ActionSend:
		return validateContent(r.Message, MaxContentBytes)
	case ActionSetAttributes:
		return validateAttributeChange(r.Attributes)
	case ActionEnterGroup:
		return ValidateGroup(r.Group)
	case ActionRequestSuccessor:
		return nil
	case ActionLeave:
		if r.Failure != nil {
			return r.Failure.Validate()
		}
		return nil
	default:
		return fmt.Errorf("request %d has unknown action %.80q", r.ID, r.Action)
	}
}

func (m ClientMessage) validate() error {
	switch {
	case countTrue(m.Hello != nil, m.Request != nil, m.Negotiation != nil, m.Ping != nil, m.Preferences != nil, m.Lossy != nil, m.History != nil,
		m.Moved != nil, m.Vote != nil) != 1:
		return errors.New("message must have exactly one of hello, request, negotiation, ping, preferences, lossy, history, moved and vote")
	case m.Hello != nil:
		return m.Hello.validate()
	case m.Request != nil:
		return m.Request.Validate()
	case m.Preferences != nil:
		return m.Preferences.Validate()
	case m.Lossy != nil:
		return validateContent(m.Lossy, MaxLossyContentBytes)
	case m.History != nil:
		return m.History.Validate()
	case m.Negotiation != nil && m.Negotiation.Reply == nil && m.Negotiation.Offer == nil && !m.Negotiation.NeedsRestart:
		return errors.New("negotiation has neither reply nor offer")
	default:
		return nil
	}
}

func (h *Hello) validate() error {
	switch {
	case len(h.Secret) < MinSecretBytes || len(h.Secret) > MaxSecretBytes:
		return fmt.Errorf("secret has %d bytes, expected %d to %d", len(h.Secret), MinSecretBytes, MaxSecretBytes)
	case h.Generation == 0:
		return errors.New("generation must be at least 1")
	case len(h.Suspects) > MaxSuspects:
		return fmt.Errorf("hello has %d suspects, the limit is %d", len(h.Suspects), MaxSuspects)
	case countTrue(h.Join != nil, h.Resume != nil) != 1:
		return errors.New("hello must have exactly one of join and resume")
	case h.Passive && h.Resume == nil:
		return errors.New("passive hello must have resume")
	case h.Join != nil:
		return validateList("tracks", h.Join.Tracks, MaxTracksPerParticipant)
	default:
		return errors.Join(ValidateName("room", h.Resume.Room),
			validateList("requests", h.Resume.Requests, MaxPendingRequests))
	}
}

func validateList[T interface{ Validate() error }](field string, items []T, limit int) error {
	if len(items) > limit {
		return fmt.Errorf("hello has %d %s, the limit is %d", len(items), field, limit)
	}
	for _, item := range items {
		if err := item.Validate(); err != nil {
			return err
		}
	}
	return nil
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}
