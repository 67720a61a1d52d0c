package table

import (
	"strconv"
	"strings"
)

// MaxLayers limits Stream.LayerCount.
const MaxLayers = 3

// layerSeparator is not valid in a track id.
const layerSeparator = "/"

// Label identifies a simulcast layer whose SSRC the SDP does not declare, by the values of two header extensions (RFC 8853).
type Label struct{ MID, RID string }

// Preferences are those of protocol.Preferences.
type Preferences struct {
	Default Preference
	// Tracks is keyed by track id.
	Tracks map[string]Preference
}

// Preference has the fields of protocol.VideoPreference.
type Preference struct {
	Priority  uint8
	MaxHeight uint16
	Hidden    bool
}

// GetPreference returns the preference that applies to trackID.
func (p Preferences) GetPreference(trackID string) Preference {
	if preference, found := p.Tracks[trackID]; found {
		return preference
	}
	return p.Default
}

// GetName returns a name that is unique among the streams of one sender. It is the track id for layer 0.
func (s Stream) GetName() string {
	if s.Layer == 0 {
		return s.TrackID
	}
	return s.TrackID + layerSeparator + strconv.Itoa(int(s.Layer))
}

// ParseName is the inverse of Stream.GetName.
func ParseName(name string) (trackID string, layer int) {
	trackID, suffix, _ := strings.Cut(name, layerSeparator)
	layer, _ = strconv.Atoi(suffix) // The result is 0 for an empty suffix.
	return trackID, layer
}
