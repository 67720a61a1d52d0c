package clientstate

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// Input is a SetPreferences or one of the types below. A connection is identified by its generation.
type Input interface{ applyTo(*Client) }

// Opened reports that a Dial succeeded.
type Opened struct{ Generation uint64 }

// Received delivers a message from the node at URL. It is also returned as an effect, ahead of those
// that it causes, so that a trace is in causal order.
type Received struct {
	Generation uint64
	URL        string
	Message    protocol.ServerMessage
}

// Closed reports that a Dial failed or a connection closed.
type Closed struct{ Generation uint64 }

// Submit queues a valid request, whose ID the client assigns. Tag is returned in Completed.
type Submit struct {
	Request protocol.Request
	Tag     any
	// LayerCount is the number of spatial layers of a simulcast track that Request publishes.
	LayerCount int
}

// NetworkChanged is a hint that the device may have a new address, at which its sockets do not work.
type NetworkChanged struct{}

// PathState tells whether a transport carries packets.
type PathState int

// Path states.
const (
	PathConnected PathState = iota
	// PathDisconnected may recover; PathFailed does not.
	PathDisconnected
	PathFailed
)

// PathChanged reports the state of a transport.
type PathChanged struct {
	TransportID uint64
	State       PathState
}

// Activated reports an activation that arrived on the media path of a transport.
type Activated struct {
	TransportID uint64
	Activation  protocol.Activation
}

// MediaReceived reports the Age of the last packet on the transport SelectTransports.SendID. A driver that
// can tell passes it with every Step.
type MediaReceived struct{ Age time.Duration }

// Abort ends the client with Err, without leaving the room.
type Abort struct{ Err error }

func (input Opened) applyTo(c *Client)      { c.handleOpened(input.Generation) }
func (input Received) applyTo(c *Client)    { c.handleReceived(input) }
func (input Closed) applyTo(c *Client)      { c.handleClosed(input.Generation) }
func (input Submit) applyTo(c *Client)      { c.handleSubmit(input) }
func (NetworkChanged) applyTo(c *Client)    { c.handleNetworkChanged() }
func (input PathChanged) applyTo(c *Client) { c.handlePathChanged(input) }
func (input Activated) applyTo(c *Client)   { c.handleMediaActivation(input) }
func (input MediaReceived) applyTo(c *Client) {
	c.mediaDeadline = c.uptime + mediaSilenceTimeout - input.Age
}
func (input Abort) applyTo(c *Client) { c.endSession(input.Err) }

// Effect is a ModeratorMuteChanged, a LayerDemandChanged, a MovePlanned or one of the types below.
type Effect interface{ isEffect() }

// Dial opens a WebSocket to the node at URL, and needs an Opened or a Closed.
type Dial struct {
	Generation uint64
	URL        string
}

// Send writes a message.
type Send struct {
	Generation uint64
	Message    protocol.ClientMessage
}

// Close closes a connection or cancels its Dial. Every Dial is followed by exactly one.
type Close struct{ Generation uint64 }

// ConfigureTransport connects the transport, the first time, and sets its streams.
type ConfigureTransport struct {
	TransportID        uint64
	Node               protocol.Node
	Local, Remote      sdp.Endpoint
	Sending, Receiving []table.Stream
	// MayMove tells that a CheckStandbyPath or a MoveTransport may follow.
	MayMove bool
}

// RebindTransport moves every transport to new sockets.
type RebindTransport struct{}

// VerifyTransport needs a PathChanged once the transport is seen to work, from a new socket
// if necessary.
type VerifyTransport struct{ TransportID uint64 }

// CloseTransport ends a transport, configured or not.
type CloseTransport struct{ TransportID uint64 }

// SelectTransports gives the transports their roles. They may not be configured yet. An id of 0 is none.
type SelectTransports struct {
	// SendID is the transport to send on. A track stays on its previous one until this one can carry it, and
	// a video track until its next keyframe.
	SendID uint64
	// URL and Activation are those of the replica of SendID.
	URL        string
	Activation protocol.Activation
	// PrimaryID is the transport to the owner. Any other one may lag, so the driver drops its packets unless
	// the roster allows them.
	PrimaryID uint64
}

// Attached reports an accepted Welcome from an owner.
type Attached struct {
	Generation uint64
	Epoch      int64
	Welcome    protocol.Welcome
}

// Applied reports the next event of the room.
type Applied struct{ Event protocol.Event }

// Requested reports the id that a request was given.
type Requested struct{ Request protocol.Request }

// Completed reports the final outcome of a request.
type Completed struct {
	Outcome protocol.Outcome
	Tag     any
}

// Transitioned reports a change of signaling state.
type Transitioned struct {
	TransportID uint64
	negotiation.Transition
	// IsSettled marks the last transition of a Step that leaves the transport to the owner stable. It ends any collision.
	IsSettled bool
}

// TrackRejected reports that a replica refused to negotiate a track, which is being unpublished, or that
// a moderator has removed it.
type TrackRejected struct{ TrackID, Reason string }

// PausedChanged reports the video tracks that the active replica now withholds for lack of capacity.
type PausedChanged struct{ TrackIDs []string }

// StateChanged reports a State other than StateEnded.
type StateChanged struct{ State State }

// Ended is the last effect. Requests that are not Completed have an unknown outcome.
type Ended struct{ Err error }

func (Received) isEffect()           {}
func (Dial) isEffect()               {}
func (Send) isEffect()               {}
func (Close) isEffect()              {}
func (ConfigureTransport) isEffect() {}
func (RebindTransport) isEffect()    {}
func (VerifyTransport) isEffect()    {}
func (CloseTransport) isEffect()     {}
func (SelectTransports) isEffect()   {}
func (Attached) isEffect()           {}
func (Applied) isEffect()            {}
func (Requested) isEffect()          {}
func (Completed) isEffect()          {}
func (Transitioned) isEffect()       {}
func (TrackRejected) isEffect()      {}
func (PausedChanged) isEffect()      {}
func (StateChanged) isEffect()       {}
func (Ended) isEffect()              {}
