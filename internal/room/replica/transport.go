package replica

import (
	"net/netip"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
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
	// resumed and usesAudioCopies are the fields of table.Transport.
	resumed, usesAudioCopies bool
	negotiator               *negotiation.Negotiator
	// codecs is protocol.Hello.Codecs.
	codecs []protocol.Codec
	// selection is announced once needsAnnouncement is cleared.
	selection         transportSelection
	needsAnnouncement bool
	// offerBudgetFullAt is the state of largeRoomOfferRate.
	offerBudgetFullAt time.Duration
	// subscriptions are the committed and selected ones that the client decodes, which the negotiated streams follow with a delay.
	subscriptions  []negotiation.Track
	pausedTrackIDs []string
	linkLimit      float64
	inheritedLimit table.InheritedLimit
	layerDemand    protocol.Layers
	// needsOffer has been set since intentChangedAt.
	needsOffer      bool
	intentChangedAt time.Duration
	offeredAt       time.Duration
	answerTimeout   time.Duration
	// nextPassiveOfferAt applies while the replica is not active.
	nextPassiveOfferAt time.Duration
	// entry caches this transport's part of the forwarding table; nil means outdated.
	entry *table.Transport
	// hasStreams and hasUnmutedUplink describe the last entry that was built.
	hasStreams, hasUnmutedUplink bool
	// hasConnected is set by the first MediaReceived.
	hasConnected bool
	// awaitedAt is the uptime since which the transport has had both streams and its current connection.
	awaitedAt time.Duration
	// tunnel is that of the Attach that created it, and relayURL that of the last MediaReceived.
	tunnel   Relay
	relayURL string
	move     transportMove
}

// isNegotiating reports whether the transport cannot carry one of its streams yet. A client reports a link as
// ready without a handshake if it had no stream at that time.
func (t *transport) isNegotiating() bool {
	return t.needsOffer || t.negotiator.PendingOfferID() != 0 || t.hasStreams && !t.hasConnected
}

func (t *transport) setEntry(entry *table.Transport) {
	t.entry, t.hasStreams = entry, entry != nil && len(entry.Uplinks)+len(entry.Downlinks) > 0
	t.hasUnmutedUplink = entry != nil && slices.ContainsFunc(entry.Uplinks, func(uplink table.Uplink) bool { return !uplink.Muted })
}

// MediaEndpoint is where a room's clients send media on this node.
type MediaEndpoint struct {
	Fingerprint string
	Candidates  []netip.AddrPort
	// SignUfrag returns the form of an ICE ufrag for which other nodes relay datagrams to this one.
	SignUfrag func(ufrag string) string
}

func (r *Replica) replaceTransport(session *session, attach Attach, resumed bool) {
	endpoint := r.config.Endpoint
	config := negotiation.Config{Role: negotiation.Impolite, Fingerprint: endpoint.Fingerprint, Candidates: r.listCandidates(session, attach), Random: r.config.Random}
	if len(config.Candidates) > len(endpoint.Candidates) {
		config.SignUfrag = endpoint.SignUfrag
	}
	move := transportMove{Move: table.Move{Group: r.mover.group}}
	// A relay forwards by the ufrag, which names this node.
	if move.MayMove = r.config.MovesTransports && attach.Hello.HasCapability(protocol.CapabilityMovingTransport) && config.SignUfrag == nil; move.MayMove {
		move.FirstSSRC = r.config.Random.Uint32()
		move.ControlsICE = attach.Hello.HasCapability(protocol.CapabilityNomination)
		config.FirstSSRC, config.ControlsICE = new(move.FirstSSRC), move.ControlsICE
	}
	session.transport = &transport{
		move:       move,
		connection: session.connection.id, generation: session.generation, createdAt: r.uptime, negotiator: negotiation.New(config), tunnel: attach.Tunnel,
	}
	session.transport.codecs = selectKnownCodecs(attach.Hello.Codecs)
	r.refreshSubscriptions(session)
	session.transport.resumed = resumed && len(session.transport.subscriptions) > 0
}

// refreshMedia derives what committed events change in SDP intent and forwarding.
func (r *Replica) refreshMedia(events []protocol.Event) {
	if !slices.ContainsFunc(events, changesMedia) {
		return
	}
	r.mover.changedAt, r.tableChanged = r.state.Sequence, true
	r.assignSyncGroups()
	r.refreshRanking(events)
	for _, session := range r.sessions {
		affectsSession := func(event protocol.Event) bool {
			switch event.Type {
			case protocol.EventMuted, protocol.EventUnmuted:
				return event.Identity == session.identity || r.ranking.isLarge
			case protocol.EventSubscribed, protocol.EventUnsubscribed:
				return event.Identity == session.identity
			default:
				return changesMedia(event)
			}
		}
		if session.transport != nil && slices.ContainsFunc(events, affectsSession) {
			r.refreshSubscriptions(session)
		}
	}
}

func changesMedia(event protocol.Event) bool {
	switch event.Type {
	case protocol.EventPresence, protocol.EventMessage, protocol.EventAttributes, protocol.EventRecording:
		return false
	default:
		return true
	}
}

func (r *Replica) refreshSubscriptions(session *session) {
	transport := session.transport
	transport.entry, r.tableChanged = nil, true
	r.trackBuffer = r.trackBuffer[:0]
	for _, track := range r.listSelectedTracks(session) {
		r.trackBuffer = append(r.trackBuffer, negotiation.Track{
			ID: track.ID, Codec: codec.GetForTrack(track), IsStereo: track.Kind == protocol.KindScreenAudio,
			SyncGroup: transport.move.syncGroups.translateGroup(r.syncGroups[track.ID]),
		})
	}
	if slices.Equal(r.trackBuffer, transport.subscriptions) {
		return
	}
	transport.subscriptions = append(transport.subscriptions[:0], r.trackBuffer...)
	if !r.isOfferPaced(transport) { // The negotiator offers a changed intent by itself, after the next answer.
		transport.negotiator.SetIntent(transport.subscriptions)
	}
	transport.requestOffer(r.uptime)
}

func (t *transport) requestOffer(uptime time.Duration) {
	if !t.needsOffer {
		t.needsOffer, t.intentChangedAt = true, uptime
	}
}

func (r *Replica) discardTransport(session *session, reason string, cause error) {
	session.transport, r.tableChanged = nil, true
	r.addSessionTransition(session, TransitionTransportDiscarded, reason, cause.Error())
	r.closeConnection(session, protocol.Errorf(protocol.CodeTransportFailed, "%v", cause))
}
