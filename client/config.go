package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// Config describes a session. Only URLs and Token are required.
//
// The callbacks other than OnPacket, and the Trace, run one at a time on the session's goroutine,
// possibly before Join returns. They must not block, and may call any method that does not wait.
type Config struct {
	// URLs are the ws:// or wss:// URLs of any nodes of the cluster, or of its load balancer.
	URLs []string
	// Token is a JWT from the application's backend; see package auth.
	Token string
	// Tracks are published together with the join.
	Tracks []*LocalTrack
	// ManualSubscribe receives only the tracks named in SetSubscribed, instead of all.
	ManualSubscribe bool
	// VideoPreferences, if set, apply from the join until Session.SetVideoPreferences.
	VideoPreferences *protocol.Preferences
	// VideoCodecs are those that OnPacket handles besides VP8. Browsers change to VP8 for a subscriber that lacks
	// theirs, so a track's codec can change once, from H.264 to VP8. Its sequence numbers and timestamps then start anew.
	VideoCodecs []protocol.Codec
	// NoStandby saves the link to a second node. Restoring the call after a server's
	// crash then takes about four more round trips; see docs/performance.md.
	NoStandby bool
	// NoAudioCopies saves the copy of each unmuted audio track that goes to the second node, about 30 kbit/s plus the
	// track's bitrate. Subscribers then lose the audio of a server's outage; see docs/media-failover.md.
	NoAudioCopies bool
	// NoMovingTransport keeps the session's keys on one node, even if the nodes run with --moving-transport. Its whole room then
	// changes to the second links at a takeover, which costs a keyframe per camera.
	NoMovingTransport bool

	// OnEvent receives every change of the room after the join, once and in the room's order.
	OnEvent       func(protocol.Event)
	OnStateChange func(State)
	// OnMessage receives the durable messages after the join, the session's own included, each once and after its OnEvent.
	// OnLossyMessage receives the lossy messages of other participants. Neither may modify a message's To.
	OnMessage, OnLossyMessage func(protocol.Message)
	// OnTrackRejected reports a track that the server refused to negotiate, or whose grant a moderator
	// withdrew. It is unpublished.
	OnTrackRejected func(trackID string, err error)
	// OnUndecodableTrack reports each track of the room whose codec is not in VideoCodecs, and whose publisher cannot
	// change it. OnPacket receives nothing of it, even while it is subscribed.
	OnUndecodableTrack func(protocol.Track)
	// OnPausedChange receives the subscribed tracks that the server does not send, because the link
	// or the server lacks the capacity, or because they are outside the client's selection in a large room.
	// They continue by themselves, a video at a keyframe.
	OnPausedChange func(trackIDs []string)
	// OnSpeakersChange receives the sorted identities of those who speak, which may include the session's own.
	// They must not be modified.
	OnSpeakersChange func(identities []string)
	// OnPacketTimeChange receives the duration of audio that an overloaded node asks for in each packet of the microphone, and
	// 0 when it no longer asks. An application that can set its Opus encoder's frame size should follow it.
	OnPacketTimeChange func(packetTime time.Duration)
	// OnQualityChange receives each change of a participant's connection quality, the session's own included. Everyone
	// starts as protocol.QualityGood, and a degraded participant that leaves returns to it.
	OnQualityChange func(protocol.ParticipantQuality)
	// OnPacket receives the packets of subscribed tracks as they arrive, on a media goroutine. Calls
	// for different tracks can overlap.
	OnPacket func(Packet)

	// Dial opens "tcp" connections for signaling, and "udp" or "tcp" ones for media. The default
	// remembers each host's addresses, and repeats a slow lookup or handshake after 250 ms.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// TLS configures wss:// connections, such as to trust a private CA. The default trusts the system's CAs.
	TLS   *tls.Config
	Trace *Trace
}

// State tells whether a session can send and receive.
type State string

// States.
const (
	// StateConnecting lasts until the first StateConnected.
	StateConnecting = State(clientstate.StateConnecting)
	// StateConnected means that signaling works, and media too if there is any to carry.
	StateConnected = State(clientstate.StateConnected)
	// StateReconnecting means that the SDK is resuming the session. It tries until the cluster
	// accepts or refuses it.
	StateReconnecting = State(clientstate.StateReconnecting)
	// StateEnded is final; Session.Err has the reason.
	StateEnded = State(clientstate.StateEnded)
)

// Packet is one received RTP packet.
type Packet struct {
	TrackID string
	// Identity is the participant that publishes the track.
	Identity string
	Kind     protocol.TrackKind
	// CaptureTime is when the publisher captured the media, by the publisher's own clock, which can differ from the
	// local one by any amount. It synchronizes the tracks of one publisher. It is zero until the track's first
	// sender report, which takes up to 2 s from the Go SDK and several seconds for a browser's audio.
	CaptureTime time.Time
	// Codec is the format of the payload.
	Codec protocol.Codec
	// Node is the name of the node that forwarded it.
	Node string
	// RTP is valid only during the call of OnPacket. A track keeps its SSRC, and its sequence numbers and
	// timestamps continue when the room moves to another node: the timestamp advances by the time between
	// the two nodes' packets. If the old node's last packet arrives after the new node's first, it has a
	// higher sequence number and a lower timestamp. A Go publisher's audio always has the numbers of its own order.
	RTP *rtp.Packet
}

func (c *Config) validate() error {
	if len(c.URLs) == 0 {
		return errors.New("URLs is empty")
	}
	for _, rawURL := range c.URLs {
		if parsed, err := url.Parse(rawURL); err != nil || parsed.Host == "" || parsed.Scheme != "ws" && parsed.Scheme != "wss" {
			return fmt.Errorf("URL %q is not of the form ws://HOST:PORT or wss://HOST:PORT", rawURL)
		}
	}
	return c.validateVideoCodecs()
}
