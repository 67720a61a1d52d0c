package forward

import (
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// outageNACKCount is how many packets after its checkpoint a takeover requests of each uplink, before it knows which exist.
const outageNACKCount = 128

// continueTransports follows an activation. It continues each mirrored transport for which the table has an entry with the
// same id and no keys of its own. That entry must have the credentials and streams that the previous replica negotiated.
func (r *router) continueTransports() {
	s := &r.room.standbyMirror
	s.mutex.Lock()
	receiver := s.receiver
	s.receiver = nil
	s.mutex.Unlock()
	if receiver == nil || !r.engine.config.MovesTransports || r.mirror != nil && len(r.mirror.peers) > 0 {
		return
	}
	sender, inherited := receiver.Activate()
	r.mirror = &roomMirror{router: r, sender: sender, peers: map[*peer]*peerMirror{}}
	for _, inheritance := range inherited {
		if p := r.findPeerWithoutKeys(inheritance.TableID); p == nil || !p.inheritTransport(inheritance) {
			sender.CloseTransport(inheritance.Transport)
		}
	}
	for p := range r.mirror.peers {
		for _, d := range p.downlinks {
			d.inheritMapping()
		}
	}
}

func (r *router) findPeerWithoutKeys(transportID uint64) *peer {
	for key, p := range r.peers {
		if key.transportID == transportID && !p.session.HasKeys() && p.handshake == nil {
			return p
		}
	}
	return nil
}

func (p *peer) inheritTransport(inheritance mirror.Inheritance) (isInherited bool) {
	keys, err := transport.ImportKeys(inheritance.Keys)
	if err != nil {
		return false
	}
	s := p.session
	s.SetKeys(keys)
	s.SetFeedbackSSRC(inheritance.AllocateFeedbackSSRC())
	s.UsesPacketIDs, s.UsesParity, s.RepeatsDatagrams = inheritance.UsesPacketIDs, inheritance.UsesParity, inheritance.RepeatsDatagrams
	p.router.mirror.addPeer(p, inheritance.Transport)
	p.mirror.continued = map[*downlink]uint64{}
	for ssrc, u := range p.uplinks {
		// The packets after the checkpoint of a muted uplink may precede its unmute.
		if checkpoint, progress, found := inheritance.FindUplink(ssrc); found && !checkpoint.Muted && checkpoint.Stream == u.Stream() {
			u.Inbound, u.track.firstIndex = s.ContinueInbound(u.Stream(), max(progress.NextIndex, checkpoint.FirstIndex)), checkpoint.FirstIndex
			s.ContinueUnbound(checkpoint.RTXSSRC, progress.NextRTXIndex)
		}
	}
	return true
}

// inheritMapping continues d's segment if that is pinned to its current source. Otherwise d skips ahead.
func (d *downlink) inheritMapping() {
	granted, u := d.getGrant(), d.track.source
	if granted == nil {
		return
	}
	pin, firstNumber := granted.GetPin()
	isPinned := u != nil && u.peer.mirror != nil && u.NextIndex() > 0 && pin.TransportID == u.peer.mirror.ID() && pin.SSRC == u.Stream().SSRC
	if isPinned && d.track.simulcast == nil && !d.isPaused {
		d.Sender = *rtpstream.ContinueSender(d.Stream(), pin.Offsets, max(firstNumber-pin.Index, d.track.firstIndex), u.NextIndex())
		d.peer.mirror.continued[d] = u.NextIndex()
	} else if number, found := granted.SkipAhead(0); found {
		d.SkipTo(number, 0)
	}
}

// resumeContinuedStreams replaces the restarts and keyframe requests of activate when a client first reaches the replica that has
// inherited its transport.
func (p *peer) resumeContinuedStreams() (isContinued bool) {
	if p.mirror == nil || p.mirror.continued == nil {
		return false
	}
	for _, u := range p.uplinks {
		if u.track.source == u {
			p.queueRTCP(p.session.BuildOutageNACK(u.Inbound, outageNACKCount))
		}
	}
	for _, d := range p.downlinks {
		if firstIndex, isPinned := p.mirror.continued[d]; isPinned && !d.IsWaiting() && d.track.source != nil && d.canSend() {
			d.backfillPackets(firstIndex)
		} else {
			d.restartFromSource()
		}
	}
	p.mirror.continued = nil
	return true
}
