package client

import (
	"fmt"
	"maps"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// localLayer is one RTP stream of a LocalTrack.
type localLayer struct {
	// name is the result of table.Stream.GetName.
	name    string
	isVideo bool
	codec   codec.Codec
	// isStopped is true while nobody needs the layer.
	isStopped atomic.Bool
	// transport is the one on which the layer's last packet was written.
	transport atomic.Pointer[mediaTransport]
	audio     audioSource
}

func newLocalLayers(trackID string, config TrackConfig) []localLayer {
	layers := make([]localLayer, min(max(config.LayerCount, 1), protocol.MaxLayers))
	for index := range layers {
		layers[index].name = table.Stream{TrackID: trackID, Layer: uint8(index)}.GetName()
		layers[index].isVideo = config.Kind.IsVideo()
		layers[index].codec = codec.GetForTrack(protocol.Track{Kind: config.Kind, Codec: config.Codec})
	}
	return layers
}

func (t *LocalTrack) resetLayers() {
	for index := range t.layers {
		t.layers[index].isStopped.Store(false)
		t.layers[index].transport.Store(nil)
	}
}

func (c *TrackConfig) validateLayerCount() error {
	maxCount := 1
	if c.Kind.IsVideo() {
		maxCount = protocol.MaxLayers
	}
	if c.LayerCount < 0 || c.LayerCount > maxCount {
		return fmt.Errorf("LayerCount of a track of kind %s is %d, expected 0 to %d", c.Kind, c.LayerCount, maxCount)
	}
	return nil
}

// SetVideoPreferences replaces the priorities and sizes of the videos that the session receives. They hold across
// reconnects and moves of the room, and may name tracks that are not published yet.
func (s *Session) SetVideoPreferences(preferences protocol.Preferences) error {
	if err := preferences.Validate(); err != nil {
		return err
	}
	preferences.Tracks = maps.Clone(preferences.Tracks)
	s.remoteTracks.recordPreferences(preferences)
	s.inbox.Put(clientstate.SetPreferences{Preferences: &preferences})
	return nil
}

func (s *Session) findTrack(trackID string) *LocalTrack {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tracks[trackID]
}

// applyLayerDemand asks for the keyframe on which each restarted layer begins.
func (s *Session) applyLayerDemand(demand clientstate.LayerDemandChanged) {
	track := s.findTrack(demand.TrackID)
	if track == nil {
		return
	}
	active := s.route.Load().active
	for index := range track.layers {
		layer, isStopped := &track.layers[index], index >= demand.LayerCount
		if wasStopped := layer.isStopped.Swap(isStopped); wasStopped && !isStopped && active != nil {
			active.RecordDroppedPacket(layer.name)
			// The interval may have begun with a request that was discarded because the layer was stopped.
			active.RepeatKeyframeRequest(layer.name)
		}
	}
	callIfSet(track.config.OnLayerDemand, demand.LayerCount)
}

// requestLayerKeyframes follows the end of a mute. A node requests only the layer that it waits for, and takes one
// that it has never received for stopped.
func (s *Session) requestLayerKeyframes(trackID string) {
	track, active := s.findTrack(trackID), s.route.Load().active
	if track == nil || active == nil || len(track.layers) == 1 {
		return
	}
	for index := range track.layers {
		active.RepeatKeyframeRequest(track.layers[index].name)
	}
}
