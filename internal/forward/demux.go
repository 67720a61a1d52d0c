package forward

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// datagram is an incoming datagram, which is not authenticated yet.
type datagram struct {
	data     []byte
	protocol transport.Protocol
	source   clientAddress
	// The datagram reached this host after socketEmptyAt, and was read at arrivedAt.
	socketEmptyAt, arrivedAt time.Time
	// isBacklog is true if the datagram may have waited in a UDP socket for over maxVideoBacklog.
	isBacklog bool
	// peer is the one at source, or nil. If isTrial is set, it is instead one that uses the datagram's SSRC.
	peer    *peer
	isTrial bool
}

func newDatagram(arrivedAt time.Time, source clientAddress, data []byte) datagram {
	return datagram{data: data, protocol: transport.Classify(data), source: source, arrivedAt: arrivedAt}
}

func (r *router) receiveDatagrams(datagrams []datagram) {
	for i := range datagrams {
		d := &datagrams[i]
		var err error
		if r.engine.callGuarded(func() { err = r.receiveDatagram(d) }) && d.peer != nil && !d.isTrial {
			d.peer.disable()
		}
		if err != nil {
			r.engine.countDrop(err)
		}
	}
}

// receiveDatagram handles one datagram, or returns why it was dropped.
func (r *router) receiveDatagram(d *datagram) error {
	if p := d.peer; p != nil && p.router == r && !p.isClosed && p.path.ReverseMove(r.now, d.source, d.data) {
		p.changeAddress(d.source, 0)
	}
	if d.protocol == transport.STUN && !transport.IsSuccessResponse(d.data) {
		return r.receiveSTUN(d)
	}
	if d.peer == nil {
		d.peer = r.engine.index.findPeer(d.source)
	}
	switch p := d.peer; {
	case p == nil || p.router != r || p.isClosed:
		return transport.ErrUnauthenticated
	case d.protocol == transport.STUN:
		return p.receiveCheckResponse(d)
	case p.entry.IsPassive:
		return p.relayToHolder(d)
	case d.protocol == transport.DTLS:
		p.receiveDTLS(d)
		return nil
	case !p.session.HasKeys():
		if d.isTrial || !p.deferDatagram(*d) {
			return transport.ErrUnauthenticated
		}
		return nil
	case d.protocol == transport.SRTP:
		return p.receiveRTP(d)
	case d.protocol == transport.Parity:
		return p.receiveParity(d)
	default:
		return p.receiveRTCP(d)
	}
}

func (r *router) receiveSTUN(d *datagram) error {
	responder := &r.worker.responder
	// The password authenticates a check. Any remote ufrag is valid, so that a browser can restart ICE without signaling.
	localUfrag, _, err := responder.ParseRequest(d.data)
	if err != nil {
		return err
	}
	p := r.peersByUfrag[string(localUfrag)]
	if p == nil || p.isClosed {
		return transport.ErrUnauthenticated
	}
	check, response, err := responder.AnswerRequest(p.getPassword(localUfrag), d.source.AddrPort)
	if err != nil {
		return err
	}
	r.worker.sendDatagram(response, d.source)
	update := p.path.ReceiveCheck(r.now, d.source, check)
	if update.Accepted {
		p.checks.recordCheck(r.now)
		p.session.UsesParity, p.session.RepeatsDatagrams = check.UsesParity, check.UsesParity
		if !p.session.HasKeys() {
			p.session.UsesPacketIDs = check.UsesPacketIDs
		}
		r.engine.index.addAddress(d.source, p)
		if d.source.tcp != nil {
			d.source.tcp.isPending.Store(false)
		}
	}
	if p.applyPathUpdate(d.source, update); update.Accepted && p.ice != nil {
		p.recordPairCheck(d, check)
	}
	return nil
}

// getPassword returns the password of localUfrag, which is one of p's keys in router.peersByUfrag.
func (p *peer) getPassword(localUfrag []byte) string {
	for _, previous := range p.entry.PreviousCredentials {
		if previous.Ufrag == string(localUfrag) {
			return previous.Password
		}
	}
	return p.entry.LocalPassword
}
