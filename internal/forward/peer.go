package forward

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/wovenleaf/rsfu/internal/forward/table"
	"github.com/wovenleaf/rsfu/internal/transport"
	"github.com/wovenleaf/rsfu/internal/udp"
)

const (
	// consentTimeout is how long media is sent to a silent client. It exceeds two of the 2.7 s
	// intervals between Chromium's checks. Downlink indexes stop advancing afterward, so the client's
	// rollover counters are still valid when it returns.
	consentTimeout = 6 * time.Second
	reportInterval = time.Second
)

// peer is the server's end of one transport.
type peer struct {
	// isActive is true while the peer has keys and consent. Nothing encrypted is sent otherwise.
	isActive    bool
	session     *transport.Session
	worker      *worker
	destination udp.Destination

	router *router
	entry  table.Transport
	// isResuming lasts from when entry.Resumed is set until the first downlinks have opened.
	isResuming bool
	// uplinks and downlinks are keyed by SSRC.
	uplinks   map[uint32]*uplink
	downlinks map[uint32]*downlink

	path transport.Path
	// handshake is nil until the first DTLS datagram.
	handshake *peerHandshake
	// feedbackSSRC is the sender of the client's first SRTCP packet, or nil.
	feedbackSSRC             *uint32
	receivedAt, nextReportAt time.Time
}

func newPeer(r *router) *peer {
	p := &peer{
		session: transport.NewSession(), worker: r.worker, router: r,
		uplinks: map[uint32]*uplink{}, downlinks: map[uint32]*downlink{},
	}
	p.worker.peers.all[p] = struct{}{}
	p.worker.incrementCounter(openTransports)
	return p
}

// applyEntry adopts the credentials and streams of entry.
func (p *peer) applyEntry(entry table.Transport) {
	removeKey(p.worker.peers.byUfrag, p.entry.LocalUfrag, p)
	p.worker.peers.byUfrag[entry.LocalUfrag] = p
	p.reconcileUplinks(entry.Uplinks)
	p.isResuming = p.isResuming || entry.Resumed && !p.entry.Resumed
	p.reconcileDownlinks(entry.Downlinks)
	p.isResuming = p.isResuming && len(entry.Downlinks) == 0
	p.entry = entry
}

// close removes every reference to p from its worker and its room's subscriber lists.
func (p *peer) close() {
	p.isActive = false
	p.reconcileUplinks(nil)
	p.reconcileDownlinks(nil)
	if p.handshake != nil {
		p.handshake.cancel()
	}
	index := &p.worker.peers
	delete(index.all, p)
	removeKey(index.byUfrag, p.entry.LocalUfrag, p)
	for _, address := range p.path.Addresses() {
		removeKey(index.byAddress, address, p)
	}
	if p.feedbackSSRC != nil {
		index.removeSSRC(*p.feedbackSSRC, p)
	}
	p.worker.counters[openTransports].Add(-1)
}

// applyPathUpdate handles the effect of an authenticated packet from source.
func (p *peer) applyPathUpdate(source netip.AddrPort, update transport.PathUpdate) {
	if !update.Accepted {
		return
	}
	p.receivedAt = p.worker.now
	p.worker.peers.byAddress[source] = p
	if update.Evicted.IsValid() {
		removeKey(p.worker.peers.byAddress, update.Evicted, p)
	}
	if update.Moved {
		p.changeAddress(source)
	}
	if !p.isActive && p.session.HasKeys() {
		p.activate()
	}
}

func (p *peer) changeAddress(address netip.AddrPort) {
	if p.destination.Address.IsValid() {
		p.worker.incrementCounter(addressChanges)
	}
	p.destination.Address = address
	if p.handshake != nil {
		p.handshake.address.Store(&address)
	}
	if p.isActive {
		p.requestKeyframes()
	}
}

// activate starts sending to p.
func (p *peer) activate() {
	p.isActive = true
	for _, d := range p.downlinks {
		d.restartFromSource()
	}
	p.requestKeyframes()
}

// requestKeyframes asks for a keyframe on every video track that p publishes or receives.
func (p *peer) requestKeyframes() {
	for _, u := range p.uplinks {
		u.RestartKeyframeRequest()
		u.scheduleFeedback()
	}
	for _, d := range p.downlinks {
		d.track.requestKeyframe()
	}
}

func (p *peer) runTimers() {
	now := p.worker.now
	p.isActive = p.isActive && now.Sub(p.receivedAt) < consentTimeout
	if p.isActive && !now.Before(p.nextReportAt) {
		// The random interval (RFC 3550, section 6.2) spreads the reports of peers that connected together.
		p.nextReportAt = now.Add(reportInterval/2 + rand.N(reportInterval))
		p.sendReports()
	}
}
