package client

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/sdk/splice"
	"github.com/wovenleaf/rsfu/protocol"
)

// payloadTypeCount is the range of an RTP payload type.
const payloadTypeCount = 128

func (c *Config) validateVideoCodecs() error {
	for _, name := range c.VideoCodecs {
		if name != protocol.CodecVP8 && name != protocol.CodecH264 {
			return fmt.Errorf("VideoCodecs has %q, expected vp8 or h264", name)
		}
	}
	return nil
}

// checkCodecs runs once for each track of the room, when the session learns of it.
func (d *driver) checkCodecs(tracks ...protocol.Track) {
	s := d.session
	for _, track := range tracks {
		switch local := s.findTrack(track.ID); {
		case local == nil && !track.CanFallBack && !track.IsDecodable(s.config.VideoCodecs):
			callIfSet(s.config.OnUndecodableTrack, track)
		case local != nil && local.describe().GetCodec() != track.GetCodec():
			// The node has stored the default codec, so subscribers would take the payloads for VP8.
			reason := fmt.Sprintf("codec %s needs a cluster whose upgrade is finalized; its operator must run `rsfu upgrade finalize`", local.config.Codec)
			s.inbox.Put(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionUnpublish, TrackID: track.ID}})
			d.notifyApplication(clientstate.TrackRejected{TrackID: track.ID, Reason: reason})
		}
	}
}

func (d *driver) checkEventCodecs(event protocol.Event) {
	if event.Type == protocol.EventPublished && event.Track != nil {
		d.checkCodecs(*event.Track)
	} else if event.Participant != nil {
		d.checkCodecs(event.Participant.Tracks...)
	}
}

// codecTable maps the payload types of one transport to their codecs. It is safe for one writer and many readers.
type codecTable struct {
	codecs atomic.Pointer[[payloadTypeCount]codec.Codec]
}

// addStreams must precede the first packet of streams.
func (t *codecTable) addStreams(streams []table.Stream) {
	var next [payloadTypeCount]codec.Codec
	if previous := t.codecs.Load(); previous != nil {
		next = *previous
	}
	for _, stream := range streams {
		next[stream.PayloadType] = stream.Codec
	}
	t.codecs.Store(&next)
}

func (t *codecTable) getCodec(packet *rtp.Packet) codec.Codec {
	return t.codecs.Load()[packet.PayloadType%payloadTypeCount]
}

// hasCurrentCodec reports whether packet has the codec that the roster names. After a fallback, a replica that lags
// still sends the previous one.
func (s *Session) hasCurrentCodec(packet Packet) bool {
	if len(s.config.VideoCodecs) == 0 || packet.Codec == protocol.CodecOpus {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	published, _, found := s.roster.FindTrack(packet.TrackID)
	return !found || published.GetCodec() == packet.Codec
}

// followCodec starts the video track anew if its previous packet had another codec. It requires track.deliveryMutex.
func (r *remoteTracks) followCodec(track *remoteTrack, name protocol.Codec) {
	if name == track.deliveredCodec || name != protocol.CodecVP8 && name != protocol.CodecH264 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	track.deliveredCodec = name
	track.splicer = splice.New(codec.GetForTrack(protocol.Track{Kind: protocol.KindVideo, Codec: name}))
	track.deferred, track.reorder.held, track.metadata.captureTime = nil, nil, time.Time{}
}
