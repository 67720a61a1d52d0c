package negotiation

import (
	"net"
	"net/netip"
	"testing"

	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// pionClient exchanges SDP between a pion PeerConnection and an impolite Negotiator.
type pionClient struct {
	*webrtc.PeerConnection
	t           *testing.T
	server      peer
	lastOfferID uint64
}

// listenUDP returns the address of a loopback socket that ignores a client's connectivity checks.
func listenUDP(t *testing.T) netip.AddrPort {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return netip.MustParseAddrPort(socket.LocalAddr().String())
}

// newPionClient uses the default media engine. Its settings only confine ICE to loopback.
func newPionClient(t *testing.T) *pionClient {
	server := newPeer(Impolite, listenUDP(t))
	var settings webrtc.SettingEngine
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	connection, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connection.Close()) })
	return &pionClient{PeerConnection: connection, t: t, server: server}
}

// publishTrack returns the sender and the stream that the server is expected to receive.
func (c *pionClient) publishTrack(id string, video bool) (*webrtc.RTPSender, table.Stream) {
	mimeType, payloadType := webrtc.MimeTypeOpus, codec.Opus.GetDefaultPayloadType()
	if video {
		mimeType, payloadType = webrtc.MimeTypeVP8, codec.VP8.GetDefaultPayloadType()
	}
	track, err := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: mimeType}, id, "stream")
	require.NoError(c.t, err)
	sender, err := c.AddTrack(track)
	require.NoError(c.t, err)
	encoding := sender.GetParameters().Encodings[0]
	stream := table.Stream{TrackID: id, Codec: codec.GetDefault(video), SSRC: uint32(encoding.SSRC), PayloadType: payloadType}
	if video {
		stream.RTXSSRC, stream.RTXPayloadType = uint32(encoding.RTX.SSRC), 97
		stream.Extensions = table.Extensions{MID: 1, RID: 2, RepairedRID: 3, TransportSequence: 4}
	}
	return sender, stream
}

func (c *pionClient) applyLocalDescription(description webrtc.SessionDescription, err error) string {
	require.NoError(c.t, err)
	gathered := webrtc.GatheringCompletePromise(c.PeerConnection)
	require.NoError(c.t, c.SetLocalDescription(description))
	<-gathered
	return c.LocalDescription().SDP
}

func (c *pionClient) exchangeClientOffer(options *webrtc.OfferOptions) {
	c.lastOfferID++
	offer := &protocol.Offer{ID: c.lastOfferID, SDP: c.applyLocalDescription(c.CreateOffer(options)), Tracks: map[string]string{}}
	for _, transceiver := range c.GetTransceivers() {
		if sender := transceiver.Sender(); sender != nil && sender.Track() != nil {
			offer.Tracks[transceiver.Mid()] = sender.Track().ID()
		}
	}
	output := c.server.mustReceive(c.t, nil, offer)
	reply := output.Message.Reply
	require.Empty(c.t, output.RejectedTrackIDs)
	require.Equal(c.t, protocol.OfferAnswered, reply.Outcome, reply.Reason)
	require.NoError(c.t, c.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: reply.SDP}))
}

// exchangeServerOffer sets the server's intent to ids, and checks that pion has a receiver for each.
func (c *pionClient) exchangeServerOffer(ids ...string) {
	c.server.SetIntent(buildTracks(ids...))
	offer := c.server.Negotiate().Message.Offer
	require.NoError(c.t, c.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer.SDP}))
	answer := c.applyLocalDescription(c.CreateAnswer(nil))
	c.server.mustReceive(c.t, &protocol.OfferReply{OfferID: offer.ID, Outcome: protocol.OfferAnswered, SDP: answer}, nil)
	require.ElementsMatch(c.t, ids, listTrackIDs(c.server.Sending()))

	trackIDBySSRC := map[uint32]string{}
	for _, receiver := range c.GetReceivers() {
		for _, track := range receiver.Tracks() {
			trackIDBySSRC[uint32(track.SSRC())] = track.ID()
		}
	}
	for _, stream := range c.server.Sending() {
		assert.Equal(c.t, stream.TrackID, trackIDBySSRC[stream.SSRC])
	}
}

func TestPionOffersFirst(t *testing.T) {
	c := newPionClient(t)
	_, microphone := c.publishTrack("microphone", false)
	cameraSender, camera := c.publishTrack("camera", true)
	c.exchangeClientOffer(nil)
	c.exchangeServerOffer("a1", "v1")
	assert.Equal(t, []table.Stream{microphone, camera}, c.server.Receiving())

	require.NoError(t, c.RemoveTrack(cameraSender))
	c.exchangeClientOffer(nil)
	c.exchangeServerOffer("a2")
	c.exchangeClientOffer(nil)
	c.exchangeServerOffer("a2", "v2")
	assert.Equal(t, []string{"0", "1", "s0", "s1"}, c.server.listMids())

	originalUfrag := c.server.Local().Ufrag
	c.exchangeClientOffer(&webrtc.OfferOptions{ICERestart: true})
	assert.NotEqual(t, originalUfrag, c.server.Local().Ufrag)
	assert.Equal(t, []table.Stream{microphone}, c.server.Receiving())
}

func TestPionAnswersFirst(t *testing.T) {
	c := newPionClient(t)
	c.exchangeServerOffer("v1")
	_, camera := c.publishTrack("camera", true)
	c.exchangeClientOffer(nil)
	c.exchangeServerOffer()
	c.exchangeServerOffer("v2")
	camera.Extensions = table.Extensions{TransportSequence: 3, MID: 4, RID: 10, RepairedRID: 11}
	assert.Equal(t, []table.Stream{camera}, c.server.Receiving())
	assert.Equal(t, []string{"s0", "0"}, c.server.listMids())
}

func TestPionDataChannelIsRejected(t *testing.T) {
	c := newPionClient(t)
	_, err := c.CreateDataChannel("chat", nil)
	require.NoError(t, err)
	_, microphone := c.publishTrack("microphone", false)
	c.exchangeClientOffer(nil)
	c.exchangeServerOffer("v1")
	c.exchangeClientOffer(nil)
	assert.Contains(t, c.RemoteDescription().SDP, "m=application 0 UDP/DTLS/SCTP webrtc-datachannel")
	assert.Equal(t, []table.Stream{microphone}, c.server.Receiving())
}
