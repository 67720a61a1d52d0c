package driver

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/livekit/protocol/logger"
	lksdk "github.com/livekit/server-sdk-go/v2"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	maxPacketBytes = 1500
	// The dimensions in a synthetic keyframe.
	videoWidth, videoHeight = 640, 360
)

var codecs = map[protocol.TrackKind]webrtc.RTPCodecCapability{
	protocol.KindAudio: {MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2},
	protocol.KindVideo: {MimeType: webrtc.MimeTypeVP8, ClockRate: 90000},
}

// participant is one client of either server. joinRoom connects it to LiveKit, with that server's Go SDK.
type participant struct {
	plan      scenario.Participant
	newRandom func(purpose string) *rand.Rand
	// subscriberCount is the number of others in the room, and streamCount that of their unmuted tracks.
	subscriberCount, streamCount int
	onLeftEvent                  func()
	meter                        meter
}

func newParticipants(s *scenario.Scenario, onLeftEvent func()) (participants []*participant) {
	roomSizes, unmutedCounts := map[string]int{}, map[string]int{}
	for _, plan := range s.ExpandParticipants() {
		p := &participant{plan: plan, newRandom: s.NewRandom, onLeftEvent: onLeftEvent}
		participants = append(participants, p)
		roomSizes[plan.Room]++
		unmutedCounts[plan.Room] += p.countUnmutedTracks()
	}
	for _, p := range participants {
		p.subscriberCount = roomSizes[p.plan.Room] - 1
		p.streamCount = unmutedCounts[p.plan.Room] - p.countUnmutedTracks()
	}
	return participants
}

func (p *participant) countUnmutedTracks() int {
	if p.plan.IsAudioMuted {
		return len(p.plan.Kinds) - 1
	}
	return len(p.plan.Kinds)
}

// joinRoom connects, subscribes to every track and publishes. The participant stays until the process exits.
func (p *participant) joinRoom() error {
	client := lksdk.NewRoom(&lksdk.RoomCallback{
		OnParticipantDisconnected: func(*lksdk.RemoteParticipant) { p.onLeftEvent() },
		ParticipantCallback: lksdk.ParticipantCallback{
			OnTrackSubscribed: func(track *webrtc.TrackRemote, publication *lksdk.RemoteTrackPublication, _ *lksdk.RemoteParticipant) {
				go p.receivePackets(track, publication.Name())
			},
			OnLocalTrackPublished: p.applyMuteState,
		},
	})
	err := client.Join("ws://"+signalingAddress,
		lksdk.ConnectInfo{APIKey: apiKey, APISecret: apiSecret, RoomName: p.plan.Room, ParticipantIdentity: p.plan.Identity},
		lksdk.WithLogger(loopbackHook{Logger: logger.GetDiscardLogger(), client: client}),
		lksdk.WithDisableRegionDiscovery())
	if err != nil {
		return fmt.Errorf("join of %s: %w", p.plan.Identity, err)
	}
	for _, kind := range p.plan.Kinds {
		if err := p.publishTrack(client, kind); err != nil {
			return fmt.Errorf("%s track of %s: %w", kind, p.plan.Identity, err)
		}
	}
	return nil
}

func (p *participant) publishTrack(client *lksdk.Room, kind protocol.TrackKind) error {
	var source *synthetic.Source
	track, err := lksdk.NewLocalTrack(codecs[kind], lksdk.WithRTCPHandler(func(packet rtcp.Packet) {
		switch packet.(type) {
		case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
			source.RequestKeyframe()
		}
	}))
	if err != nil {
		return err
	}
	options := &lksdk.TrackPublicationOptions{Name: fmt.Sprintf("%s.%s", p.plan.Identity, kind)}
	if kind == protocol.KindVideo {
		options.VideoWidth, options.VideoHeight = videoWidth, videoHeight
	}
	source = p.newSource(kind, options.Name, func(packet *rtp.Packet) error { return track.WriteRTP(packet, nil) })
	track.OnBind(source.RequestKeyframe)
	if kind != protocol.KindAudio || !p.plan.IsAudioMuted {
		go source.Run(context.Background())
	}
	_, err = client.LocalParticipant.PublishTrack(track, options)
	return err
}

func (p *participant) newSource(kind protocol.TrackKind, trackName string, writeRTP func(*rtp.Packet) error) *synthetic.Source {
	media := p.plan.Group.Media
	rate := media.GetRate(kind)
	return synthetic.NewSource(synthetic.Config{
		TrackID: trackName, IsVideo: kind == protocol.KindVideo,
		Kbps: rate.Kbps, FramesPerSecond: rate.FramesPerSecond, SizeVariation: media.SizeVariation,
		Random: p.newRandom(trackName), Now: readClock, RecordLag: p.meter.recordPacingLag,
		Send: func(packet *rtp.Packet, content history.Packet) bool {
			p.meter.recordSent(content, p.subscriberCount)
			return writeRTP(packet) == nil
		},
	})
}

// applyMuteState runs on every publication, because the SDK republishes tracks unmuted.
func (p *participant) applyMuteState(publication *lksdk.LocalTrackPublication, _ *lksdk.LocalParticipant) {
	publication.SetMuted(publication.Kind() == lksdk.TrackKindAudio && p.plan.IsAudioMuted)
}

// receivePackets reads track until it ends. It ignores the padding and blank frames that the server generates.
func (p *participant) receivePackets(track *webrtc.TrackRemote, trackName string) {
	var packet rtp.Packet
	buffer := make([]byte, maxPacketBytes)
	for {
		length, _, err := track.Read(buffer)
		if err != nil {
			return
		}
		arrival := readClock()
		if packet.Unmarshal(buffer[:length]) != nil {
			continue
		}
		if content, err := synthetic.ParsePayload(trackName, packet.Payload); err == nil {
			p.meter.recordReceived(trackName, content, arrival)
		}
	}
}

// hasAllMedia reports whether every unmuted remote track has delivered a packet of the meter's period.
func (p *participant) hasAllMedia() bool {
	count, _ := p.meter.countStreams()
	return count == p.streamCount
}
