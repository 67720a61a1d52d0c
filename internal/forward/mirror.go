package forward

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// MirrorConfig describes how a room is mirrored to its standby. Mirroring only observes, and never changes what the room sends.
type MirrorConfig struct {
	Epoch int64
	// SampleInterval is the mean number of uplink packets per sample.
	SampleInterval uint32
	// Send must not block. It must lead to one call of MirrorCall.Finish, unless the room gets another MirrorConfig.
	Send func(MirrorCall)
}

// MirrorCall is one message for the standby's Room.ReceiveMirror.
type MirrorCall struct {
	// Message may have keys, and must never be logged or stored.
	Message []byte
	// IsUrgent tells that a downlink waits for the reply.
	IsUrgent bool
	// Finish takes the reply, or nil if the call has failed. It does not block.
	Finish func(reply []byte)
}

// roomMirror connects a router to a mirror.Sender.
type roomMirror struct {
	MirrorConfig
	router *router
	sender *mirror.Sender
	peers  map[*peer]*peerMirror
	// sample is not nil while a sampled packet is forwarded.
	sample    *mirror.Sample
	isCalling bool
	// redirectCount tells the replies of an earlier standby apart.
	redirectCount int
	nextMessageAt time.Time
}

type peerMirror struct {
	*mirror.Transport
	downlinks map[*downlink]*mirror.Downlink
	// grants replaces downlinks if the engine MovesTransports. It is keyed by SSRC, and outlives a downlink.
	grants map[uint32]*grantedStream
	// continued has the first source index of each downlink that a takeover has continued, until the client arrives.
	continued map[*downlink]uint64
}

// mirrorCounts are an engine's totals.
type mirrorCounts struct {
	mutex sync.Mutex
	mirror.Counts
}

// standbyMirror holds what the room's active replica has mirrored, keys included, until the room closes or is activated.
type standbyMirror struct {
	mutex    sync.Mutex
	receiver *mirror.Receiver
	isClosed bool
}

// SetMirror starts to mirror the room from the beginning. It stops if config is nil, or the room is not activated in its epoch.
func (r *Room) SetMirror(config *MirrorConfig) {
	r.submitTask(func() { r.router.setMirror(config) })
}

// setMirror may create new index grants for the same keys only because nothing is encrypted under them.
func (r *router) setMirror(config *MirrorConfig) {
	if r.engine.config.MovesTransports {
		r.redirectMirror(config)
		return
	}
	for _, p := range r.peers {
		p.mirror = nil
	}
	if r.mirror = nil; config != nil && config.Epoch == r.activation.Epoch {
		r.mirror = &roomMirror{MirrorConfig: *config, router: r, sender: mirror.NewSender(config.Epoch, securerand.New()), peers: map[*peer]*peerMirror{}}
	}
}

// ReceiveMirror applies a MirrorCall's message on the caller's goroutine, and returns the reply. That is nil after Close.
func (r *Room) ReceiveMirror(message []byte) (reply []byte, err error) {
	s := &r.standbyMirror
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, nil
	}
	if s.receiver == nil {
		s.receiver = mirror.NewReceiver(securerand.New())
	}
	reply, counts, err := s.receiver.ReceiveMessage(time.Now(), message)
	r.engine.mirrorCounts.addCounts(counts)
	return reply, err
}

// endMirrors follows a change of the activation, which ends the epoch of both directions.
func (r *router) endMirrors() {
	if r.mirror != nil && r.mirror.Epoch != r.activation.Epoch {
		r.setMirror(nil)
	}
	if r.isActivated() {
		r.continueTransports()
		r.room.standbyMirror.discardState(false)
	}
}

func (s *standbyMirror) discardState(isClosing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receiver, s.isClosed = nil, s.isClosed || isClosing
}

// GetMirrorCounts returns the totals of all rooms since Start.
func (e *Engine) GetMirrorCounts() mirror.Counts {
	e.mirrorCounts.mutex.Lock()
	defer e.mirrorCounts.mutex.Unlock()
	return e.mirrorCounts.Counts
}

func (c *mirrorCounts) addCounts(added mirror.Counts) {
	if added != (mirror.Counts{}) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.Add(added)
	}
}

// sendMirrorMessage runs at the end of each batch. A failure ends only the mirror.
func (r *router) sendMirrorMessage() {
	if m := r.mirror; m != nil && m.Send != nil && !m.isCalling && (!r.now.Before(m.nextMessageAt) || m.sender.IsUrgent()) && r.engine.callGuarded(m.sendMessage) {
		r.setMirror(nil)
	}
}

func (m *roomMirror) sendMessage() {
	r := m.router
	m.nextMessageAt = r.now.Add(maintenanceInterval)
	if !m.sender.HasPendingMessage() {
		m.recordPeers()
	}
	message, isUrgent := m.sender.GetMessage(), m.sender.IsUrgent()
	if m.isCalling = message != nil; !m.isCalling {
		return
	}
	callNumber := m.redirectCount
	m.Send(MirrorCall{Message: message, IsUrgent: isUrgent, Finish: func(reply []byte) {
		// An ordinary reply waits for the room's next batch.
		if r.room.queueTask(func() { m.finishCall(callNumber, reply) }); isUrgent {
			r.room.schedule()
		}
	}})
}

func (m *roomMirror) finishCall(redirectCount int, reply []byte) {
	r := m.router
	if redirectCount != m.redirectCount {
		return
	}
	m.isCalling = false
	if r.mirror == m && reply != nil && !m.sender.ReceiveReply(r.now, reply) {
		r.setMirror(&m.MirrorConfig)
	}
	r.engine.mirrorCounts.addCounts(m.sender.TakeCounts())
}

func (m *roomMirror) recordPeers() {
	for p, mirrored := range m.peers {
		if p.isClosed {
			m.sender.CloseTransport(mirrored.Transport)
			delete(m.peers, p)
		}
	}
	for _, p := range m.router.peers {
		if p.mirror == nil && p.session.HasKeys() {
			m.addPeer(p, m.sender.OpenTransport(p.getAssociation()))
		}
		if p.mirror != nil {
			p.mirrorUplinks()
			p.mirrorDownlinks()
		}
	}
}

func (m *roomMirror) addPeer(p *peer, mirrored *mirror.Transport) {
	p.mirror = &peerMirror{Transport: mirrored, downlinks: map[*downlink]*mirror.Downlink{}, grants: map[uint32]*grantedStream{}}
	m.peers[p] = p.mirror
}

func (p *peer) getAssociation() mirror.Association {
	s := p.session
	return mirror.Association{TableID: p.entry.ID, Keys: s.ExportKeys(), UsesPacketIDs: s.UsesPacketIDs, UsesParity: s.UsesParity, RepeatsDatagrams: s.RepeatsDatagrams}
}

func (p *peer) mirrorUplinks() {
	var buffer [4]mirror.Uplink
	uplinks := buffer[:0]
	for _, entry := range p.entry.Uplinks {
		if u := p.uplinks[entry.SSRC]; u.Stream() == entry.Stream {
			if ssrc, isBound := p.bindings.rtxSSRCByLabel[entry.Label]; isBound {
				entry.RTXSSRC = ssrc
			}
			uplinks = append(uplinks, mirror.Uplink{Uplink: entry, FirstIndex: u.track.firstIndex})
		}
	}
	p.mirror.SetUplinks(uplinks, func(uplink mirror.Uplink) mirror.Progress {
		return mirror.Progress{SSRC: uplink.SSRC, NextIndex: p.uplinks[uplink.SSRC].GetRepairStart(), NextRTXIndex: p.session.GetUnboundNextIndex(uplink.RTXSSRC)}
	})
}

func (p *peer) mirrorDownlinks() {
	for _, d := range p.downlinks {
		mirrored := p.mirror.downlinks[d]
		if p.engine.config.MovesTransports {
			granted := d.getGrant()
			if granted == nil {
				continue
			}
			mirrored = granted.Downlink
		} else if mirrored == nil {
			if mirrored = p.mirror.OpenDownlink(d.GetNextIndex()); mirrored == nil {
				continue
			}
			p.mirror.downlinks[d] = mirrored
		}
		isSwitching := d.track.simulcast != nil && d.level.Spatial != d.track.layer
		mirrored.SetStable(d.canSend() && !isSwitching && d.getMapping() != mirror.Mapping{})
	}
	if len(p.mirror.downlinks) <= len(p.downlinks) {
		return
	}
	maps.DeleteFunc(p.mirror.downlinks, func(d *downlink, mirrored *mirror.Downlink) bool {
		isClosed := p.downlinks[d.Stream().SSRC] != d
		if isClosed {
			mirrored.Close()
		}
		return isClosed
	})
}

func (d *downlink) getMapping() mirror.Mapping {
	u := d.track.source
	offsets, isConstant := d.GetOffsets()
	if !isConstant || u == nil || u.peer.mirror == nil {
		return mirror.Mapping{}
	}
	return mirror.Mapping{TransportID: u.peer.mirror.ID(), SSRC: u.Stream().SSRC, Offsets: offsets}
}

// mirrorPacket takes every packet that d sends.
func (d *downlink) mirrorPacket(packet rtpstream.Packet) {
	p, m := d.peer, d.peer.router.mirror
	if m == nil || packet.Index+1 != d.GetNextIndex() {
		return
	}
	var mirrored *mirror.Downlink
	if p.mirror != nil {
		mirrored = p.mirror.downlinks[d]
	}
	switch isAllowed := mirrored != nil && mirrored.RecordPacket(p.router.now, packet.Index, d.getMapping()); {
	case m.sample == nil:
	case isAllowed:
		m.sample.AddOutput(mirrored, d.Stream().Codec, packet)
	default:
		m.sample.AddUnpredictableOutput()
	}
}

// forwardAndSample is forwardPacket for the packet of datagram. It samples only the newest packet of u, and no RTX.
func (u *uplink) forwardAndSample(packet rtpstream.Packet, datagram []byte, isNewest bool) {
	m := u.peer.router.mirror
	if u.peer.mirror == nil || m.SampleInterval == 0 || !isNewest || rand.Uint32N(m.SampleInterval) != 0 {
		u.forwardPacket(packet)
		return
	}
	m.sample = u.peer.mirror.NewSample(datagram, u.Stream().IsVideo())
	defer func() { m.sample = nil }()
	u.forwardPacket(packet)
	m.sender.AddSample(m.sample)
}
