package clients_test

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// pionPeer is an unmodified PeerConnection that gathers only loopback candidates.
type pionPeer struct {
	*webrtc.PeerConnection
	t                                     *testing.T
	audioCount, videoCount, keyframeCount atomic.Int32
}

func newPionPeer(t *testing.T, profiles ...dtls.SRTPProtectionProfile) *pionPeer {
	var settings webrtc.SettingEngine
	settings.SetSRTPProtectionProfiles(profiles...)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	connection, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	peer := &pionPeer{PeerConnection: connection, t: t}
	connection.OnTrack(peer.countPackets)
	return peer
}

func (p *pionPeer) countPackets(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
	for {
		switch packet, _, err := track.ReadRTP(); {
		case err != nil:
			return
		case slices.Equal(packet.Payload, keyframePayload):
			p.keyframeCount.Add(1)
		case !slices.Equal(packet.Payload, interframePayload):
		case track.Kind() == webrtc.RTPCodecTypeAudio:
			p.audioCount.Add(1)
		default:
			p.videoCount.Add(1)
		}
	}
}

// addTrack sends only keyframes, starting just below a sequence number wrap.
func (p *pionPeer) addTrack(mimeType, trackID string) *webrtc.RTPTransceiver {
	track, err := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: mimeType}, trackID, "pion")
	require.NoError(p.t, err)
	transceiver, err := p.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})
	require.NoError(p.t, err)
	go func() {
		for number := uint16(65_530); p.t.Context().Err() == nil; number++ {
			_ = track.WriteRTP(&rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: number, Marker: true}, Payload: keyframePayload})
			time.Sleep(frameInterval)
		}
	}()
	return transceiver
}

// negotiate applies the node's first negotiation message, and answers its offer.
func (p *pionPeer) negotiate(socket *rawSocket) {
	received := socket.readUntil(func(message protocol.ServerMessage) bool { return message.Negotiation != nil }).Negotiation
	if reply := received.Reply; reply != nil {
		require.Equal(p.t, protocol.OfferAnswered, reply.Outcome)
		require.NoError(p.t, p.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: reply.SDP}))
	}
	require.NoError(p.t, p.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: received.Offer.SDP}))
	answer, err := p.CreateAnswer(nil)
	require.NoError(p.t, err)
	require.NoError(p.t, p.SetLocalDescription(answer))
	reply := &protocol.OfferReply{OfferID: received.Offer.ID, Outcome: protocol.OfferAnswered, SDP: answer.SDP}
	socket.sendMessage(protocol.ClientMessage{Negotiation: &protocol.Negotiation{Reply: reply}})
}

func (p *pionPeer) waitForMedia() {
	waitUntil(p.t, "pion receives audio and video", func() bool {
		return p.audioCount.Load() >= 10 && p.videoCount.Load() >= 10 && p.keyframeCount.Load() > 0
	})
}

func TestPionPublishesAndReceives(t *testing.T) {
	testPionPublishesAndReceives(t)
}

func TestPionPublishesAndReceivesWithTheMandatorySRTPProfile(t *testing.T) {
	testPionPublishesAndReceives(t, dtls.SRTP_AES128_CM_HMAC_SHA1_80)
}

func testPionPublishesAndReceives(t *testing.T, profiles ...dtls.SRTPProtectionProfile) {
	c := startSingleNode(t)
	tutor, peer := c.joinParticipant("tutor"), newPionPeer(t, profiles...)
	audio, video := peer.addTrack(webrtc.MimeTypeOpus, "microphone"), peer.addTrack(webrtc.MimeTypeVP8, "camera")
	offer, err := peer.CreateOffer(nil)
	require.NoError(t, err)
	require.NoError(t, peer.SetLocalDescription(offer))
	hello := c.buildJoin("pion", protocol.Track{ID: "microphone", Kind: protocol.KindAudio}, protocol.Track{ID: "camera", Kind: protocol.KindVideo})
	hello.Join.AutoSubscribe = true
	hello.Offer = &protocol.Offer{ID: 1, SDP: offer.SDP, Tracks: map[string]string{audio.Mid(): "microphone", video.Mid(): "camera"}}
	peer.negotiate(c.joinSocket(hello))

	peer.waitForMedia()
	tutor.waitForPackets("microphone", "camera")
}

func TestPionAnswersTheFirstOffer(t *testing.T) {
	c := startSingleNode(t)
	c.joinParticipant("tutor")
	peer, hello := newPionPeer(t), c.buildJoin("pion")
	hello.Join.AutoSubscribe = true
	peer.negotiate(c.joinSocket(hello))
	peer.waitForMedia()
}

func TestPionConnectsOnAnIdleSectionAndThenReceives(t *testing.T) {
	c := startSingleNode(t)
	peer, hello := newPionPeer(t), c.buildJoin("pion")
	hello.Join.AutoSubscribe = true
	socket := c.joinSocket(hello)
	peer.negotiate(socket)
	waitUntil(t, "pion is connected", func() bool { return peer.ConnectionState() == webrtc.PeerConnectionStateConnected })

	c.joinParticipant("tutor")
	peer.negotiate(socket)
	peer.waitForMedia()
}

func TestPionReceivesOnASectionThatWasIdleInTwoOffers(t *testing.T) {
	c := startSingleNode(t)
	tutor, peer, hello := c.joinParticipant("tutor"), newPionPeer(t), c.buildJoin("pion")
	hello.Join.AutoSubscribe = true
	socket := c.joinSocket(hello)
	peer.negotiate(socket)
	peer.waitForMedia()
	for _, trackID := range []string{tutor.microphone.ID(), tutor.camera.ID()} {
		tutor.WaitForCall(tutor.Unpublish(trackID))
		peer.negotiate(socket)
	}

	c.joinParticipant("student")
	peer.audioCount.Store(0)
	peer.videoCount.Store(0)
	peer.negotiate(socket)
	peer.waitForMedia()
}
