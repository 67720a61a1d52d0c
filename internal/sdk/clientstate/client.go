// Package clientstate is the state machine of one client session: it finds the room's owner, keeps a link to
// its standby, resumes, sends each request until it has an outcome, and negotiates as the polite side.
//
// It is pure. A driver calls Step with the time and the inputs that have arrived, and again after
// NextTimeout, and carries out the returned effects in order.
package clientstate

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/runclock"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// silenceTimeout is two and a half heartbeat intervals. After it the client looks for another owner.
	silenceTimeout = 500 * time.Millisecond
	// mediaSilenceTimeout exceeds the frame interval of a screen share.
	mediaSilenceTimeout = 250 * time.Millisecond
	// abandonTimeout closes a silent connection. The replica has closed its end long before.
	abandonTimeout = 10 * time.Second
	// searchTickInterval is the resolution of the timers of a search.
	searchTickInterval = 50 * time.Millisecond
)

// Config is fixed for the life of a Client.
type Config struct {
	// URLs are the seeds: any nodes, or a load balancer. There is at least one.
	URLs   []string
	Join   protocol.Join
	Secret string
	// LayerCounts has the number of spatial layers of each simulcast track in Join, by track id.
	LayerCounts map[string]int
	// NoStandby keeps a link to the standby only for the moment of a planned move.
	NoStandby bool
	// MovesTransport lets a standby continue the transport to the owner.
	MovesTransport bool
	// Codecs is protocol.Hello.Codecs.
	Codecs []protocol.Codec
	// ReportsSpeakers asks the replicas for the messages that cause SpeakersChanged.
	ReportsSpeakers bool
	// ReportsPacketTime asks for those that cause PacketTimeChanged.
	ReportsPacketTime bool
	// ReportsQuality does the same for QualityChanged.
	ReportsQuality bool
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
	attempts       []*attempt
	search         *search
	// keptAliveAt is the last time at which the session's resume window is known to have restarted.
	keptAliveAt time.Time
	// promotionDeadline ends the wait for the replica on the node promotedIncarnation, which is taking the room over.
	promotionDeadline   time.Duration
	promotedIncarnation string
	// probeStartedAt is the time of the last NetworkChanged at which the owner was responsive, or nil.
	probeStartedAt *time.Duration

	lastRequestID uint64
	pending       []pendingRequest // in id order

	links []*link
	// ownerLink is the link of welcome, and activeLink the one to send on. Either may be nil.
	ownerLink, activeLink *link
	// ownerTransport is the transport that ownerLink had at that welcome, until it closes. It may have moved to another link.
	ownerTransport *transport
	// primary is nil unless the session is attached to the owner, through ownerLink.
	primary       *attachment
	nextStandbyAt time.Duration
	// ownerStableAt is transport.stableAt across all transports to an owner.
	ownerStableAt time.Duration
	// servedAt is the arrival of the last message in StateConnected.
	servedAt time.Duration
	// mediaDeadline is when the media of activeLink counts as silent.
	mediaDeadline time.Duration
	// selection and pauses are the last ones that were reported.
	selection SelectTransports
	pauses    pauseSet

	// speakers are the last ones that were reported.
	speakers   []string
	packetTime packetTimeReporter
	// enteredGroupAt is the outcome of the last protocol.ActionEnterGroup, or nil. A replica that the client has left by then may not
	// know of it, and would forward the copies of the audio to the previous group.
	enteredGroupAt *time.Duration
	degraded       degradedParticipants
	// preferences is nil until the first SetPreferences.
	preferences     *protocol.Preferences
	simulcastTracks []simulcastTrack

	messenger messenger
	mover     mover

	effects []Effect
}

// New returns a client that starts joining at its first Step.
func New(config Config) *Client {
	c := &Client{config: config, state: StateConnecting, refusedSince: map[protocol.ErrorCode]time.Duration{}}
	for _, track := range config.Join.Tracks {
		c.addSimulcastTrack(track.ID, config.LayerCounts[track.ID])
	}
	return c
}

// Step handles inputs in order, and then whatever is due at the time now. After the effect Ended it
// does nothing.
func (c *Client) Step(now time.Time, inputs ...Input) []Effect {
	var elapsed time.Duration
	c.now = now
	if c.uptime, elapsed = c.clock.Advance(now); elapsed > 0 {
		c.recordStableStates()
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
		c.sendRequests() // Requests precede the offer that reflects them.
		c.messenger.sendQueryIfDue(c)
		c.advanceLinks()
		c.advanceMoves()
		c.selectActiveLink()
		c.reportLayerDemand()
		c.reportSpeakers()
		c.packetTime.reportChange(c)
		c.degraded.applyPending(c.activeLink, c.emit)
		c.advanceSearch()
		c.dialStandbyIfDue()
		c.dialOwnerDirectlyIfDue()
		c.sendPings()
		c.publishState()
		c.markSettledTransition()
	}
	effects := c.effects
	c.effects = nil
	return effects
}

// NextTimeout returns how long the driver may wait for an input before it calls Step.
func (c *Client) NextTimeout() time.Duration {
	hasDeferredMessage := func(l *link) bool {
		return l.connection != nil && l.transport.intentOutdated && l.transport.mayNegotiate() || c.hasUnsentPreferences(l)
	}
	if c.primary == nil || c.search != nil || !c.hasReceivedWithin(c.ownerLink, silenceTimeout) || c.findLink(hasDeferredMessage) != nil {
		return searchTickInterval
	}
	primary := c.ownerLink.connection
	return min(runclock.MaxStep, primary.receivedAt+silenceTimeout-c.uptime, primary.nextPingAt-c.uptime)
}

// Roster returns the room as of the last applied event.
func (c *Client) Roster() roster.Roster {
	return c.roster
}

func (c *Client) handleReceived(received Received) {
	c.emit(received)
	attempt := c.findAttempt(received.Generation)
	if !isWrongClusterRefusal(received.Message) {
		clear(c.refusedSince)
		c.recordAnswer(attempt, received.Message)
	}
	// A connection that is neither an attempt nor a link is one that the client has closed.
	if attempt != nil {
		c.handleAttemptMessage(attempt, received.Message)
	} else if l := c.findLinkByGeneration(received.Generation); l != nil {
		c.handleLinkMessage(l, received.Message)
	}
}

func (c *Client) handleClosed(generation uint64) {
	if attempt := c.findAttempt(generation); attempt != nil {
		c.failAttempt(attempt, nil)
	} else if l := c.findLinkByGeneration(generation); l != nil {
		c.closeConnection(l)
	}
}

func (c *Client) endSession(err error) {
	c.closeAttempts(func(*attempt) bool { return true })
	for _, l := range slices.Clone(c.links) {
		c.closeLink(l)
	}
	c.closeReplacedTransports(c.uptime + replacedLifetime)
	c.search = nil
	c.state = StateEnded
	c.emit(Ended{Err: err})
}

func (c *Client) emit(effect Effect) {
	c.effects = append(c.effects, effect)
}
