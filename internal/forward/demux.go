package forward

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/wovenleaf/rsfu/internal/transport"
	"github.com/wovenleaf/rsfu/internal/udp"
)

// maxTrialPeerCount bounds the keys tried on one datagram from an unknown address. Clients choose their
// SSRCs, so several may share one. The others change their address by STUN.
const maxTrialPeerCount = 4

// peerIndex finds the peer that sent a datagram.
type peerIndex struct {
	all       map[*peer]struct{}
	byUfrag   map[string]*peer
	byAddress map[netip.AddrPort]*peer
	// bySSRC has one element per addSSRC call.
	bySSRC map[uint32][]*peer
}

func newPeerIndex() peerIndex {
	return peerIndex{
		all:       map[*peer]struct{}{},
		byUfrag:   map[string]*peer{},
		byAddress: map[netip.AddrPort]*peer{},
		bySSRC:    map[uint32][]*peer{},
	}
}

func (x *peerIndex) addSSRC(ssrc uint32, p *peer) { x.bySSRC[ssrc] = append(x.bySSRC[ssrc], p) }

func (x *peerIndex) removeSSRC(ssrc uint32, p *peer) {
	i := slices.Index(x.bySSRC[ssrc], p)
	if x.bySSRC[ssrc] = slices.Delete(x.bySSRC[ssrc], i, i+1); len(x.bySSRC[ssrc]) == 0 {
		delete(x.bySSRC, ssrc)
	}
}

// removeKey deletes key unless another peer has taken it over from p.
func removeKey[Key comparable](index map[Key]*peer, key Key, p *peer) {
	if index[key] == p {
		delete(index, key)
	}
}

func (w *worker) receiveDatagrams(datagrams []udp.Datagram) {
	for _, datagram := range datagrams {
		if err := w.receiveDatagram(datagram); err != nil {
			w.countDrop(err)
		}
	}
}

// receiveDatagram handles one datagram, or returns why it was dropped.
func (w *worker) receiveDatagram(datagram udp.Datagram) error {
	switch transport.Classify(datagram.Data) {
	case transport.SRTP:
		return w.receiveEncrypted(datagram, (*peer).receiveRTP)
	case transport.SRTCP:
		return w.receiveEncrypted(datagram, (*peer).receiveRTCP)
	case transport.STUN:
		return w.receiveSTUN(datagram)
	case transport.DTLS:
		p := w.peers.byAddress[datagram.Source]
		if p == nil {
			return transport.ErrUnauthenticated
		}
		p.receiveDTLS(datagram)
		return nil
	default:
		return transport.ErrMalformed
	}
}

// receiveEncrypted offers datagram to the peer at its source address. If that peer did not send it, the
// sender's address may have changed, so it is offered to the peers that use its SSRC.
func (w *worker) receiveEncrypted(datagram udp.Datagram, receive func(*peer, udp.Datagram) error) error {
	err := transport.ErrUnauthenticated
	peerAtSource := w.peers.byAddress[datagram.Source]
	if peerAtSource != nil && peerAtSource.session.HasKeys() {
		if err = receive(peerAtSource, datagram); err == nil {
			return nil
		}
	}
	candidates := w.peers.bySSRC[transport.ReadSSRC(datagram.Data)]
	for _, p := range candidates[:min(len(candidates), maxTrialPeerCount)] {
		if p == peerAtSource || !p.session.HasKeys() {
			continue
		}
		if trialErr := receive(p, datagram); trialErr == nil || errors.Is(trialErr, transport.ErrReplayed) {
			return trialErr
		}
	}
	if peerAtSource != nil && peerAtSource.deferDatagram(datagram) {
		return nil
	}
	return err
}

func (w *worker) receiveSTUN(datagram udp.Datagram) error {
	localUfrag, remoteUfrag, err := w.responder.ParseRequest(datagram.Data)
	if err != nil {
		return err
	}
	p := w.peers.byUfrag[string(localUfrag)]
	if p == nil || p.entry.RemoteUfrag != string(remoteUfrag) {
		return transport.ErrUnauthenticated
	}
	check, response, err := w.responder.AnswerRequest(p.entry.LocalPassword, datagram.Source)
	if err != nil {
		return err
	}
	w.sendUnbatched(response, datagram.Source)
	p.applyPathUpdate(datagram.Source, p.path.ReceiveCheck(w.now, datagram.Source, check))
	return nil
}
