package forward

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/hedge"
	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/pacing"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const reportInterval = time.Second

// peer is the server's end of one transport.
type peer struct {
	// isActive is true while the peer has keys and consent. Nothing encrypted is sent otherwise.
	isActive bool
	isClosed bool
	// repairHorizon is the age of the oldest packet for which the client may still ask.
	repairHorizon time.Duration
	session       *transport.Session
	address       clientAddress
	// pacer is nil unless the link is limited or catchUp is active, or was until recently.
	pacer   *pacing.Pacer
	catchUp pacing.CatchUp
	queue   sendQueue
	// mirror is nil unless the transport may move and has keys.
	mirror *peerMirror
	// group is that of the table's entry, already while applyEntry runs.
	group uint32
	// audioRepeater is nil unless the client has recently reported lost audio.
	audioRepeater *rtpstream.AudioRepeater

	// engine and router do not change, so any goroutine may read them.
	engine *Engine
	router *router
	// inputCount is the number of its datagrams in the room's next batch. Room.mutex guards it.
	inputCount int

	entry table.Transport
	// isResuming lasts from when entry.Resumed is set until the first downlinks have opened.
	isResuming bool
	// uplinks and downlinks are keyed by SSRC.
	uplinks   map[uint32]*uplink
	downlinks map[uint32]*downlink
	bindings  labelBindings
	// closedDownlinks are keyed by track id.
	closedDownlinks map[string]closedDownlink

	// pausedTrackIDs are the tracks that were last announced as paused, in sorted order.
	pausedTrackIDs []string
	reportedLimit  float64
	pauseBackoff   layers.PauseBackoff
	shedding       peerShedding
	cameraLimit    cameraLimit
	// hasUnhiddenVideo lasts from a change of the preferences until the next allocation.
	hasUnhiddenVideo         bool
	speech                   layers.SpeechDetector
	audioBudget, videoBudget rtpstream.BitrateBudget

	announcement announcement
	// hedgeWindow is opened by the client's silence reports.
	hedgeWindow hedge.Window

	path   transport.Path[clientAddress]
	checks checkHistory
	// ice is nil unless the entry has ControlsICE.
	ice *peerICE
	// handshake is nil until the first DTLS datagram.
	handshake *peerHandshake
	// feedbackSSRC is the sender of the client's first SRTCP packet, or nil.
	feedbackSSRC             *uint32
	receivedAt, nextReportAt time.Time
	nextActivityAt           time.Time
}

func newPeer(r *router) *peer {
	p := &peer{
		session: transport.NewSession(), engine: r.engine, router: r,
		uplinks: map[uint32]*uplink{}, downlinks: map[uint32]*downlink{}, closedDownlinks: map[string]closedDownlink{},
	}
	p.session.Estimator.CanPad = true
	p.engine.incrementCounter(openTransports)
	return p
}

// applyEntry adopts the credentials and streams of entry.
func (p *peer) applyEntry(entry table.Transport) {
	p.reconcileUplinks(entry.Uplinks)
	p.isResuming = p.isResuming || entry.Resumed && !p.entry.Resumed
	p.adoptLimit(entry.InheritedLimit)
	p.applyPreferences(entry.Preferences)
	p.reconcileDownlinks(entry.Downlinks)
	p.isResuming = p.isResuming && len(entry.Downlinks) == 0
	p.configureICE(entry)
	p.entry = entry
}

// close removes every reference to p from the engine's index and its room's subscriber lists.
func (p *peer) close() {
	p.isActive, p.isClosed = false, true
	p.reconcileUplinks(nil)
	p.reconcileDownlinks(nil)
	if p.handshake != nil {
		p.handshake.cancel()
	}
	for _, address := range p.path.Addresses() {
		p.releaseAddress(address)
	}
	if p.feedbackSSRC != nil {
		p.engine.index.removeSSRC(*p.feedbackSSRC, p)
	}
	p.engine.counters[openTransports].Add(-1)
}

func (p *peer) releaseAddress(address clientAddress) {
	p.releasePair(address)
	if p.engine.index.removeAddress(address, p) && address.tcp != nil {
		_ = address.tcp.Close() // Its reader may have closed it.
	}
}

// applyPathUpdate handles the effect of an authenticated packet from source.
func (p *peer) applyPathUpdate(source clientAddress, update transport.PathUpdate[clientAddress]) {
	if !update.Accepted {
		return
	}
	silence := p.router.now.Sub(p.receivedAt)
	p.receivedAt = p.router.now
	p.reportActivity()
	if update.Evicted.IsValid() {
		p.releaseAddress(update.Evicted)
	}
	if update.Moved {
		p.changeAddress(source, silence)
	}
	if !p.isActive && p.session.HasKeys() {
		p.activate()
	}
}

// changeAddress takes as silence the time since the last packet from the previous address.
func (p *peer) changeAddress(address clientAddress, silence time.Duration) {
	if p.address.IsValid() {
		p.engine.incrementCounter(addressChanges)
	}
	isSameLink := false
	if p.ice != nil {
		// A controlled browser's checks precede the move, so silence is only the time since the last of those.
		silence = max(silence, p.path.GetSilenceBeforeMove())
		isSameLink = address.Addr() == p.address.Addr() && silence < maxSameLinkSilence
	}
	if p.address = address; address.tcp != nil {
		address.tcp.room.Store(p.router.room)
	}
	p.engine.index.addAddress(address, p)
	if p.handshake != nil {
		p.handshake.address.Store(&address)
	}
	if isSameLink {
		return
	}
	p.session.Estimator.Reset()
	p.session.RetransmissionBudget.ResetRoundTrip()
	if p.isActive {
		p.startAnnouncement()
		p.requestUplinkKeyframes()
		p.limitNewLink(max(silence, p.path.GetSilenceBeforeMove()))
		p.resumeDownlinks(silence + p.session.RoundTripTime)
	}
}

// activate starts sending to p.
func (p *peer) activate() {
	p.isActive = true
	p.startAnnouncement()
	if p.resumeContinuedStreams() {
		return
	}
	for _, d := range p.downlinks {
		d.restartFromSource()
		d.requestKeyframe()
	}
	p.requestUplinkKeyframes()
}

func (p *peer) requestUplinkKeyframes() {
	for _, u := range p.uplinks {
		u.RestartKeyframeRequest()
		for _, d := range u.track.downlinks {
			d.ProtectNextKeyframe()
		}
		u.scheduleFeedback()
	}
}

func (p *peer) runTimers() {
	now := p.router.now
	p.isActive = p.isActive && now.Sub(p.receivedAt) < p.checks.getConsentTimeout()
	if p.isActive && !now.Before(p.nextReportAt) {
		// The random interval (RFC 3550, section 6.2) spreads the reports of peers that connected together.
		p.nextReportAt = now.Add(reportInterval/2 + rand.N(reportInterval))
		p.sendReports()
	}
	if p.isActive {
		p.repairHorizon = p.session.Estimator.UpdateRepairHorizon(now)
		p.reportFeedback()
		p.detectTCPCongestion()
		p.router.shedding.addSubscriber(p.allocateBandwidth())
		p.router.shedding.reducedBitrate += p.updateCameraLimit()
		p.reportLimit()
	}
	if p.pacer != nil {
		p.pacer.ReleaseExpired(now)
	}
	for _, u := range p.uplinks {
		if u.probeTails(); u.tailProbes == nil || !p.router.isActivated() {
			u.cache.ReleaseIfIdle(now)
		}
	}
	p.retryLimitedStarts()
}
