package client

import (
	"errors"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/sdk/mediaclient"
	"github.com/wovenleaf/rsfu/protocol"
)

var pathStates = map[mediaclient.State]clientstate.PathState{
	mediaclient.Connected:    clientstate.PathConnected,
	mediaclient.Disconnected: clientstate.PathDisconnected,
	mediaclient.Failed:       clientstate.PathFailed,
}

// mediaTransport is the transport of one link.
type mediaTransport struct {
	*mediaclient.Conn
	codecs codecTable
	// The remaining fields belong to the driver's goroutine.
	isReplaced         bool
	sending, receiving []table.Stream
}

// activeLink is the transport to send on, and the node at which it ends.
type activeLink struct {
	transportID uint64
	url         string
}

// route is a clientstate.SelectTransports for the goroutines that write and receive packets.
type route struct {
	// active is the transport to send on, and primary the one to the owner. Either may be nil.
	active, primary *mediaTransport
	// standbys are all transports but active and the replaced ones. They get copies of the audio if sendsCopies is set.
	standbys    []*mediaTransport
	sendsCopies bool
}

// writeRTP sends packet on exactly one transport, which also serves its retransmissions. id may be 0.
func (r *route) writeRTP(layer *localLayer, packet *rtp.Packet, id rtpstream.PacketID) (isIdentified bool, err error) {
	previous := layer.transport.Load()
	switch {
	case r.active == nil:
		r.recordDroppedPacket(layer)
		return false, ErrNotSending
	case previous == r.active:
	case previous != nil && layer.isVideo && !layer.codec.ParsePayload(packet.Payload).StartsKeyframe():
		r.active.RequestKeyframe(layer.name)
	default:
		if isIdentified, err := r.active.WriteIdentifiedRTP(layer.name, packet, id); previous == nil || !errors.Is(err, ErrNotSending) {
			if layer.transport.Store(r.active); previous != nil {
				previous.RepeatLastPacket(layer.name)
				if !layer.isVideo {
					// Downlinks start at the first audio packet that arrives, so a NACK for an earlier one is too late.
					r.active.RepeatLastPacket(layer.name)
				}
			}
			return isIdentified, err
		}
	}
	return previous.WriteIdentifiedRTP(layer.name, packet, id)
}

func (r *route) recordDroppedPacket(layer *localLayer) {
	if current := layer.transport.Load(); current != nil {
		current.RecordDroppedPacket(layer.name)
	}
}

func (d *driver) executeMediaEffect(effect clientstate.Effect) {
	switch effect := effect.(type) {
	case clientstate.ConfigureTransport:
		d.configureTransport(effect)
		d.publishRoute()
	case clientstate.SelectTransports:
		// A moved transport is selected just before its replica's activation is known.
		if link := (activeLink{effect.SendID, effect.URL}); link != d.activeLink && (effect.SendID == 0 || effect.Activation.Epoch != 0) {
			if d.activeLink = link; effect.SendID != 0 {
				d.session.config.Trace.reportActivated(effect)
			}
		}
		if effect.Activation.Number != 0 {
			d.session.remoteTracks.recordSuspectedOwner()
		}
		d.selection = effect
		d.publishRoute()
	case clientstate.MovePlanned:
		d.session.remoteTracks.recordPlannedMove()
		d.session.remoteTracks.expectReturns(d.selection.PrimaryID)
	case clientstate.CheckStandbyPath:
		if checked := d.transports[effect.TransportID]; checked != nil {
			checked.SetStandby(mediaclient.Node{Name: effect.Node.Name, URL: effect.Node.URL, Candidates: effect.Candidates})
		}
	case clientstate.MoveTransport:
		if moved := d.transports[effect.TransportID]; moved != nil {
			moved.MoveToNode(mediaclient.Node{Name: effect.Node.Name, URL: effect.Node.URL, Candidates: effect.Candidates})
		}
		if replaced := d.transports[effect.ReplacedID]; replaced != nil {
			replaced.isReplaced = true
			d.publishRoute()
		}
	case clientstate.RebindTransport:
		for _, open := range d.transports {
			open.Rebind()
		}
	case clientstate.VerifyTransport:
		if verified := d.transports[effect.TransportID]; verified != nil {
			verified.VerifyPath()
		}
	case clientstate.CloseTransport:
		if closed := d.transports[effect.TransportID]; closed != nil {
			delete(d.transports, effect.TransportID)
			closed.Close()
			d.publishRoute()
		}
	}
}

// publishRoute asks for the keyframes with which video moves to a newly active transport.
func (d *driver) publishRoute() {
	next := &route{active: d.transports[d.selection.SendID], primary: d.transports[d.selection.PrimaryID], sendsCopies: !d.session.config.NoAudioCopies}
	for _, open := range d.transports {
		if open != next.active && !open.isReplaced {
			next.standbys = append(next.standbys, open)
		}
	}
	if previous := d.session.route.Swap(next); next.active != nil && next.active != previous.active {
		for _, stream := range next.active.sending {
			next.active.RequestKeyframe(stream.GetName())
		}
	}
}

func (d *driver) configureTransport(configure clientstate.ConfigureTransport) {
	configured := d.transports[configure.TransportID]
	if configured == nil {
		configured = &mediaTransport{}
		d.transports[configure.TransportID] = configured
		configured.Conn = mediaclient.Connect(d.buildMediaConfig(configured, configure))
	}
	configured.codecs.addStreams(configure.Receiving)
	d.session.remoteTracks.addStreams(configure.Receiving)
	d.session.describeTracks(configure.Receiving)
	configured.sending, configured.receiving = configure.Sending, configure.Receiving
	configured.SetStreams(configure.Sending, configure.Receiving)
	d.forgetRemovedTracks()
}

// forgetRemovedTracks releases the state of the tracks that are neither in the room nor on a transport.
func (d *driver) forgetRemovedTracks() {
	trackIDs := map[string]bool{}
	for _, participant := range d.session.Participants() {
		for _, track := range participant.Tracks {
			trackIDs[track.ID] = true
		}
	}
	for _, open := range d.transports {
		for _, stream := range open.receiving {
			trackIDs[stream.TrackID] = true
		}
	}
	d.session.remoteTracks.retainTracks(trackIDs)
}

func (d *driver) buildMediaConfig(configured *mediaTransport, configure clientstate.ConfigureTransport) mediaclient.Config {
	s, transportID := d.session, configure.TransportID
	return mediaclient.Config{
		Certificate: d.certificate, Local: configure.Local, Remote: configure.Remote, Dial: s.config.Dial,
		MayMove: configure.MayMove, Node: mediaclient.Node{Name: configure.Node.Name, URL: configure.Node.URL},
		OnPacket: func(trackID string, packet *rtp.Packet, captureTime time.Time) {
			s.receivePacket(configured, transportID, Packet{
				TrackID: trackID, Codec: configured.codecs.getCodec(packet).GetName(), Node: configured.GetSourceName(), CaptureTime: captureTime, RTP: packet,
			})
		},
		OnDuplicate: s.config.Trace.reportDuplicate,
		OnKeyframeRequest: func(trackID string) {
			s.runMediaCallback(func() { s.requestKeyframe(configured, trackID) })
		},
		OnUnconfirmedTail: func(trackID string) { s.repeatLastPacket(configured, trackID) },
		OnActivation: func(activation table.Activation) {
			s.inbox.Put(clientstate.Activated{TransportID: transportID, Activation: protocol.Activation(activation)})
		},
		OnStandbyChange: func(url string, isAnswered bool) {
			s.inbox.Put(clientstate.StandbyPathChanged{TransportID: transportID, URL: url, IsAnswered: isAnswered})
		},
		OnMove: func(url string) { s.inbox.Put(clientstate.TransportMoved{TransportID: transportID, URL: url}) },
		OnStateChange: func(state mediaclient.State) {
			s.inbox.Put(clientstate.PathChanged{TransportID: transportID, State: pathStates[state]})
		},
	}
}
