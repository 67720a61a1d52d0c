package client

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/sdk/mediaclient"
)

var pathStates = map[mediaclient.State]clientstate.PathState{
	mediaclient.Connected:    clientstate.PathConnected,
	mediaclient.Disconnected: clientstate.PathDisconnected,
	mediaclient.Failed:       clientstate.PathFailed,
}

// mediaTransport is the session's current, standby or previous transport.
type mediaTransport struct {
	*mediaclient.Conn
	nodeName atomic.Pointer[string]
	// The streams belong to the driver's goroutine.
	sending, receiving []table.Stream
}

// sendRoute is a clientstate.SelectTransports for the goroutines that write packets.
type sendRoute struct {
	current, previous *mediaTransport
	switching         bool
}

// writeRTP sends packet on exactly one transport, which also serves its retransmissions.
func (r *sendRoute) writeRTP(track *LocalTrack, packet *rtp.Packet) error {
	if r.previous == nil || r.current != nil && track.switchedTo.Load() == r.current {
		return r.current.writeRTP(track, packet)
	}
	if r.switching && (!track.config.Kind.IsVideo() || rtpstream.StartsVP8Keyframe(packet.Payload)) {
		if err := r.current.writeRTP(track, packet); !errors.Is(err, ErrNotSending) {
			track.switchedTo.Store(r.current)
			return err
		}
	}
	return r.previous.writeRTP(track, packet)
}

func (r *sendRoute) recordDroppedPacket(track *LocalTrack) {
	for _, selected := range []*mediaTransport{r.current, r.previous} {
		if selected != nil {
			selected.RecordDroppedPacket(track.id)
		}
	}
}

func (t *mediaTransport) writeRTP(track *LocalTrack, packet *rtp.Packet) error {
	if t == nil {
		return ErrNotSending
	}
	return t.WriteRTP(track.id, packet)
}

func (t *mediaTransport) setStreams(sending, receiving []table.Stream) {
	t.sending, t.receiving = sending, receiving
	t.SetStreams(sending, receiving)
}

func (t *mediaTransport) stopReceiving(trackID string) {
	hasTrackID := func(stream table.Stream) bool { return stream.TrackID == trackID }
	t.setStreams(t.sending, slices.DeleteFunc(slices.Clone(t.receiving), hasTrackID))
}

func (d *driver) executeMediaEffect(effect clientstate.Effect) {
	switch effect := effect.(type) {
	case clientstate.ConfigureTransport:
		d.configureTransport(effect)
		d.publishRoute()
	case clientstate.SelectTransports:
		d.selection = effect
		if route := d.publishRoute(); route.switching && route.current != nil {
			for _, stream := range route.current.sending {
				d.session.requestKeyframe(stream.TrackID)
			}
		}
	case clientstate.StopReceiving:
		if restricted := d.transports[effect.TransportID]; restricted != nil {
			restricted.stopReceiving(effect.TrackID)
		}
	case clientstate.RebindTransport:
		for _, transportID := range []uint64{d.selection.CurrentID, d.selection.PreviousID} {
			if selected := d.transports[transportID]; selected != nil {
				selected.Rebind()
			}
		}
	case clientstate.VerifyTransport:
		if current := d.transports[d.selection.CurrentID]; current != nil {
			current.VerifyPath()
		}
	case clientstate.CloseTransport:
		if closed := d.transports[effect.TransportID]; closed != nil {
			delete(d.transports, effect.TransportID)
			closed.Close()
		}
	}
}

func (d *driver) publishRoute() *sendRoute {
	route := &sendRoute{
		current: d.transports[d.selection.CurrentID], previous: d.transports[d.selection.PreviousID], switching: d.selection.Switching,
	}
	d.session.route.Store(route)
	return route
}

func (d *driver) configureTransport(configure clientstate.ConfigureTransport) {
	configured := d.transports[configure.TransportID]
	if configured == nil {
		configured = &mediaTransport{}
		d.transports[configure.TransportID] = configured
		configured.Conn = mediaclient.Connect(d.buildMediaConfig(configured, configure))
	}
	configured.nodeName.Store(new(configure.Node.Name))
	d.session.remoteTracks.addStreams(configure.Receiving)
	configured.setStreams(configure.Sending, configure.Receiving)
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
		OnPacket: func(trackID string, packet *rtp.Packet) {
			if !s.isStopped() && s.remoteTracks.admitPacket(transportID, trackID, &packet.Header) {
				callIfSet(s.config.OnPacket, Packet{TrackID: trackID, Node: *configured.nodeName.Load(), RTP: packet})
			}
		},
		OnDuplicate: s.config.Trace.reportDuplicate,
		OnKeyframeRequest: func(trackID string) {
			// Before the switch, the keyframe would go to the old owner, which needs none.
			if route := s.route.Load(); route.previous == nil || route.switching || route.previous == configured {
				s.requestKeyframe(trackID)
			}
		},
		OnStateChange: func(state mediaclient.State) {
			s.inbox.Put(clientstate.PathChanged{TransportID: transportID, State: pathStates[state]})
		},
	}
}
