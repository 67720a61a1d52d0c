package forward

import (
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// maxReportDelay is how long a labeled uplink gets no receiver report while its standby may lack its binding. A browser
// stops sending the label at the first report.
const maxReportDelay = 5 * MirrorInterval

// peerMirror is the part of a peer whose transport may move. It implements mirror.State.
type peerMirror struct {
	*mirror.Transport
	peer *peer
	room *roomMirror
	// grants is keyed by SSRC. An element outlives its downlink by closedGrantRetention.
	grants map[uint32]*grantedStream
	// watched has the grants that are closed, unconfirmed or short of numbers.
	watched []*grantedStream
	// inherited is not nil from a takeover until the client has reached this replica.
	inherited *inheritedPeer
	// isInherited tells that another replica has completed the handshake.
	isInherited bool
}

// startGrants follows the handshake, and precedes the first encrypted packet.
func (p *peer) startGrants() {
	if s := p.session; p.entry.MayMove {
		association := mirror.Association{Keys: s.ExportKeys(), UsesPacketIDs: s.UsesPacketIDs, UsesParity: s.UsesParity, RepeatsDatagrams: s.RepeatsDatagrams}
		m := p.router.getMirror()
		m.addPeer(p, m.sender.OpenTransport(association, p.entry.FirstSSRC))
	}
}

func (m *roomMirror) addPeer(p *peer, mirrored *mirror.Transport) {
	p.mirror = &peerMirror{Transport: mirrored, peer: p, room: m, grants: map[uint32]*grantedStream{}}
	m.peers, m.hasChanges = append(m.peers, p.mirror), true
	p.mirror.replaceFeedbackSSRC()
	for _, u := range p.uplinks {
		u.identifySource()
	}
	for ssrc, d := range p.downlinks {
		p.mirror.getGrant(ssrc).attachDownlink(d)
	}
}

// replaceFeedbackSSRC keeps the current one if the block has none left, which takes more reclaims than a transport can have grants.
func (m *peerMirror) replaceFeedbackSSRC() {
	if ssrc, err := m.AllocateSSRC(); err == nil {
		m.peer.session.SetFeedbackSSRC(ssrc)
	}
}

func (u *uplink) identifySource() {
	if m := u.peer.mirror; m != nil {
		u.mirrorSource = mirror.Source{TransportID: m.ID(), SSRC: u.Stream().SSRC}
	}
}

// delaysReport reports whether u's publisher must keep sending its label.
func (u *uplink) delaysReport() bool {
	p := u.peer
	return p.mirror != nil && u.Stream().LayerCount > 0 && p.router.now.Sub(p.bindings.changedAt) < maxReportDelay
}

// GetSession implements mirror.State.
func (m *peerMirror) GetSession() *transport.Session { return m.peer.session }

// GetSignaling implements mirror.State. It is nil while a takeover would interrupt a stream that is in no grant yet, so the standby
// uses the second links.
func (m *peerMirror) GetSignaling() []byte {
	for _, g := range m.watched {
		if d := g.downlink; d != nil && g.stream != nil && g.stream.HasReservations() && !d.isPaused && d.track.source != nil && !d.track.source.IsIdle(m.peer.router.now) {
			return nil
		}
	}
	return m.peer.entry.Signaling
}

// GetBindingsVersion implements mirror.State.
func (m *peerMirror) GetBindingsVersion() int { return len(m.peer.bindings.usedSSRCs) }

// ListBindings implements mirror.State.
func (m *peerMirror) ListBindings() (bindings []mirror.Binding) {
	for label, ssrc := range m.peer.bindings.ssrcByLabel {
		bindings = append(bindings, mirror.Binding{Label: label, SSRC: ssrc, RTXSSRC: m.peer.bindings.rtxSSRCByLabel[label]})
	}
	return bindings
}

// AppendUplinks implements mirror.State.
func (m *peerMirror) AppendUplinks(uplinks []mirror.UplinkState) []mirror.UplinkState {
	for _, u := range m.peer.uplinks {
		t := u.track
		state := mirror.UplinkState{
			Uplink:       mirror.Uplink{Stream: u.Stream(), Muted: t.source != u},
			Progress:     u.getProgress(),
			Measurements: mirror.Measurements{Clock: u.GetClockSnapshot(m.peer.router.now)},
		}
		if t.source == u {
			state.FirstIndex = t.firstIndex
			if !u.IsSilent(m.peer.router.now) {
				state.Measurements.Bitrate = u.meter.GetBitrate(m.peer.router.now)
			}
		}
		if t.simulcast != nil && t.layer < u.Stream().LayerCount {
			state.Rank, state.Measurements.Layer = t.layer, t.simulcast.monitor.GetSentLayer(t.layer)
		}
		uplinks = append(uplinks, state)
	}
	return uplinks
}

// GetPosition implements mirror.State.
func (m *peerMirror) GetPosition(ssrc uint32) (position mirror.Position, found bool) {
	g := m.grants[ssrc]
	if g == nil {
		return position, false
	}
	d := g.downlink
	if d == nil {
		return mirror.Position{Position: g.position}, true
	}
	position = mirror.Position{Position: d.GetPosition(), Shift: d.GetShift(), IsPaused: d.isPaused && !d.preference.Hidden}
	if u := d.track.source; u != nil {
		position.Source, position.IsFlowing = u.mirrorSource, !d.IsWaiting()
	}
	return position, true
}
