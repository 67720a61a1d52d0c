package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/sdk/mediaclient"
	"github.com/wovenleaf/rsfu/protocol"
)

// trackIDLength gives a track id 80 random bits.
const trackIDLength = 16

// MaxPayloadBytes is the largest RTP payload that reaches every subscriber. With all headers, and those of a
// TURN channel, it fits IPv6's minimum MTU of 1,280 bytes. pion's packetizer keeps to it with an MTU of 1,200.
const MaxPayloadBytes = 1188

// ErrNotSending is returned for a packet that was dropped because its track is muted or not
// published, or the session has no media path or has stopped.
// Keep writing: sending continues by itself, for video at a keyframe.
var ErrNotSending = mediaclient.ErrNotSending

// TrackConfig describes a LocalTrack.
type TrackConfig struct {
	Kind protocol.TrackKind
	// Codec is the format of the payloads. The default is Opus for audio and VP8 for video. Only subscribers that list
	// protocol.CodecH264 receive such a track, and a cluster rejects it until its upgrade is finalized.
	Codec protocol.Codec
	// Muted publishes the track muted.
	Muted bool
	// OnKeyframeRequest asks a video encoder for a keyframe. Subscribers wait for it, so encode the last picture again
	// at once if the next one is not ready. It runs on a media goroutine and must not block.
	OnKeyframeRequest func()

	// LayerCount is the number of spatial layers of simulcast video, up to protocol.MaxLayers. Layer 0 is the
	// smallest. 0 and 1 mean a single layer.
	LayerCount int
	// OnLayerKeyframeRequest, if set, is called instead of OnKeyframeRequest, with the layer that needs the keyframe.
	OnLayerKeyframeRequest func(layer int)
	// OnLayerDemand tells that subscribers need only the first layerCount layers, so the encoder may stop the
	// others. It runs like the callbacks of Config.
	OnLayerDemand func(layerCount int)
}

// LocalTrack is a source of media. It can be published once, and stays valid across reconnects. Clone continues it
// in another room.
type LocalTrack struct {
	id     string
	config TrackConfig

	session                              atomic.Pointer[Session]
	muted, mutedByModerator, unpublished atomic.Bool
	layers                               []localLayer
	// original is the track that Clone was called on, until this one is added to a session.
	original atomic.Pointer[LocalTrack]

	// claimMutex orders a mute of a track that is in no session with addTrack. No other mutex is acquired under it.
	claimMutex sync.Mutex

	// The session's mutex guards these. completedMuted is the state after the SetMuted calls that have an outcome.
	completedMuted bool
	lastMuteCall   *Call
	// isPublished is set when the track's Join returns or its Publish succeeds.
	isPublished bool
}

// localTracks maps the id of each reachable LocalTrack to its weak.Pointer. SetMuted takes an id, and is the only
// way to mute a track, even one that is in no session.
var localTracks sync.Map

func findLocalTrack(trackID string) *LocalTrack {
	value, _ := localTracks.Load(trackID)
	pointer, _ := value.(weak.Pointer[LocalTrack])
	return pointer.Value()
}

// NewLocalTrack returns an unpublished track with a random id.
func NewLocalTrack(config TrackConfig) *LocalTrack {
	track := &LocalTrack{id: rand.Text()[:trackIDLength], config: config}
	track.layers = newLocalLayers(track.id, config)
	track.muted.Store(config.Muted)
	localTracks.Store(track.id, weak.Make(track))
	runtime.AddCleanup(track, func(trackID string) { localTracks.Delete(trackID) }, track.id)
	return track
}

// Clone returns an unpublished track of the same source, with a new id, for another publish or the next room. It
// starts muted if t is Muted at the time of this call or of that publish, and stays so until SetMuted unmutes it.
func (t *LocalTrack) Clone() *LocalTrack {
	config := t.config
	config.Muted = t.Muted()
	clone := NewLocalTrack(config)
	clone.original.Store(t)
	return clone
}

// Muted reports whether the user or a moderator has muted the track. A moderator's mute lasts until an unmute is saved.
func (t *LocalTrack) Muted() bool {
	original := t.original.Load()
	return t.muted.Load() || t.mutedByModerator.Load() || original != nil && original.Muted()
}

// ID returns the id under which other participants see the track.
func (t *LocalTrack) ID() string {
	return t.id
}

// WriteRTP sends the payload, timestamp and marker of packet, in the format of TrackConfig.Codec. The
// SDK assigns the SSRC, payload type and sequence number. A payload above MaxPayloadBytes is lost on a
// path with a small MTU. One that does not fit a datagram of 1,500 bytes is an error.
func (t *LocalTrack) WriteRTP(packet *rtp.Packet) error { return t.WriteLayerRTP(0, packet) }

// WriteLayerRTP is WriteRTP for one spatial layer. It returns ErrNotSending for a layer that no subscriber needs.
func (t *LocalTrack) WriteLayerRTP(layer int, packet *rtp.Packet) error {
	if layer < 0 || layer >= len(t.layers) {
		return fmt.Errorf("layer is %d, expected 0 to %d", layer, len(t.layers)-1)
	}
	if len(packet.Payload) > transport.MaxPayloadBytes {
		return fmt.Errorf("the RTP payload has %d bytes, expected at most %d; only %d fit every path",
			len(packet.Payload), transport.MaxPayloadBytes, MaxPayloadBytes)
	}
	session := t.session.Load()
	if session == nil || session.isStopped() || t.unpublished.Load() {
		return ErrNotSending
	}
	route, stream := session.route.Load(), &t.layers[layer]
	if t.isWithheld(stream) {
		route.recordDroppedPacket(stream)
		return ErrNotSending
	}
	if !stream.isVideo {
		return route.writeAudio(stream, packet)
	}
	_, err := route.writeRTP(stream, packet, 0)
	return err
}

func (t *LocalTrack) isWithheld(layer *localLayer) bool {
	return t.muted.Load() || t.mutedByModerator.Load() || layer.isStopped.Load()
}

func (t *LocalTrack) describe() protocol.Track {
	return protocol.Track{ID: t.id, Kind: t.config.Kind, Muted: t.muted.Load(), Codec: t.config.Codec}
}

// addTrack and removeTrack require s.mutex.
func (s *Session) addTrack(track *LocalTrack) error {
	if err := errors.Join(track.describe().Validate(), track.config.validateLayerCount()); err != nil {
		return err
	}
	track.claimMutex.Lock()
	defer track.claimMutex.Unlock()
	if !track.session.CompareAndSwap(nil, s) {
		return fmt.Errorf("track %s has been published before; publish its Clone", track.id)
	}
	if original := track.original.Swap(nil); original != nil && original.Muted() {
		track.muted.Store(true)
	}
	s.tracks[track.id], track.completedMuted, track.lastMuteCall = track, track.muted.Load(), nil
	return nil
}

// markPublished requires s.mutex.
func (s *Session) markPublished(trackID string) {
	if track := s.tracks[trackID]; track != nil {
		track.isPublished = true
	}
}

func (s *Session) removeTrack(trackID string) {
	if track := s.tracks[trackID]; track != nil {
		track.unpublished.Store(true)
		delete(s.tracks, trackID)
	}
}

// releaseRejectedTrack undoes addTrack, and requires s.mutex. The SetMuted calls that follow the publish will be
// rejected too, so only their mutes stay.
func (s *Session) releaseRejectedTrack(trackID string) {
	// An Unpublish before the outcome has removed the track from s.tracks. Its later mutes may have no call in s.
	track := findLocalTrack(trackID)
	if track == nil || track.session.Load() != s {
		return
	}
	isMuted := track.completedMuted || track.muted.Load()
	for call := range s.calls {
		isMuted = isMuted || call.request.Action == protocol.ActionMute && call.request.TrackID == trackID
	}
	track.muted.Store(isMuted)
	s.releaseTrack(track)
}

// releaseTrack keeps only the user's mute, and resets the track before another session can add it. It requires s.mutex.
func (s *Session) releaseTrack(track *LocalTrack) {
	delete(s.tracks, track.id)
	track.mutedByModerator.Store(false)
	track.unpublished.Store(false)
	track.resetLayers()
	track.session.Store(nil)
}

// muteExternalTrack mutes a track that is not in s.tracks. If another session has the track, it returns that
// one instead. It requires s.mutex.
func (s *Session) muteExternalTrack(trackID string) (owner *Session) {
	track := findLocalTrack(trackID)
	if track == nil {
		return nil
	}
	track.claimMutex.Lock()
	defer track.claimMutex.Unlock()
	if owner = track.session.Load(); owner != nil && owner != s {
		return owner
	}
	track.muted.Store(true)
	return nil
}

// completeMuteCall undoes a rejected unmute, unless a later call has superseded it. A rejected mute stays.
func (t *LocalTrack) completeMuteCall(call *Call) {
	if action := call.request.Action; action == protocol.ActionMute || action == protocol.ActionUnmute && call.err == nil {
		t.completedMuted = action == protocol.ActionMute
	}
	if call == t.lastMuteCall {
		t.muted.Store(t.completedMuted)
	}
}

func (s *Session) setModeratorMute(trackID string, muted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if track := s.tracks[trackID]; track != nil {
		track.storeMute(&track.mutedByModerator, muted)
	}
}

// releaseTracks lets another Join use the tracks of one that failed.
func (s *Session) releaseTracks(tracks []*LocalTrack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, track := range tracks {
		if track.session.Load() == s {
			s.releaseTrack(track)
		}
	}
}

// requestKeyframe ignores a transport that neither carries the stream nor is about to.
func (s *Session) requestKeyframe(requester *mediaTransport, streamName string) {
	trackID, layer := table.ParseName(streamName)
	track := s.findTrack(trackID)
	if track == nil || s.isStopped() || !track.config.Kind.IsVideo() {
		return
	}
	switch stream := &track.layers[layer]; {
	case stream.isStopped.Load(), requester != s.route.Load().active && requester != stream.transport.Load():
	case track.config.OnLayerKeyframeRequest != nil:
		track.config.OnLayerKeyframeRequest(layer)
	case track.config.OnKeyframeRequest != nil:
		track.config.OnKeyframeRequest()
	}
}

// repeatLastPacket does nothing unless WriteLayerRTP would send the stream on source.
func (s *Session) repeatLastPacket(source *mediaTransport, streamName string) {
	trackID, layer := table.ParseName(streamName)
	track := s.findTrack(trackID)
	if track == nil || s.isStopped() || track.unpublished.Load() {
		return
	}
	if stream := &track.layers[layer]; !track.isWithheld(stream) && stream.transport.Load() == source {
		source.RepeatLastPacket(streamName)
	}
}
