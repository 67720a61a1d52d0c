package client

import (
	"errors"
	"sync"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/clientstate"
	"github.com/wovenleaf/rsfu/internal/mediaclient"
	"github.com/wovenleaf/rsfu/internal/transport"
)

// driver is the session's goroutine. It connects the state machine to sockets and callbacks.
type driver struct {
	session      *Session
	certificate  *transport.Certificate
	sockets      map[uint64]*socket
	reportJoined func()
	ended        bool
}

func newDriver(session *Session, certificate *transport.Certificate) *driver {
	return &driver{
		session: session, certificate: certificate, sockets: map[uint64]*socket{},
		reportJoined: sync.OnceFunc(func() { close(session.joined) }),
	}
}

func (d *driver) run(machine *clientstate.Client) {
	s := d.session
	defer close(s.done)
	defer s.inbox.Close()
	for timer := time.NewTimer(0); !d.ended; timer.Reset(machine.NextTimeout()) {
		select {
		case <-s.inbox.Ready():
		case <-timer.C:
		}
		effects := machine.Step(time.Now(), s.inbox.TakeAll()...)
		s.mutex.Lock()
		s.roster = machine.Roster()
		s.mutex.Unlock()
		for _, effect := range effects {
			s.config.Trace.reportEffect(effect)
			d.executeSocketEffect(effect)
			d.executeMediaEffect(effect)
			d.notifyApplication(effect)
		}
	}
}

func (d *driver) executeSocketEffect(effect clientstate.Effect) {
	switch effect := effect.(type) {
	case clientstate.Dial:
		d.sockets[effect.Generation] = d.openSocket(effect)
	case clientstate.Send:
		socket := d.sockets[effect.Generation]
		d.session.config.Trace.reportSent(socket.URL, effect)
		socket.outbound.Put(effect.Message)
	case clientstate.Close:
		d.sockets[effect.Generation].close()
		delete(d.sockets, effect.Generation)
	}
}

func (d *driver) executeMediaEffect(effect clientstate.Effect) {
	media := d.session.media.Load()
	switch effect := effect.(type) {
	case clientstate.ConfigureTransport:
		if media == nil {
			media = d.connectMedia(effect)
			d.session.media.Store(media)
		}
		media.SetStreams(effect.Sending, effect.Receiving)
	case clientstate.RebindTransport:
		if media != nil {
			media.Rebind()
		}
	case clientstate.VerifyTransport:
		if media != nil {
			media.VerifyPath()
		}
	case clientstate.CloseTransport:
		if media != nil {
			d.session.media.Store(nil)
			media.Close()
		}
	}
}

var pathStates = map[mediaclient.State]clientstate.PathState{
	mediaclient.Connected:    clientstate.PathConnected,
	mediaclient.Disconnected: clientstate.PathDisconnected,
	mediaclient.Failed:       clientstate.PathFailed,
}

func (d *driver) connectMedia(configure clientstate.ConfigureTransport) *mediaclient.Conn {
	s, nodeName, transportID := d.session, configure.Node.Name, configure.TransportID
	return mediaclient.Connect(mediaclient.Config{
		Certificate: d.certificate, Local: configure.Local, Remote: configure.Remote, Dial: s.config.Dial,
		OnPacket: func(trackID string, packet *rtp.Packet) {
			callIfSet(s.config.OnPacket, Packet{TrackID: trackID, Node: nodeName, RTP: packet})
		},
		OnDuplicate:       s.config.Trace.reportDuplicate,
		OnKeyframeRequest: s.requestKeyframe,
		OnStateChange: func(state mediaclient.State) {
			s.inbox.Put(clientstate.PathChanged{TransportID: transportID, State: pathStates[state]})
		},
	})
}

func (d *driver) notifyApplication(effect clientstate.Effect) {
	s := d.session
	switch effect := effect.(type) {
	case clientstate.Attached:
		d.reportJoined()
	case clientstate.Applied:
		callIfSet(s.config.OnEvent, effect.Event)
	case clientstate.Completed:
		if call, hasCall := effect.Tag.(*Call); hasCall {
			s.completeCall(call, effect.Outcome)
		}
	case clientstate.TrackRejected:
		s.mutex.Lock()
		s.removeTrack(effect.TrackID)
		s.mutex.Unlock()
		if s.config.OnTrackRejected != nil {
			s.config.OnTrackRejected(effect.TrackID, errors.New(effect.Reason))
		}
	case clientstate.StateChanged:
		s.mutex.Lock()
		s.state = State(effect.State)
		s.mutex.Unlock()
		callIfSet(s.config.OnStateChange, State(effect.State))
	case clientstate.Ended:
		d.ended = true
		s.markEnded(effect.Err)
		callIfSet(s.config.OnStateChange, StateEnded)
	}
}
