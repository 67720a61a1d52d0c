package forward

import (
	"bytes"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// maxSameLinkSilence exceeds the interval of a browser's feedback on video. A controlled browser changes its port without a
// longer silence when it restarts ICE for a new standby, or selects the standby's pair. Its link is then the same, and has lost nothing.
const maxSameLinkSilence = 300 * time.Millisecond

// peerICE is the state of a peer whose node is the controlling ICE agent.
type peerICE struct {
	controller transport.Controller[clientAddress]
	// lastChecks has the last check from each address while the peer is passive. It authenticates a relayed stream.
	lastChecks map[clientAddress][]byte
}

// checkSchedule runs a room when one of its peers has to send a check, even if nothing arrives.
type checkSchedule struct {
	// nextAt is zero while no check is pending.
	nextAt time.Time
	timer  *time.Timer
}

// configureICE precedes the assignment of entry to p.entry.
func (p *peer) configureICE(entry table.Transport) {
	if !entry.ControlsICE {
		return
	}
	if p.ice == nil {
		p.ice = &peerICE{lastChecks: map[clientAddress][]byte{}}
	}
	if !entry.IsPassive {
		for address := range p.ice.lastChecks {
			p.stopRelaying(address)
		}
	}
	p.ice.controller.Configure(p.router.now, transport.ControllerConfig{
		LocalUfrag: entry.LocalUfrag, Remote: table.Credentials{Ufrag: entry.RemoteUfrag, Password: entry.RemotePassword},
		IsPassive: entry.IsPassive, MoveCount: entry.MoveCount,
	})
	p.router.checkSchedule.nextAt = p.router.now
}

// recordPairCheck takes the authentic check of d, which is no replay.
func (p *peer) recordPairCheck(d *datagram, check transport.Check) {
	p.ice.controller.ReceiveCheck(p.router.now, d.source, d.source.getRoute(), check)
	p.router.checkSchedule.nextAt = p.router.now
	if p.entry.IsPassive {
		p.ice.lastChecks[d.source] = bytes.Clone(d.data)
		p.engine.relay.flows.ForwardDatagram(p.router.now, d.source, d.data)
	}
}

func (p *peer) receiveCheckResponse(d *datagram) error {
	if p.ice == nil {
		return transport.ErrMalformed
	}
	roundTripTime, isBest, err := p.ice.controller.ReceiveResponse(p.router.now, d.source, d.data)
	if err != nil && p.entry.IsPassive && p.engine.relay.flows.ForwardDatagram(p.router.now, d.source, d.data) {
		return nil // It may answer a check that was relayed.
	}
	if isBest {
		if p.entry.IsPassive && p.ice.controller.HasCurrentPair(d.source) {
			p.session.RoundTripTime = min(roundTripTime, maxInitialRoundTrip)
			p.callActivityHandler()
		}
		p.applyPathUpdate(d.source, p.path.ReceiveMedia(p.router.now, d.source, d.data))
	}
	return err
}

// releasePair follows the removal of address from p.path.
func (p *peer) releasePair(address clientAddress) {
	if p.ice != nil {
		p.ice.controller.RemoveAddress(address)
		p.stopRelaying(address)
	}
}

// sendDueChecks flushes them, so that a nomination precedes the NACKs that a browser must answer on the nominated pair.
func (r *router) sendDueChecks() {
	schedule := &r.checkSchedule
	if schedule.nextAt.IsZero() || r.now.Before(schedule.nextAt) {
		return
	}
	schedule.nextAt = time.Time{}
	for _, p := range r.peers {
		if p.ice == nil || p.isClosed {
			continue
		}
		nextAt := p.ice.controller.SendChecks(r.now, p.sendCheck)
		if !nextAt.IsZero() && (schedule.nextAt.IsZero() || nextAt.Before(schedule.nextAt)) {
			schedule.nextAt = nextAt
		}
	}
	r.worker.flushDatagrams()
	if schedule.nextAt.IsZero() {
		return
	}
	if delay := schedule.nextAt.Sub(r.now); schedule.timer == nil {
		schedule.timer = time.AfterFunc(delay, r.room.scheduleWithNextRead)
	} else {
		schedule.timer.Reset(delay)
	}
}

// sendCheck implements transport.CheckSender. Firefox closes its previous socket when a nomination arrives, so the media
// does not wait for the response.
func (p *peer) sendCheck(destination clientAddress, request []byte, isNewBest bool) {
	if p.router.worker.sendDatagram(request, destination); isNewBest {
		p.applyPathUpdate(destination, p.path.ReceiveMedia(p.router.now, destination, request))
	}
}

func (a clientAddress) getRoute() transport.Route {
	switch {
	case a.tcp == nil:
		return transport.UDPRoute
	case a.tcp.relayURL == "":
		return transport.TCPRoute
	default:
		return transport.RelayRoute
	}
}
