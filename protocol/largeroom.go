package protocol

import "slices"

// A room with more than MaxSmallRoomSize visible participants is large. A node then negotiates and sends only a selection of each
// client's subscriptions, so that a client's cost does not grow with the room. A recorder gets all of them.
const (
	MaxSmallRoomSize = 50
	// MaxSelectedAudio limits the unmuted audio tracks of a selection, and MaxSelectedVideo its videos.
	MaxSelectedAudio = 12
	MaxSelectedVideo = 25
)

// A room can exceed MaxBaseParticipants visible participants only once the cluster's upgrade is finalized, and only while
// its roster has at most MaxRosterBytes. That is the size of its identities, names, attributes, granted topics and keys,
// tracks and exceptions.
const (
	MaxBaseParticipants = 100
	MaxRosterBytes      = 256 << 10
)

// Selection names the subscribed tracks that a node sends in a large room. An empty list excludes no track.
type Selection struct {
	// Audio is set while the client subscribes to more than MaxSelectedAudio unmuted audio tracks.
	Audio []string `json:"audio,omitempty"`
	// Video is set while it subscribes to more than MaxSelectedVideo videos that are neither muted nor hidden.
	Video []string `json:"video,omitempty"`
}

// IsZero reports whether s excludes no track.
func (s Selection) IsZero() bool { return len(s.Audio)+len(s.Video) == 0 }

// Equal reports whether s and other have the same lists.
func (s Selection) Equal(other Selection) bool {
	return slices.Equal(s.Audio, other.Audio) && slices.Equal(s.Video, other.Video)
}

// Excludes reports whether s pauses track, to which the client subscribes. It pauses no muted track.
func (s Selection) Excludes(track Track) bool {
	trackIDs := s.Audio
	if track.Kind.IsVideo() {
		trackIDs = s.Video
	}
	return !track.Muted && len(trackIDs) > 0 && !slices.Contains(trackIDs, track.ID)
}
