package owner

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// transport is the signaling side of a session's media transport. It outlives a connection, so that
// a network switch needs no new handshake.
type transport struct {
	// The transport was created by this connection, whose generation is the id that the client knows.
	connection ConnectionID
	generation uint64
	createdAt  time.Duration
	// resumed is table.Transport.Resumed.
	resumed    bool
	negotiator *negotiation.Negotiator
	// subscriptions are the committed ones, which the negotiated streams follow with a delay.
	subscriptions  []negotiation.Track
	pausedTrackIDs []string
	// needsOffer has been set since intentChangedAt.
	needsOffer      bool
	intentChangedAt time.Duration
	offeredAt       time.Duration
	// entry caches this transport's part of the forwarding table; nil means outdated.
	entry *table.Transport
}

// MediaEndpoint is where a room's clients send media on this node.
type MediaEndpoint struct {
	Fingerprint string
	Candidates  []netip.AddrPort
}

// NewNegotiator returns the server's side of a new transport.
func NewNegotiator(endpoint MediaEndpoint, random *rand.Rand) *negotiation.Negotiator {
	return negotiation.New(negotiation.Config{
		Role: negotiation.Impolite, Fingerprint: endpoint.Fingerprint, Candidates: endpoint.Candidates, Random: random,
	})
}

func (o *Owner) replaceTransport(session *session, resumed bool) {
	negotiator := o.takeStandby(session.connection.id)
	if negotiator == nil {
		negotiator = NewNegotiator(o.config.Endpoint, o.config.Random)
	}
	session.transport = &transport{connection: session.connection.id, generation: session.generation, createdAt: o.uptime, negotiator: negotiator}
	o.refreshSubscriptions(session)
	session.transport.resumed = resumed && len(session.transport.subscriptions) > 0
}

// refreshMedia derives what committed events change in SDP intent and forwarding.
func (o *Owner) refreshMedia(events []protocol.Event) {
	o.assignSyncGroups()
	for _, session := range o.sessions {
		affectsSession := func(event protocol.Event) bool {
			switch event.Type {
			case protocol.EventPresence:
				return false
			case protocol.EventMuted, protocol.EventUnmuted, protocol.EventSubscribed, protocol.EventUnsubscribed:
				return event.Identity == session.identity
			default:
				return true
			}
		}
		if session.transport != nil && slices.ContainsFunc(events, affectsSession) {
			o.refreshSubscriptions(session)
		}
	}
}

func (o *Owner) refreshSubscriptions(session *session) {
	transport := session.transport
	transport.entry, o.tableChanged = nil, true
	o.trackBuffer = o.trackBuffer[:0]
	for track := range o.state.Subscriptions(session.identity) {
		o.trackBuffer = append(o.trackBuffer, negotiation.Track{ID: track.ID, Video: track.Kind.IsVideo(), SyncGroup: o.syncGroups[track.ID]})
	}
	if slices.Equal(o.trackBuffer, transport.subscriptions) {
		return
	}
	transport.subscriptions = append(transport.subscriptions[:0], o.trackBuffer...)
	transport.negotiator.SetIntent(transport.subscriptions)
	if !transport.needsOffer {
		transport.needsOffer, transport.intentChangedAt = true, o.uptime
	}
}

func (o *Owner) discardTransport(session *session, cause error) {
	session.transport, o.tableChanged = nil, true
	o.addSessionTransition(session, TransitionTransportDiscarded, string(protocol.CodeTransportFailed), cause.Error())
	o.closeConnection(session, protocol.Errorf(protocol.CodeTransportFailed, "%v", cause))
}
