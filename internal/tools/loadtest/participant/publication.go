package participant

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/eventloop"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

// publication is a local track and its media source. Participant.mutex guards it.
type publication struct {
	track   *client.LocalTrack
	source  *synthetic.Source
	isMuted bool
	loop    *eventloop.Loop
	// isSending is nil unless the track is a microphone.
	isSending *atomic.Bool
	// stopSource is nil until the first start.
	stopSource func()
}

// addPublication creates a track in its initial mute state. It sends nothing until it is started.
func (p *Participant) addPublication(kind protocol.TrackKind) *publication {
	published := &publication{loop: p.link.GetLoop(), isMuted: p.isInitiallyMuted(kind)}
	if kind == protocol.KindAudio {
		published.isSending = &p.isSendingAudio
	}
	rate := p.Plan.Group.Media.GetRate(kind)
	track := client.NewLocalTrack(client.TrackConfig{
		Kind: kind, Muted: published.isMuted, LayerCount: rate.LayerCount,
		OnLayerKeyframeRequest: func(layer int) { published.source.RequestLayerKeyframe(layer) },
		OnLayerDemand:          func(layerCount int) { published.source.LimitLayers(layerCount) },
	})
	published.track = track
	published.source = synthetic.NewSource(synthetic.Config{
		TrackID: track.ID(), IsVideo: kind.IsVideo(),
		Kbps: rate.Kbps, FramesPerSecond: rate.FramesPerSecond, SizeVariation: p.Plan.Group.Media.SizeVariation,
		Encoder: selectEncoder(p.Plan.Group.Media, kind, rate), LayerCount: rate.LayerCount,
		GetLimit: p.buildLimitReader(kind, rate), GetPacketTime: p.buildPacketTimeReader(kind),
		Random: rand.New(rand.NewPCG(p.trackRandom.Uint64(), p.trackRandom.Uint64())),
		Now:    p.environment.Recorder.Now, RecordLag: p.Meter.recordPacingLag,
		Send: func(packet *rtp.Packet, content history.Packet) bool {
			content.PayloadBytes = len(packet.Payload)
			layer := synthetic.GetLayer(content)
			if content.Height == 0 {
				p.record.RecordPacketSent(track.ID(), content)
			} else if layer == 0 && content.Index == 0 {
				p.record.RecordPacketSent(track.ID(), synthetic.ConvertToSentFrame(content))
			}
			return track.WriteLayerRTP(layer, packet) == nil
		},
	})
	p.publications[kind] = published
	return published
}

// buildLimitReader returns nil unless the track adapts its bitrate. It gets what the microphone leaves of the session's limit.
func (p *Participant) buildLimitReader(kind protocol.TrackKind, rate scenario.Rate) func() float64 {
	media := p.Plan.Group.Media
	if !media.IsAdaptive || kind != protocol.KindVideo || rate.LayerCount > 1 {
		return nil
	}
	audioBitrate := synthetic.AddHeaders(media.Audio.Kbps, media.Audio.FramesPerSecond)
	return func() float64 {
		session := p.session.Load()
		if session == nil {
			return math.Inf(1)
		}
		if p.isSendingAudio.Load() {
			return session.SendLimit() - audioBitrate
		}
		return session.SendLimit()
	}
}

// buildPacketTimeReader returns nil unless the track is a microphone.
func (p *Participant) buildPacketTimeReader(kind protocol.TrackKind) func() time.Duration {
	if kind != protocol.KindAudio {
		return nil
	}
	return func() time.Duration { return time.Duration(p.packetTime.Load()) }
}

func (p *Participant) isInitiallyMuted(kind protocol.TrackKind) bool {
	return p.Plan.IsSilent || kind == protocol.KindAudio && p.Plan.IsAudioMuted
}

func selectEncoder(media scenario.Media, kind protocol.TrackKind, rate scenario.Rate) (encoder synthetic.Encoder) {
	if media.Encoder == "browser" && kind.IsVideo() {
		encoder = synthetic.NewBrowserEncoder(rate.Kbps, rate.FramesPerSecond, kind == protocol.KindScreen)
	}
	encoder.IsImmediate = media.Encoder == "immediate"
	encoder.KeyframeBytes = cmp.Or(rate.KeyframeBytes, encoder.KeyframeBytes)
	return encoder
}

func (p *publication) startUnlessMuted() {
	if !p.isMuted {
		p.stopSource = p.source.Start(p.loop)
		p.recordSending(true)
	}
}

// stop returns after the last packet is written.
func (p *publication) stop() {
	if p.stopSource != nil {
		p.stopSource()
		p.recordSending(false)
	}
}

func (p *publication) recordSending(isSending bool) {
	if p.isSending != nil {
		p.isSending.Store(isSending)
	}
}
