package clients_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

// systemPython is the interpreter that finds the modules of Debian's packages.
const systemPython = "/usr/bin/python3"

// stackMessage is one line of a peer script's input or output: an "offer" or an "answer" with its SDP,
// "decoded" with the Kind of a remote track that plays, or "error" with its Text.
type stackMessage struct {
	Type string `json:"type"`
	SDP  string `json:"sdp,omitempty"`
	Kind string `json:"kind,omitempty"`
	Text string `json:"text,omitempty"`
}

// stackPeer connects the WebRTC stack of a script in testdata to a node.
type stackPeer struct {
	t            *testing.T
	input        *json.Encoder
	output       *json.Decoder
	socket       *rawSocket
	decodedKinds []string
	// offeredTrackCount is the number of tracks in the last answered offer.
	offeredTrackCount int
}

func startStackPeer(t *testing.T, name string) *stackPeer {
	command := exec.CommandContext(newContext(t), systemPython, "testdata/"+name+"_peer.py")
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	return &stackPeer{t: t, input: json.NewEncoder(input), output: json.NewDecoder(output)}
}

func (p *stackPeer) readMessage() (message stackMessage) {
	require.NoError(p.t, p.output.Decode(&message), "decoded so far: %q", p.decodedKinds)
	if message.Type == "decoded" {
		p.decodedKinds = append(p.decodedKinds, message.Kind)
	}
	return message
}

func (p *stackPeer) readDescription() (text string) {
	for text == "" {
		text = p.readMessage().SDP
	}
	return text
}

func (p *stackPeer) joinRoom(c *testCluster, identity, offer string) {
	description, err := sdp.Parse(offer)
	require.NoError(p.t, err)
	hello := c.buildJoin(identity)
	hello.Join.AutoSubscribe, hello.Offer = true, &protocol.Offer{ID: 1, SDP: offer, Tracks: map[string]string{}}
	for _, section := range description.Sections {
		track := protocol.Track{ID: identity + "-" + string(section.Kind), Kind: protocol.TrackKind(section.Kind)}
		hello.Join.Tracks, hello.Offer.Tracks[section.Mid] = append(hello.Join.Tracks, track), track.ID
	}
	p.socket = c.joinSocket(hello)
	p.negotiate()
}

// negotiate applies the node's next negotiation message.
func (p *stackPeer) negotiate() {
	received := p.socket.readUntil(func(message protocol.ServerMessage) bool { return message.Negotiation != nil }).Negotiation
	if reply := received.Reply; reply != nil {
		require.Equal(p.t, protocol.OfferAnswered, reply.Outcome, "%+v", reply)
		require.NoError(p.t, p.input.Encode(stackMessage{Type: "answer", SDP: reply.SDP}))
	}
	if offer := received.Offer; offer != nil {
		require.NoError(p.t, p.input.Encode(stackMessage{Type: "offer", SDP: offer.SDP}))
		reply := &protocol.OfferReply{OfferID: offer.ID, Outcome: protocol.OfferAnswered, SDP: p.readDescription()}
		p.socket.sendMessage(protocol.ClientMessage{Negotiation: &protocol.Negotiation{Reply: reply}})
		p.offeredTrackCount = len(offer.Tracks)
	}
}

func requireStacks(t *testing.T) {
	if exec.CommandContext(t.Context(), systemPython, "-c", "import aiortc, gi; gi.require_version('GstWebRTC', '1.0')").Run() != nil {
		t.Skip("aiortc or GStreamer is not installed; .ci/packages lists the Debian packages")
	}
}

func TestGStreamerAndAiortcDecodeEachOthersTracks(t *testing.T) {
	requireStacks(t)
	c := startSingleNode(t)
	gstreamer, aiortc := startStackPeer(t, "gstreamer"), startStackPeer(t, "aiortc")
	gstreamerOffer, aiortcOffer := gstreamer.readDescription(), aiortc.readDescription()
	gstreamer.joinRoom(c, "gstreamer", gstreamerOffer)
	aiortc.joinRoom(c, "aiortc", aiortcOffer)
	gstreamer.negotiate()
	for _, peer := range []*stackPeer{gstreamer, aiortc} {
		for len(peer.decodedKinds) < 2 {
			peer.readMessage()
		}
		require.ElementsMatch(t, []string{"audio", "video"}, peer.decodedKinds)
	}
}
