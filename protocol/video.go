package protocol

import "fmt"

// CapabilityLayers in Welcome.Capabilities tells that the node accepts simulcast tracks and Preferences. Every node
// lists it, because the Go SDK of 0.3.0 requires that.
const CapabilityLayers = "layers"

const (
	// MaxLayers limits the spatial layers of a simulcast track.
	MaxLayers = 3
	// MaxPreferences limits Preferences.Tracks.
	MaxPreferences = MaxRoomTracks
)

// Preferences tell a replica how to divide the client's bandwidth among its videos. They replace the previous
// ones and are not committed, so a client repeats them on every link after every Welcome.
type Preferences struct {
	// Default applies to each track that is not in Tracks.
	Default VideoPreference `json:"default,omitzero"`
	// Tracks is keyed by track id.
	Tracks map[string]VideoPreference `json:"tracks,omitempty"`
}

// VideoPreference describes how a subscriber shows one video.
type VideoPreference struct {
	// Priority orders the videos on a limited link, highest first.
	Priority uint8 `json:"priority,omitzero"`
	// MaxHeight excludes the layers above the smallest one with at least this many rows of pixels. 0 excludes none.
	MaxHeight uint16 `json:"max_height,omitzero"`
	// Hidden stops the video without ending the subscription.
	Hidden bool `json:"hidden,omitzero"`
}

// Validate checks the number and the syntax of the track ids.
func (p Preferences) Validate() error {
	if len(p.Tracks) > MaxPreferences {
		return fmt.Errorf("preferences name %d tracks, the limit is %d", len(p.Tracks), MaxPreferences)
	}
	for trackID := range p.Tracks {
		if err := ValidateTrackID(trackID); err != nil {
			return err
		}
	}
	return nil
}

// Layers tells a publisher which layers of its simulcast tracks the replica needs.
type Layers struct {
	// Counts maps a track id to the number of layers to encode, from the smallest. It is at least 1. A track that
	// is absent keeps its count, which is initially all of its layers.
	Counts map[string]int `json:"counts"`
	// Omitted has, for a track of Counts, the bit 1 << index of each layer within its count that nobody needs. The
	// publisher may stop those too.
	Omitted map[string]uint8 `json:"omitted,omitempty"`
}
