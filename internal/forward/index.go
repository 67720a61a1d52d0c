package forward

import (
	"slices"
	"sync"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// maxTrialPeerCount bounds the keys tried on one datagram from an unknown address. Clients choose their
	// SSRCs, so several may share one. The others change their address by STUN.
	maxTrialPeerCount = 4
	// maxUnverifiedCount bounds index.unverified.
	maxUnverifiedCount = 4096
)

// index finds the room, and if possible the peer, for a datagram. It is safe for concurrent use.
type index struct {
	// byAddress maps a clientAddress to its *peer. Media needs nothing else, and so never waits for the mutex.
	byAddress sync.Map

	mutex   sync.Mutex
	byUfrag map[string]*Room
	// bySSRC has one element per addSSRC call.
	bySSRC map[uint32][]*peer
	// unverified has the sources of checks that a room has yet to authenticate. A client sends its first
	// DTLS flight directly behind its first check.
	unverified map[clientAddress]*Room
	responder  transport.Responder
}

func (x *index) initialize() {
	x.byUfrag, x.bySSRC, x.unverified = map[string]*Room{}, map[uint32][]*peer{}, map[clientAddress]*Room{}
}

// routeDatagram queues a copy of d in its room, and passes that room to notify.
func (e *Engine) routeDatagram(d datagram, notify func(*Room)) {
	e.incrementCounter(packetsIn)
	var buffer [maxTrialPeerCount]recipient
	var recipients []recipient
	var err error
	e.callGuarded(func() { recipients, err = e.index.appendRecipients(buffer[:0], &d) })
	if err != nil {
		e.countDrop(err)
	}
	for _, recipient := range recipients {
		if d.peer = recipient.peer; recipient.room.queueDatagram(d) {
			notify(recipient.room)
		} else {
			e.countDrop(errQueueFull)
		}
	}
}

// recipient has no peer if the room must find it.
type recipient struct {
	room *Room
	peer *peer
}

func (x *index) appendRecipients(recipients []recipient, d *datagram) ([]recipient, error) {
	switch d.protocol {
	case transport.Unknown:
		return nil, transport.ErrMalformed
	case transport.STUN:
		if !transport.IsSuccessResponse(d.data) {
			return x.appendCheckRecipient(recipients, d)
		}
	}
	if p := x.findPeer(d.source); p != nil {
		return append(recipients, recipient{p.router.room, p}), nil
	}
	return x.appendNewSourceRecipients(recipients, d)
}

func (x *index) appendNewSourceRecipients(recipients []recipient, d *datagram) ([]recipient, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch {
	case d.protocol == transport.DTLS:
		if room := x.unverified[d.source]; room != nil {
			recipients = append(recipients, recipient{room: room})
		} else if p := x.findPeer(d.source); p != nil {
			// The source has moved from unverified to byAddress since the caller's lookup.
			recipients = append(recipients, recipient{p.router.room, p})
		}
	case d.source.tcp == nil && (d.protocol == transport.SRTP || d.protocol == transport.SRTCP):
		// The sender's address may have changed.
		candidates := x.bySSRC[transport.ReadSSRC(d.data)]
		for _, p := range candidates[:min(len(candidates), maxTrialPeerCount)] {
			recipients = append(recipients, recipient{p.router.room, p})
		}
		d.isTrial = true
	}
	if len(recipients) == 0 {
		return nil, transport.ErrUnauthenticated
	}
	return recipients, nil
}

func (x *index) appendCheckRecipient(recipients []recipient, d *datagram) ([]recipient, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	localUfrag, _, err := x.responder.ParseRequest(d.data)
	if err != nil {
		return nil, err
	}
	room := x.byUfrag[string(localUfrag)]
	if room == nil {
		return nil, transport.ErrUnauthenticated
	}
	if p := x.findPeer(d.source); p != nil && p.router.room == room {
		return append(recipients, recipient{room, p}), nil
	}
	if len(x.unverified) == maxUnverifiedCount {
		clear(x.unverified)
	}
	x.unverified[d.source] = room
	return append(recipients, recipient{room: room}), nil
}

// replaceUfrags routes the checks of next to room, instead of those of previous.
func (x *index) replaceUfrags(room *Room, previous, next []table.Transport) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i := range previous {
		for credentials := range previous[i].ListCredentials {
			delete(x.byUfrag, credentials.Ufrag)
		}
	}
	for i := range next {
		for credentials := range next[i].ListCredentials {
			x.byUfrag[credentials.Ufrag] = room
		}
	}
}

func (x *index) findPeer(address clientAddress) *peer {
	value, _ := x.byAddress.Load(address)
	p, _ := value.(*peer)
	return p
}

func (x *index) addAddress(address clientAddress, p *peer) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.byAddress.Store(address, p)
	delete(x.unverified, address)
}

// removeAddress does nothing if another peer has taken address over from p.
func (x *index) removeAddress(address clientAddress, p *peer) (isRemoved bool) {
	return x.byAddress.CompareAndDelete(address, p)
}

func (x *index) addSSRC(ssrc uint32, p *peer) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.bySSRC[ssrc] = append(x.bySSRC[ssrc], p)
}

func (x *index) removeSSRC(ssrc uint32, p *peer) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	i := slices.Index(x.bySSRC[ssrc], p)
	if x.bySSRC[ssrc] = slices.Delete(x.bySSRC[ssrc], i, i+1); len(x.bySSRC[ssrc]) == 0 {
		delete(x.bySSRC, ssrc)
	}
}
