package forward

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// maxHoldDuration is how long a new mapping waits for the end of a pin, before it skips the pinned numbers.
	maxHoldDuration = 40 * time.Millisecond
	// Advance packets precede a stream's packets until a report confirms them. Their interval doubles between these.
	minAdvanceInterval, maxAdvanceInterval = 10 * time.Millisecond, 320 * time.Millisecond
)

// grantedStream is the right to send on one SSRC.
type grantedStream struct {
	*mirror.Downlink
	advanceInterval time.Duration
	nextAdvanceAt   time.Time
}

// heldDownlink has withheld the packets of source from firstIndex on.
type heldDownlink struct {
	*downlink
	source     *uplink
	firstIndex uint64
	heldAt     time.Time
}

// ReceiveClaim tells the room that this replica has won the claim that ended previousEpoch. It must precede SetMirror for the
// new epoch.
func (r *Room) ReceiveClaim(previousEpoch int64) {
	r.submitTask(func() {
		if m := r.router.mirror; m != nil && r.engine.config.MovesTransports {
			m.sender.ReceiveClaim(r.router.now, previousEpoch)
			r.router.redirectMirror(nil)
		}
	})
}

// redirectMirror is setMirror for grants that are in use, and so outlive a standby.
func (r *router) redirectMirror(config *MirrorConfig) {
	m := r.getMirror()
	next := MirrorConfig{}
	if config != nil && config.Epoch == r.activation.Epoch {
		next = MirrorConfig{Epoch: config.Epoch, Send: config.Send}
	}
	m.MirrorConfig, m.isCalling, m.redirectCount = next, false, m.redirectCount+1
	m.sender.Redirect(next.Epoch)
}

func (r *router) getMirror() *roomMirror {
	if r.mirror == nil {
		r.mirror = &roomMirror{router: r, sender: mirror.NewSender(0, securerand.New()), peers: map[*peer]*peerMirror{}}
	}
	return r.mirror
}

// startGrants follows the handshake, and precedes the first encrypted packet.
func (p *peer) startGrants() {
	if p.engine.config.MovesTransports {
		m := p.router.getMirror()
		m.addPeer(p, m.sender.OpenTransport(p.getAssociation()))
		p.session.SetFeedbackSSRC(p.mirror.AllocateFeedbackSSRC())
	}
}

// getGrant returns nil if this replica may not send on d's SSRC.
func (d *downlink) getGrant() *grantedStream {
	mirrored, ssrc := d.peer.mirror, d.Stream().SSRC
	if mirrored == nil || !d.peer.engine.config.MovesTransports {
		return nil
	}
	if mirrored.grants[ssrc] == nil {
		if opened := mirrored.OpenGrantedDownlink(ssrc); opened != nil {
			mirrored.grants[ssrc] = &grantedStream{Downlink: opened}
		}
	}
	return mirrored.grants[ssrc]
}

// grantPacket takes every packet that d is about to send, and reports whether it may.
func (d *downlink) grantPacket(packet *rtpstream.Packet) (isAllowed bool) {
	r := d.peer.router
	if !r.engine.config.MovesTransports {
		d.mirrorPacket(*packet)
		return true
	}
	granted, isNewest := d.getGrant(), packet.Index+1 == d.GetNextIndex()
	if granted == nil {
		return false
	}
	wasDeferred := granted.IsDeferred()
	if granted.GrantPacket(r.now, packet, d.getMapping(), isNewest) {
		d.sendAdvancePackets(granted)
		return true
	}
	if offsets, _ := d.GetOffsets(); granted.IsDeferred() && !wasDeferred {
		r.heldDownlinks = append(r.heldDownlinks, heldDownlink{d, d.track.source, packet.Index - offsets.Index, r.now})
	}
	return false
}

func (d *downlink) sendAdvancePackets(granted *grantedStream) {
	p, indexes := d.peer, granted.AdvanceIndexes()
	if len(indexes) == 0 {
		granted.advanceInterval = 0
	} else if !p.router.now.Before(granted.nextAdvanceAt) {
		granted.advanceInterval = min(max(2*granted.advanceInterval, minAdvanceInterval), maxAdvanceInterval)
		granted.nextAdvanceAt = p.router.now.Add(granted.advanceInterval)
		for _, index := range indexes {
			p.router.worker.sendDatagram(p.session.EncryptAdvance(make([]byte, 0, 64), d.Stream().SSRC, index), p.address)
		}
	}
}

func (d *downlink) confirmAdvance(report rtcp.ReceptionReport) {
	if granted := d.getGrant(); granted != nil {
		granted.ReceiveHighestIndex(uint64(report.LastSequenceNumber))
	}
}

// releaseHeldDownlinks sends the withheld packets from the cache, once their pin has ended or has been skipped.
func (r *router) releaseHeldDownlinks() {
	var due []heldDownlink
	r.heldDownlinks = slices.DeleteFunc(r.heldDownlinks, func(held heldDownlink) bool {
		isDue := !held.getGrant().IsDeferred() || r.now.Sub(held.heldAt) >= maxHoldDuration
		if isDue {
			due = append(due, held)
		}
		return isDue
	})
	for _, held := range due {
		if r.engine.callGuarded(held.release) {
			held.peer.disable()
		}
	}
}

func (held heldDownlink) release() {
	d, granted := held.downlink, held.getGrant()
	isCurrent := d.peer.downlinks[d.Stream().SSRC] == d && d.canSend() && d.track.source == held.source && !d.IsWaiting()
	if granted.IsDeferred() {
		number, found := granted.SkipAhead(d.GetNextIndex())
		if isCurrent = isCurrent && found; isCurrent {
			d.SkipTo(number, held.firstIndex)
		}
	}
	if isCurrent {
		d.backfillPackets(held.firstIndex)
	}
}
