package client

import (
	"errors"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// driver is the session's goroutine. It connects the state machine to sockets and callbacks.
type driver struct {
	session      *Session
	certificate  *transport.Certificate
	sockets      map[uint64]*socket
	transports   map[uint64]*mediaTransport
	selection    clientstate.SelectTransports
	activeLink   activeLink
	earlyTarget  earlyTarget
	reportJoined func()
	// hasReportedEnd precedes hasEnded while an abandoned join leaves in the background.
	hasReportedEnd, hasEnded bool
}

func newDriver(session *Session, certificate *transport.Certificate) *driver {
	return &driver{
		session: session, certificate: certificate, sockets: map[uint64]*socket{}, transports: map[uint64]*mediaTransport{},
		reportJoined: sync.OnceFunc(func() { close(session.joined) }),
	}
}

func (d *driver) run(machine *clientstate.Client) {
	s := d.session
	defer s.inbox.Close()
	for timer := time.NewTimer(0); !d.hasEnded; timer.Reset(machine.NextTimeout()) {
		select {
		case <-s.inbox.Ready():
		case <-timer.C:
		}
		inputs := s.inbox.TakeAll()
		if active := s.route.Load().active; active != nil {
			inputs = append(inputs, clientstate.MediaReceived{Age: active.GetSilence()})
		}
		effects := machine.Step(time.Now(), inputs...)
		s.setRoster(machine.Roster())
		for _, effect := range effects {
			s.config.Trace.reportEffect(effect)
			d.executeSocketEffect(effect)
			d.executeMediaEffect(effect)
			if !d.hasReportedEnd {
				s.messages.recordEffect(effect)
				d.notifyApplication(effect)
				s.deliverMessages(effect)
			}
			_, d.hasEnded = effect.(clientstate.Ended)
		}
		s.requestFilteredKeyframes()
	}
}

func (d *driver) executeSocketEffect(effect clientstate.Effect) {
	switch effect := effect.(type) {
	case clientstate.Attached:
		d.earlyTarget = earlyTarget{node: effect.Welcome.Node, closePrimary: d.sockets[effect.Generation].close}
	case clientstate.RebindTransport:
		d.earlyTarget.isArmed = true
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

func (d *driver) notifyApplication(effect clientstate.Effect) {
	s := d.session
	switch effect := effect.(type) {
	case clientstate.Attached:
		s.mutex.Lock()
		if s.identity == "" { // The events that a resume replays may precede its grants.
			s.identity, s.grants = effect.Welcome.Identity, effect.Welcome.Grants
		}
		s.mutex.Unlock()
		for _, participant := range effect.Welcome.Participants {
			d.checkCodecs(participant.Tracks...)
		}
		d.reportJoined()
	case clientstate.Applied:
		s.recordGrants(effect.Event)
		callIfSet(s.config.OnEvent, effect.Event)
		d.checkEventCodecs(effect.Event)
	case clientstate.Completed:
		if call, hasCall := effect.Tag.(*Call); hasCall {
			s.completeCall(call, effect.Outcome)
			if call.request.Action == protocol.ActionUnmute && effect.Outcome.Error == nil {
				s.requestLayerKeyframes(call.request.TrackID)
			}
		}
	case clientstate.ModeratorMuteChanged:
		s.setModeratorMute(effect.TrackID, effect.Muted)
	case clientstate.TrackRejected:
		s.mutex.Lock()
		s.removeTrack(effect.TrackID)
		s.mutex.Unlock()
		if s.config.OnTrackRejected != nil {
			s.config.OnTrackRejected(effect.TrackID, errors.New(effect.Reason))
		}
	case clientstate.LayerDemandChanged:
		s.applyLayerDemand(effect)
	case clientstate.PacketTimeChanged:
		callIfSet(s.config.OnPacketTimeChange, effect.Duration)
	case clientstate.SpeakersChanged:
		callIfSet(s.config.OnSpeakersChange, effect.Identities)
	case clientstate.QualityChanged:
		callIfSet(s.config.OnQualityChange, effect.Quality)
	case clientstate.PausedChanged:
		s.remoteTracks.recordPauses(effect.TrackIDs)
		callIfSet(s.config.OnPausedChange, effect.TrackIDs)
	case clientstate.StateChanged:
		s.mutex.Lock()
		s.state = State(effect.State)
		s.mutex.Unlock()
		callIfSet(s.config.OnStateChange, State(effect.State))
	case clientstate.Requested:
		if effect.Request.Action == protocol.ActionLeave && s.isAbandoned.Load() {
			d.reportEnd(ErrClosed)
		}
	case clientstate.Ended:
		d.reportEnd(effect.Err)
	}
}

func (d *driver) reportEnd(reason error) {
	d.hasReportedEnd = true
	d.session.markEnded(reason)
	callIfSet(d.session.config.OnStateChange, StateEnded)
	d.session.closeDone()
	close(d.session.ended)
}
