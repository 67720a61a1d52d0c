package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// preferencesInterval merges the changes of the preferences on one connection.
const preferencesInterval = 100 * time.Millisecond

// SetPreferences replaces the subscriber's preferences, which must be valid and are not modified afterward.
type SetPreferences struct{ Preferences *protocol.Preferences }

// LayerDemandChanged reports how many layers of a simulcast track the active replica needs.
type LayerDemandChanged struct {
	TrackID    string
	LayerCount int
}

func (input SetPreferences) applyTo(c *Client) { c.preferences = input.Preferences }
func (LayerDemandChanged) isEffect()           {}

// simulcastTrack is a local track with several layers.
type simulcastTrack struct {
	id string
	// demand is the count that was last reported.
	layerCount, demand int
}

// preferenceState is what one connection has been told since its last Welcome.
type preferenceState struct {
	sent       *protocol.Preferences
	nextSendAt time.Duration
}

func (c *Client) addSimulcastTrack(trackID string, layerCount int) {
	c.simulcastTracks = slices.DeleteFunc(c.simulcastTracks, func(rejected simulcastTrack) bool { return rejected.id == trackID })
	if layerCount > 1 {
		c.simulcastTracks = append(c.simulcastTracks, simulcastTrack{id: trackID, layerCount: layerCount, demand: layerCount})
	}
}

// forgetSimulcastTracks drops the tracks that have ended, once there must be some.
func (c *Client) forgetSimulcastTracks() {
	if len(c.simulcastTracks) <= protocol.MaxTracksPerParticipant || len(c.pending) > 0 {
		return
	}
	intended := c.listIntendedTracks()
	c.simulcastTracks = slices.DeleteFunc(c.simulcastTracks, func(track simulcastTrack) bool {
		return !slices.ContainsFunc(intended, func(other protocol.Track) bool { return other.ID == track.id })
	})
}

// getLayerCount returns a negotiation.Track.LayerCount.
func (c *Client) getLayerCount(trackID string) uint8 {
	for _, track := range c.simulcastTracks {
		if track.id == trackID {
			return uint8(track.layerCount)
		}
	}
	return 0
}

// reportLayerDemand applies the counts of the link to send on.
func (c *Client) reportLayerDemand() {
	c.forgetSimulcastTracks()
	if c.activeLink == nil {
		return
	}
	for index := range c.simulcastTracks {
		track := &c.simulcastTracks[index]
		if count := min(c.activeLink.layerCounts[track.id], track.layerCount); count > 0 && count != track.demand {
			track.demand = count
			c.emit(LayerDemandChanged{TrackID: track.id, LayerCount: count})
		}
	}
}

// restartPreferences sends the preferences ahead of any answer that follows a Welcome, so that no video starts too large.
func (c *Client) restartPreferences(l *link) {
	l.connection.preferences = preferenceState{}
	c.sendPreferencesIfDue(l)
}

func (c *Client) hasUnsentPreferences(l *link) bool {
	return l.connection != nil && l.connection.preferences.sent != c.preferences
}

func (c *Client) sendPreferencesIfDue(l *link) {
	if !c.hasUnsentPreferences(l) {
		return
	}
	if state := &l.connection.preferences; c.uptime >= state.nextSendAt {
		state.sent, state.nextSendAt = c.preferences, c.uptime+preferencesInterval
		c.sendOnLink(l, protocol.ClientMessage{Preferences: c.preferences})
	}
}
