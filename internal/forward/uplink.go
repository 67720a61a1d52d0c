package forward

import (
	"slices"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/forward/table"
	"github.com/wovenleaf/rsfu/internal/rtpstream"
	"github.com/wovenleaf/rsfu/internal/transport"
	"github.com/wovenleaf/rsfu/internal/udp"
)

// uplink is a stream from a publisher. Its cache serves all of the track's downlinks.
type uplink struct {
	*transport.Inbound
	peer  *peer
	track *track
	cache rtpstream.Cache
	// isQueued is true while the uplink is in worker.feedbackQueue.
	isQueued bool
}

func (p *peer) reconcileUplinks(entries []table.Uplink) {
	if slices.Equal(p.entry.Uplinks, entries) {
		return
	}
	streams := make([]table.Stream, len(entries))
	for i, entry := range entries {
		streams[i] = entry.Stream
	}
	rtpstream.ReconcileStreams(p.uplinks, streams, p.openUplink, p.closeUplink)
}

func (p *peer) openUplink(stream table.Stream) *uplink {
	u := &uplink{Inbound: p.session.OpenInbound(stream), peer: p, track: p.router.getTrack(stream)}
	u.track.uplinkCount++
	p.worker.peers.addSSRC(stream.SSRC, p)
	return u
}

func (p *peer) closeUplink(u *uplink) {
	p.worker.peers.removeSSRC(u.Stream().SSRC, p)
	u.track.uplinkCount--
	p.session.CloseInbound(u.Inbound)
}

// receiveRTP decrypts datagram and forwards it. A muted uplink is decrypted too, which keeps its
// rollover counter and the client's address current.
func (p *peer) receiveRTP(datagram udp.Datagram) error {
	w := p.worker
	u := p.uplinks[transport.ReadSSRC(datagram.Data)]
	if u == nil {
		return errUnknownSSRC
	}
	if err := p.session.ReceiveRTP(w.now, datagram.Data, u.Inbound, &w.plaintext); err != nil {
		return err
	}
	if w.plaintext.IsNewest {
		p.applyPathUpdate(datagram.Source, p.path.ReceiveMedia(w.now, datagram.Source))
	}
	if u.track.source != u {
		w.incrementCounter(mutedDrops)
		u.CancelFeedback()
		return nil
	}
	u.cache.Add(w.now, w.plaintext.Packet)
	for _, d := range u.track.downlinks {
		if d.peer.isActive {
			d.forwardPacket(w.plaintext.Packet)
		}
	}
	u.scheduleFeedback()
	return nil
}

// scheduleFeedback makes the worker call sendFeedback after each batch while feedback is pending.
func (u *uplink) scheduleFeedback() {
	if !u.isQueued && u.NeedsFeedback() {
		u.isQueued = true
		u.peer.worker.feedbackQueue = append(u.peer.worker.feedbackQueue, u)
	}
}

// sendFeedback sends the NACK and keyframe request that are due, and reports whether u leaves the queue.
func (u *uplink) sendFeedback() (isDone bool) {
	p := u.peer
	if !p.isActive || u.track.source != u {
		u.CancelFeedback()
	}
	packets := p.session.AppendFeedback(nil, p.worker.now, u.Inbound)
	for _, packet := range packets {
		if _, isNACK := packet.(*rtcp.TransportLayerNack); isNACK {
			p.worker.incrementCounter(nacks)
		} else {
			p.worker.incrementCounter(keyframeRequests)
		}
	}
	p.sendRTCP(packets)
	u.isQueued = u.NeedsFeedback()
	return !u.isQueued
}
