// Package mediaclient is the client's end of one media transport: the controlling ICE agent, the DTLS
// client, and SRTP streams with loss repair.
package mediaclient

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// ErrNotSending means that the transport is not connected or the track is not negotiated.
var ErrNotSending = errors.New("the track is not being sent")

// State is the connectivity of a Conn.
type State string

const (
	// Connecting is the initial state, which is not reported.
	Connecting State = "connecting"
	// Connected means that DTLS is established and the server responds.
	Connected State = "connected"
	// Disconnected means that no authenticated packet arrived for 2.5 s. The Conn may recover.
	Disconnected State = "disconnected"
	// Failed is final: the handshake failed or timed out, or the Conn was disconnected for 10 s.
	Failed State = "failed"
)

// Config describes one transport. Dial and the callbacks are optional. A callback is never invoked with
// an internal lock held or from inside a Conn method, and must not block.
type Config struct {
	Certificate   *transport.Certificate
	Local, Remote sdp.Endpoint
	// MayMove allows MoveTo and SetStandby. Node has the name and the URL of the first node.
	MayMove bool
	Node    Node
	// Dial returns a connected socket for the network "udp" or "tcp". The default is a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// OnPacket gets each packet at most once, in arrival order, one call at a time. packet is valid
	// only during the call. captureTime is that of rtpstream.Receiver.ComputeCaptureTime.
	OnPacket func(trackID string, packet *rtp.Packet, captureTime time.Time)
	// OnDuplicate is called instead of OnPacket for an authentic packet that has arrived before.
	OnDuplicate func(trackID string)
	// The remaining callbacks are invoked one at a time, on the control goroutine.
	OnKeyframeRequest func(trackID string)
	OnStateChange     func(State)
	// OnUnconfirmedTail asks for RepeatLastPacket, because the server may lack the end of a video that has become silent.
	OnUnconfirmedTail func(trackID string)
	// OnActivation gets the activation that the server announces, whenever that is higher than the last one.
	OnActivation func(table.Activation)
	// OnStandbyChange tells whether the node of SetStandby answers. OnMove precedes the activation of a transport's next node.
	OnStandbyChange func(url string, isAnswered bool)
	OnMove          func(url string)
}

// Conn is one transport. It is safe for concurrent use. The track id of an outgoing stream is the result of
// table.Stream.GetName, so that each simulcast layer has its own.
//
// A goroutine per socket handles incoming datagrams, and a control goroutine dials and runs the timers.
type Conn struct {
	config    Config
	cancel    context.CancelFunc
	handshake *transport.Handshake
	// handshakeDone is closed when the handshake's result is recorded.
	handshakeDone chan struct{}
	// wakeup makes the control goroutine run before its timer expires.
	wakeup chan struct{}
	reader reader

	mutex sync.Mutex
	state State
	path  path
	// node is the one to which the transport sends.
	node     *Node
	resender resender
	// standby is nil without SetStandby.
	standby *standbyPath
	session *transport.Session
	// isVerifying lasts from VerifyPath to the next authenticated packet, which sets repeatsState.
	isVerifying, repeatsState bool
	// receivedAt is the time of the last authenticated packet, and mediaAt that of the last RTP in either direction.
	receivedAt, mediaAt time.Time
	// feedbackAt is when the receivers are polled next, or zero if none needs feedback.
	feedbackAt, reportAt time.Time
	requestBudget        requestBudget

	// receivers and senders are keyed by SSRC.
	receivers      map[uint32]*transport.Inbound
	senders        map[uint32]*sender
	sendersByTrack map[string]*sender
	// minKeyframeIndexes has the index after the last packet that FilterPacket refused.
	minKeyframeIndexes map[*transport.Inbound]uint64
	// keyframeTrackIDs are the tracks for which OnKeyframeRequest is due.
	keyframeTrackIDs []string
	sendMeter        congestion.RateMeter
	// announcedLimit is the bitrate that the server last allowed, or 0.
	announcedLimit float64
	// copiesRefusedAt is when the server last refused copies of audio.
	copiesRefusedAt time.Time
	// activation is the highest that the server has announced.
	activation table.Activation
}

// Connect returns at once, and runs ICE and DTLS in the background.
func Connect(config Config) *Conn {
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &Conn{
		config: config, cancel: cancel, handshakeDone: make(chan struct{}), wakeup: make(chan struct{}, 1),
		state: Connecting, path: newPath(config), session: transport.NewSession(), receivedAt: time.Now(),
		receivers: map[uint32]*transport.Inbound{}, senders: map[uint32]*sender{}, sendersByTrack: map[string]*sender{},
		minKeyframeIndexes: map[*transport.Inbound]uint64{},
	}
	c.handshake = transport.NewHandshake(transport.HandshakeConfig{
		IsClient: true, Certificate: config.Certificate, RemoteFingerprint: config.Remote.Fingerprint,
		Send: func(datagram []byte) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.path.WriteDatagram(datagram)
		},
	})
	c.node = &config.Node
	c.session.FollowsAdvances = config.MayMove
	c.reader.conn, c.session.UsesParity, c.session.RepeatsDatagrams = c, true, true
	go c.runHandshake(ctx)
	go c.runControlLoop(ctx)
	return c
}

// SetStreams replaces the negotiated streams. Those that did not change keep their state.
func (c *Conn) SetStreams(sending, receiving []table.Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rtpstream.ReconcileStreams(c.senders, sending, c.openSender, c.closeSender)
	rtpstream.ReconcileStreams(c.receivers, receiving, c.session.OpenInbound, c.closeInbound)
}

// isIdle requires the mutex.
func (c *Conn) isIdle() bool { return time.Since(c.mediaAt) >= rtpstream.IdleTimeout }

// recordMedia notes that an RTP packet was sent or received. The caller holds the mutex.
func (c *Conn) recordMedia(now time.Time) {
	if c.path.extension != 0 && now.Sub(c.mediaAt) >= rtpstream.IdleTimeout {
		c.path.checkAt = now // Its response ends the extension.
		c.wakeControlLoop()
	}
	c.mediaAt = now
}

// GetSilence returns the time since the last authenticated packet, or since Connect if there was none.
func (c *Conn) GetSilence() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.receivedAt)
}

// Rebind returns at once, and moves the transport to a new socket. DTLS and SRTP are kept.
func (c *Conn) Rebind() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.path.dialAt = time.Now()
	c.wakeControlLoop()
}

// MoveTo is Rebind to another node, which continues the transport with the same credentials and keys. It causes no keyframe.
func (c *Conn) MoveTo(candidates []netip.AddrPort) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dialNextNode(candidates)
}

// dialNextNode requires the mutex.
func (c *Conn) dialNextNode(candidates []netip.AddrPort) {
	c.config.Remote.Candidates, c.path.candidateIndex, c.path.isMoving, c.path.dialAt = candidates, 0, true, time.Now()
	c.wakeControlLoop()
}

// Close returns at once, and releases the socket and the goroutines in the background. A callback that
// is already being dispatched may still run. Closing is not reported to OnStateChange.
func (c *Conn) Close() {
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state = Failed
}

func (c *Conn) runHandshake(ctx context.Context) {
	defer close(c.handshakeDone)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keys, err := c.handshake.Run(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.state = Failed
		c.wakeControlLoop()
		return
	}
	c.session.SetKeys(keys)
	c.recordActivity(time.Now())
}

// recordActivity notes that an authenticated packet arrived. The caller holds the mutex.
func (c *Conn) recordActivity(now time.Time) {
	c.receivedAt = now
	if c.isVerifying && c.session.HasKeys() {
		c.isVerifying, c.repeatsState = false, true
		c.wakeControlLoop()
	}
	if c.state == Connected || c.state == Failed || !c.session.HasKeys() {
		return
	}
	c.state = Connected
	for _, s := range c.senders {
		c.requestKeyframe(s)
	}
	c.wakeControlLoop()
}

func (c *Conn) wakeControlLoop() {
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}
