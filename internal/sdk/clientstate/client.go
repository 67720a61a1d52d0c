// Package clientstate is the state machine of one client session: it finds the room's owner, detects
// its loss, resumes, sends each request until it has an outcome, and negotiates as the polite side.
//
// It is pure. A driver calls Step with the time and the inputs that have arrived, and again after
// NextTimeout, and carries out the returned effects in order.
package clientstate

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/runclock"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// silenceTimeout is two and a half heartbeat intervals. After it the client looks for another owner.
	silenceTimeout = 500 * time.Millisecond
	// reconnectingTimeout is the silence after which the application is told, so that a false
	// suspicion shows nothing.
	reconnectingTimeout = time.Second
	// abandonTimeout closes a silent connection. The owner has closed its end long before.
	abandonTimeout = 10 * time.Second
	// searchTickInterval is the resolution of the timers of a search.
	searchTickInterval = 50 * time.Millisecond
)

// State is what the application sees of the connection.
type State string

// States.
const (
	// StateConnecting lasts until the first StateConnected.
	StateConnecting State = "connecting"
	// StateConnected means that signaling works, and media too if there is any to carry.
	StateConnected    State = "connected"
	StateReconnecting State = "reconnecting"
	StateEnded        State = "ended"
)

// Config is fixed for the life of a Client.
type Config struct {
	// URLs are the seeds: any nodes, or a load balancer. There is at least one.
	URLs   []string
	Join   protocol.Join
	Secret string
	// NoStandby keeps a standby only for the moment of a planned handover.
	NoStandby bool
	// Fingerprint is that of the client's DTLS certificate.
	Fingerprint string
	// Random generates ICE credentials, so outside a simulation it must be unpredictable.
	Random *rand.Rand
}

// Client runs one session from its join to its end. Its times are on its run clock.
type Client struct {
	config Config
	state  State
	clock  runclock.Clock
	now    time.Time
	uptime time.Duration

	// welcome is the last accepted one, with its fallback URLs kept up to date; nil before the join.
	welcome *protocol.Welcome
	roster  roster.Roster
	// epoch is the highest that the client has seen.
	epoch int64
	// refusedSince has the time of the first refusal with each code of refusalTimeouts, since the last ordinary message.
	refusedSince map[protocol.ErrorCode]time.Duration
	// hasSentJoin tells that the cluster may have the session, even without a welcome.
	hasSentJoin bool
	leave       *leave

	lastGeneration uint64
	primary        *primaryConnection
	attempts       []*attempt
	search         *search
	// probeStartedAt is the time of the last NetworkChanged at which the owner was responsive, or nil.
	probeStartedAt *time.Duration

	lastRequestID uint64
	pending       []pendingRequest // in id order
	transport     *transport

	standby        *standby
	nextStandbyAt  time.Duration
	handover       handover
	pausedTrackIDs []string

	effects []Effect
}

// New returns a client that starts joining at its first Step.
func New(config Config) *Client {
	return &Client{config: config, state: StateConnecting, refusedSince: map[protocol.ErrorCode]time.Duration{}}
}

// Step handles inputs in order, and then whatever is due at the time now. After the effect Ended it
// does nothing.
func (c *Client) Step(now time.Time, inputs ...Input) []Effect {
	var elapsed time.Duration
	c.now = now
	if c.uptime, elapsed = c.clock.Advance(now); elapsed > 0 {
		c.recordStableState()
	}
	for _, input := range inputs {
		if c.state != StateEnded {
			input.applyTo(c)
		}
	}
	if c.state != StateEnded {
		c.advanceLeave()
	}
	if c.state != StateEnded {
		c.advancePrimary()
		c.advanceSearch()
		c.advanceStandby()
		c.advanceHandover()
		c.publishState()
		c.markSettledTransition()
	}
	effects := c.effects
	c.effects = nil
	return effects
}

// NextTimeout returns how long the driver may wait for an input before it calls Step.
func (c *Client) NextTimeout() time.Duration {
	if c.primary == nil || c.search != nil || c.transport.intentOutdated {
		return searchTickInterval
	}
	return min(runclock.MaxStep, c.primary.receivedAt+silenceTimeout-c.uptime, c.primary.nextPingAt-c.uptime)
}

// Roster returns the room as of the last applied event.
func (c *Client) Roster() roster.Roster {
	return c.roster
}

func (c *Client) publishState() {
	state := c.state
	if c.primary != nil && c.uptime-c.primary.receivedAt < reconnectingTimeout && c.isMediaReady() {
		state = StateConnected
	} else if state == StateConnected && !c.isMovingAsPlanned() && !c.isProbeRecent() {
		state = StateReconnecting
	}
	if state != c.state && !c.isJoinCanceled() {
		c.state = state
		c.emit(StateChanged{State: state})
	}
}

func (c *Client) endSession(err error) {
	c.closePrimary()
	c.closeAttempts(func(*attempt) bool { return true })
	c.closeStandby()
	c.closePreviousTransport()
	c.search = nil
	c.closeTransport()
	c.state = StateEnded
	c.emit(Ended{Err: err})
}

func (c *Client) emit(effect Effect) {
	c.effects = append(c.effects, effect)
}
