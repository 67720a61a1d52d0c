package replica

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// A client whose media does not reach this node gets a new transport, whose ICE candidates include other nodes. Those relay
// its datagrams. ICE chooses among them, so the client needs no knowledge of relays.
const (
	// senderSilenceTimeout is how long a responsive client with an unmuted track may send no packet. It covers
	// the fallback to TCP. mediaPresenceTimeout applies to any other client.
	senderSilenceTimeout = 4 * time.Second
	// downlinkSilenceTimeout is the same from a protocol.Ping.MediaSilent, which follows 2.5 s of silence or more.
	downlinkSilenceTimeout = 1500 * time.Millisecond
	// maxLivePacketAge is the age of the last MediaReceived up to which a transport's packets still arrive.
	maxLivePacketAge = table.ActivityInterval + TickInterval
	// maxSenderPacketAge also covers the gap between two packets of a silent microphone.
	maxSenderPacketAge = maxLivePacketAge + table.ActivityInterval
	// maxRelayCount limits the relays of one transport. The next one gets others.
	maxRelayCount = 8
)

// Relay is another node that can relay a client's connection and datagrams to this one.
type Relay struct {
	URL            string           `json:"url"`
	MediaAddresses []netip.AddrPort `json:"media_addresses"`
}

// ReferToRelay is the Input that tells a standby which of the clients in Report.Waiting the owner does not hear. It closes
// their connections, so that they send a Hello, which the node then tunnels. Their transports stay.
type ReferToRelay struct{ Sessions []room.SecretHash }

func (input ReferToRelay) applyTo(r *Replica) {
	for _, hash := range input.Sessions {
		if session := r.findSession(hash); session != nil && !r.isActive() && r.isResponsive(session) && session.connection.lastPing.NeedsOwner {
			r.closeConnection(session, protocol.Errorf(protocol.CodeRetry, "send a hello to reach the owner through this node"))
		}
	}
}

// relaySearch is a session's progress through the relays, which lasts until its packets arrive without one.
type relaySearch struct {
	isActive bool
	// nextIndex is the position in Attach.Relays, modulo its length, of the next untried one.
	nextIndex int
}

// selectRelays returns the relays that a new transport gets besides that of its tunnel. The standby is among them, because
// the client is likely to have a link there.
func (s *relaySearch) selectRelays(relays []Relay, standbyURL string) (selected []Relay) {
	if !s.isActive {
		return nil
	}
	if index := slices.IndexFunc(relays, func(relay Relay) bool { return relay.URL == standbyURL }); index >= 0 {
		selected = append(selected, relays[index])
	}
	for count := 0; count < len(relays) && len(selected) < maxRelayCount; count++ {
		if relay := relays[s.nextIndex%len(relays)]; relay.URL != standbyURL {
			selected = append(selected, relay)
		}
		s.nextIndex++
	}
	return selected
}

// mayKeepTransport reports whether attach continues the session's transport. It runs between two connections.
func (r *Replica) mayKeepTransport(session *session, attach Attach) bool {
	resume, kept := attach.Hello.Resume, session.transport
	if resume == nil || kept == nil {
		return false
	}
	isNamed, isDirect := resume.TransportID == kept.generation, kept.tunnel.URL == "" || kept.hasConnected && kept.relayURL == ""
	isNamed = isNamed || kept.move.isUnconfirmed() && resume.TransportID == kept.move.replacedGeneration
	// A relay can restart at other media addresses, which the transport's candidates lack.
	hasSameRelay := kept.tunnel.URL == attach.Tunnel.URL && (isDirect || slices.Equal(kept.tunnel.MediaAddresses, attach.Tunnel.MediaAddresses))
	if hasSameRelay || attach.Tunnel.URL == "" && isDirect {
		return isNamed
	}
	// A Hello to the standby names the transport of that link, although the client still has this one.
	isNamed = isNamed || resume.TransportID != 0 && attach.Hello.HasCapability(protocol.CapabilityLinks)
	hasStopped := kept.hasUnmutedUplink && r.uptime-session.mediaReceivedAt > maxSenderPacketAge
	return isNamed && isDirect && r.hasOutlastedSignaling(session) && !hasStopped
}

// hasOutlastedSignaling excludes packets that merely trail the last message, and may have ended with it.
func (r *Replica) hasOutlastedSignaling(session *session) bool {
	return r.hasRecentMedia(session) && session.mediaReceivedAt-session.getSignalingTime() > maxLivePacketAge
}

func (r *Replica) hasLivePackets(session *session) bool {
	return session.mediaReceivedAt != 0 && r.uptime-session.mediaReceivedAt <= maxLivePacketAge
}

// listCandidates returns the candidates of the transport that attach creates, in order of preference.
func (r *Replica) listCandidates(session *session, attach Attach) (candidates []netip.AddrPort) {
	switch own, previous := r.config.Endpoint.Candidates, session.transport; {
	case attach.Tunnel.URL == "" && previous != nil && previous.relayURL != "" && previous.relayURL == previous.tunnel.URL:
		// The client returns from a tunnel, and only its signaling is known to reach this node again.
		candidates = slices.Concat(own, previous.tunnel.MediaAddresses)
	case r.hasLivePackets(session) && (previous == nil || previous.relayURL == ""):
		candidates = slices.Concat(own, attach.Tunnel.MediaAddresses)
	default:
		candidates = slices.Concat(attach.Tunnel.MediaAddresses, own)
	}
	if r.writer == nil {
		return candidates
	}
	for _, relay := range session.relaySearch.selectRelays(attach.Relays, r.writer.status.StandbyURL) {
		if !slices.Contains(candidates, relay.MediaAddresses[0]) {
			candidates = append(candidates, relay.MediaAddresses...)
		}
	}
	return candidates
}

// replaceSilentTransports counts elapsed against the transports that should deliver packets, and discards those that do not.
func (w *writer) replaceSilentTransports(elapsed time.Duration) {
	for _, session := range w.replica.sessions {
		if !w.replica.isResponsive(session) {
			// A client that is late with its pings may be as late with its packets.
			if session.downlinkSilentFor = 0; session.transport != nil {
				session.transport.awaitedAt = w.replica.uptime
			}
			continue
		}
		if session.transport.hasStreams {
			session.mediaSilentFor += elapsed
		}
		if !session.connection.lastPing.MediaSilent {
			session.downlinkSilentFor = 0
		} else if w.replica.uptime-session.mediaReceivedAt < trailingMediaDuration {
			session.downlinkSilentFor += elapsed
		}
		if w.needsRelay(session) && w.replica.tryReplaceTransport() {
			if !session.relaySearch.isActive {
				session.relaySearch = relaySearch{isActive: true, nextIndex: w.replica.config.Random.IntN(1 << 30)}
			}
			w.replica.discardTransport(session, ReasonNoMedia, fmt.Errorf("no media for %s or more", senderSilenceTimeout))
		}
	}
}

// needsRelay takes a responsive session. A transport that replaces a silent one gets twice the time, so that a slow client can connect.
func (w *writer) needsRelay(session *session) bool {
	timeout := senderSilenceTimeout
	if session.relaySearch.isActive {
		timeout *= 2
	}
	isDue := session.connection.hasRelays && w.replica.uptime-session.transport.awaitedAt >= timeout
	return isDue && (!session.transport.hasConnected || w.lacksMedia(session))
}

// lacksMedia reports whether the session's client reaches this node by signaling, but not by media in both directions.
func (w *writer) lacksMedia(session *session) bool {
	if session.downlinkSilentFor >= downlinkSilenceTimeout {
		return w.replica.isResponsive(session)
	}
	if session.mediaSilentFor < senderSilenceTimeout || !w.replica.isResponsive(session) {
		return false
	}
	return session.mediaSilentFor >= mediaPresenceTimeout || session.transport.hasUnmutedUplink
}

// findMainRelay returns Size.RelayURL.
func (w *writer) findMainRelay() (mainURL string) {
	var urls []string
	for _, session := range w.replica.sessions {
		if session.transport != nil && session.transport.relayURL != "" && w.replica.hasRecentMedia(session) {
			if participant, _ := w.replica.state.FindParticipant(session.identity); !participant.Kind.IsHidden() {
				urls = append(urls, session.transport.relayURL)
			}
		}
	}
	if 2*len(urls) <= len(w.replica.sessions) {
		return ""
	}
	counts := map[string]int{}
	for _, url := range urls {
		if counts[url]++; counts[url] > counts[mainURL] {
			mainURL = url
		}
	}
	return mainURL
}
