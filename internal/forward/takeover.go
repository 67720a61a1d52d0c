package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// frameNumberMargin exceeds the frames that the previous replica may have sent after its last message. A browser can
// start at a keyframe with higher numbers, but not at one with numbers that it has seen recently.
var frameNumberMargin = codec.FrameNumbers{PictureID: 200, TL0Index: 60}

// takeover continues the transports of the room's previous active replica, while the router applies one table.
type takeover struct {
	mirror.Checkpoint
	router *router
	// peers is keyed by the ids of Checkpoint.Transports.
	peers map[uint64]*peer
}

// inheritedPeer is what a peer needs of a takeover when its client reaches this replica.
type inheritedPeer struct {
	inheritedAt time.Time
	// previousFeedbackSSRC, limit and burstCapacity are those of the previous replica's transport.Link.
	previousFeedbackSSRC uint32
	limit                float64
	burstCapacity        congestion.BurstCapacity
	// continued has the first source index of each downlink that continues its pin.
	continued map[*downlink]uint64
}

// needsInheritance reports whether entry, which p is about to get, makes p continue another replica's transport.
func (p *peer) needsInheritance(entry *table.Transport) bool {
	return entry.Inherits != 0 && !entry.IsPassive && (p.entry.Inherits == 0 || p.entry.IsPassive)
}

// inheritTransport precedes p.applyEntry. t is nil before the table's first such entry.
func (r *router) inheritTransport(t *takeover, p *peer, entry *table.Transport) *takeover {
	if t == nil {
		t = &takeover{Checkpoint: r.room.standbyMirror.takeCheckpoint(r.now), router: r, peers: map[uint64]*peer{}}
		r.shedding.directive = r.engine.overload.getDirective()
	}
	if inheritance := t.Transports[entry.Inherits]; inheritance == nil || t.peers[entry.Inherits] != nil ||
		inheritance.GetFirstSSRC() != entry.FirstSSRC || p.session.HasKeys() || p.handshake != nil || !t.adoptTransport(p, inheritance) {
		r.sendGrantRequest(table.GrantRequest{TransportID: entry.ID, HasFailed: true})
	}
	return t
}

func (t *takeover) adoptTransport(p *peer, inheritance *mirror.Inheritance) (isAdopted bool) {
	keys, err := transport.ImportKeys(inheritance.Keys)
	if err != nil {
		return false
	}
	s, m := p.session, t.router.getMirror()
	s.SetKeys(keys)
	s.UsesPacketIDs, s.UsesParity, s.RepeatsDatagrams = inheritance.UsesPacketIDs, inheritance.UsesParity, inheritance.RepeatsDatagrams
	s.ContinueLink(inheritance.LinkReceivedAt, inheritance.Link)
	p.bindings.restoreBindings(inheritance.Bindings)
	mirrored := m.sender.InheritTransport(inheritance)
	for _, other := range m.peers {
		if other.ID() == mirrored.ID() {
			other.peer.disable() // This node had the transport before, and still has its entry.
		}
	}
	m.addPeer(p, mirrored)
	p.mirror.isInherited, p.mirror.inherited = true, &inheritedPeer{
		inheritedAt: t.router.now, previousFeedbackSSRC: inheritance.Link.FeedbackSSRC, continued: map[*downlink]uint64{},
		limit: float64(inheritance.Link.Limit), burstCapacity: inheritance.Link.BurstCapacity,
	}
	for _, stream := range mirrored.ListStreams() {
		g := p.mirror.addGrant(stream.SSRC(), stream)
		g.position = t.estimatePosition(inheritance.Positions[g.ssrc])
		g.startAdvance()
	}
	t.peers[mirrored.ID()] = p
	m.counts.InheritedTransports++
	return true
}

// estimatePosition returns a position that is not before the previous replica's last packet.
func (t *takeover) estimatePosition(position mirror.Position) rtpstream.Position {
	if publisher := t.Transports[position.Source.TransportID]; publisher != nil && position.IsFlowing {
		if source := publisher.Uplinks[position.Source.SSRC]; source != nil {
			position.FrameNumbers = codec.Info{Numbers: source.Progress.FrameNumbers}.AddShift(position.Shift)
		}
	}
	position.FrameNumbers = codec.Info{Numbers: position.FrameNumbers}.AddShift(frameNumberMargin)
	return position.Position
}

// finishInheritance runs once the tracks have their sources, and the router has its activation.
func (t *takeover) finishInheritance() {
	for id, p := range t.peers {
		for ssrc, u := range p.uplinks {
			if state := t.Transports[id].Uplinks[ssrc]; state != nil && state.Stream == u.Stream() {
				t.continueUplink(u, state)
			}
			u.ignoreForwardedStart()
		}
	}
	for id, p := range t.peers {
		for ssrc, d := range p.downlinks {
			t.continueDownlink(d, t.Transports[id].Positions[ssrc])
		}
	}
	for _, p := range t.peers {
		if p.address.IsValid() {
			p.activate()
		}
	}
	t.router.mirror.publishCounts()
}

// mayResend reports whether the packets since the checkpoint were sent under the mutes, subscriptions and permit that hold now.
func (t *takeover) mayResend() bool {
	r := t.router
	return t.TableSequence >= r.table.ChangedAt && r.isPermitted && !r.permitStart.After(t.ReceivedAt)
}

func (t *takeover) continueUplink(u *uplink, state *mirror.InheritedUplink) {
	now, pushedIndex := t.router.now, max(state.Progress.NextIndex, state.FirstIndex)
	nextIndex := max(pushedIndex-min(pushedIndex, uint64(state.Progress.RepairCount)), state.FirstIndex, min(pushedIndex, 1))
	if nextIndex > 0 {
		u.Inbound, u.frameNumbers = u.peer.session.ContinueInbound(now, u.Stream(), nextIndex), state.Progress.FrameNumbers
	}
	if s := u.track.simulcast; s != nil && int(state.Rank) < len(s.tracks) {
		if u.track.layer != state.Rank {
			s.swapLayers(u.track.layer, state.Rank)
		}
		s.monitor.RestoreLayer(now, state.Rank, state.Measurements.Layer)
	}
	if u.track.source != u {
		return
	}
	u.meter.RestoreBitrate(now, state.Measurements.Bitrate)
	u.track.discardReceivedPackets()
	if nextIndex > 0 && !state.Muted && t.mayResend() && (!u.Stream().IsVideo() || !isOverloaded(&t.router.shedding.directive)) {
		u.track.firstIndex, u.outage = state.FirstIndex, &outage{
			firstIndex: nextIndex, pushedIndex: pushedIndex, startedAt: t.ReceivedAt, inheritedAt: now, bitrate: state.Measurements.Bitrate,
		}
		u.RestoreClock(state.MeasuredAt, state.Measurements.Clock)
	}
}

// ignoreForwardedStart keeps a video whose first packets are in no checkpoint from requesting them, as a stream of the Go SDK
// otherwise does. The previous replica may have forwarded them under other numbers.
func (u *uplink) ignoreForwardedStart() {
	if p := u.peer; u.NextIndex() == 0 && u.track.source == u && u.Stream().IsVideo() && p.session.RepeatsDatagrams {
		u.Inbound = p.session.ContinueInbound(p.router.now, u.Stream(), 1)
	}
}

// continueDownlink continues d's segment if that is pinned to a source whose outage can be resent. Otherwise d starts a
// segment above all numbers that the previous replica may have used.
func (t *takeover) continueDownlink(d *downlink, position mirror.Position) {
	stream, counts := d.grant.stream, &t.router.mirror.counts
	if stream == nil {
		return
	}
	pin, firstNumber := stream.GetRun()
	if u := t.findUplink(position.Source); u != nil && u.track.simulcast != nil && u.track.simulcast == d.track.simulcast {
		d.moveToTrack(u.track)
		d.level, d.demand = layers.Level{Spatial: u.track.layer, Temporal: layers.FullFrameRate}, u.track.layer
		d.applyTemporalLayer()
	}
	if position.IsPaused && d.peer.mirror.inherited.limit > 0 {
		d.isPaused = true
	}
	u := d.track.source
	if u == nil || u.outage == nil || u.mirrorSource != pin.Source || d.isPaused {
		if position.IsFlowing {
			counts.RestartedStreams++
		}
		return
	}
	d.ContinueSegment(pin.Offsets, max(firstNumber-pin.Index, u.track.firstIndex), u.outage.pushedIndex)
	d.peer.mirror.inherited.continued[d] = u.outage.pushedIndex
	u.startOutageRepair()
	counts.ContinuedStreams++
}

func (t *takeover) findUplink(source mirror.Source) *uplink {
	if p := t.peers[source.TransportID]; p != nil {
		return p.uplinks[source.SSRC]
	}
	return nil
}

// resumeContinuedStreams replaces the restarts and keyframe requests of activate when a client first reaches the replica that has
// inherited its transport.
func (p *peer) resumeContinuedStreams() (isContinued bool) {
	if p.mirror == nil || p.mirror.inherited == nil {
		return false
	}
	r, inherited := p.router, p.mirror.inherited
	p.mirror.inherited, r.worker.destination = nil, p.address
	repeatingWriter{r.worker}.WriteDatagram(p.session.EncryptFence(slices.Grow([]byte(nil), fenceBytes), inherited.previousFeedbackSSRC))
	if inherited.limit > 0 {
		p.session.Estimator.AdoptLimit(r.now, inherited.limit)
		p.startPacer()
		p.allocateBandwidth()
	}
	p.startCatchUp(inherited)
	for _, d := range p.downlinks {
		firstIndex, isPinned := inherited.continued[d]
		if isPinned && !d.IsWaiting() && d.track.source != nil && d.canSend() && r.now.Sub(inherited.inheritedAt) < maxReplayAge {
			d.backfillPackets(firstIndex, rtpstream.MaxOutageCount)
		} else {
			d.restartFromSource()
		}
	}
	return true
}

// fenceBytes holds the result of EncryptFence.
const fenceBytes = 64
