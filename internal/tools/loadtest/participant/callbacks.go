package participant

import (
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

var historyStates = map[client.State]history.State{
	client.StateConnected:    history.StateConnected,
	client.StateReconnecting: history.StateReconnecting,
	client.StateEnded:        history.StateEnded,
}

func (p *Participant) newTrace() *client.Trace {
	return &client.Trace{
		Sent: p.record.RecordSent, Received: p.handleReceived, Closed: p.record.RecordDisconnected,
		Requested: p.record.RecordRequested, Completed: p.record.RecordCompleted,
		Attached: p.handleAttached, Activated: p.record.RecordActivated, Transition: p.handleTransition,
		Moved: p.record.RecordMoved, Duplicate: p.environment.Recorder.RecordFilteredDuplicate,
	}
}

func (p *Participant) handleAttached(generation uint64, epoch int64, welcome protocol.Welcome) {
	p.record.RecordAttached(generation, epoch, welcome)
	p.status.update(func(status *Status) { status.Node = welcome.Node.Name })
}

func (p *Participant) handleTransition(transition client.SignalingTransition) {
	p.record.RecordTransition(history.Transition(transition))
	p.status.update(func(status *Status) { status.isNegotiating = transition.To != "stable" && transition.To != "closed" })
}

func (p *Participant) handleEvent(event protocol.Event) {
	p.record.RecordApplied(event)
	p.status.update(func(status *Status) { status.sequence = event.Sequence })
	switch event.Type {
	case protocol.EventJoined, protocol.EventReplaced, protocol.EventLeft, protocol.EventPublished, protocol.EventUnpublished:
		select {
		case p.remoteTracksChanged <- struct{}{}:
		default:
		}
	}
}

func (p *Participant) handleStateChange(state client.State) {
	var reason error
	if session := p.session.Load(); session != nil && state == client.StateEnded {
		reason = session.Err()
	}
	p.record.RecordState(historyStates[state], reason)
	p.status.update(func(status *Status) { status.IsConnected = state == client.StateConnected })
}

// handlePausedChange does not count as signaling activity, because a small link never stops changing.
func (p *Participant) handlePausedChange(trackIDs []string) {
	p.status.mutex.Lock()
	defer p.status.mutex.Unlock()
	p.status.status.pausedTrackIDs = trackIDs
}

func (p *Participant) handlePacket(packet client.Packet) {
	arrival := p.environment.Recorder.Now()
	content, err := synthetic.ParsePayload(packet.TrackID, packet.RTP.Payload)
	if err != nil {
		p.record.RecordCorruptPacket(packet.TrackID, err)
		return
	}
	if content.Height == 0 {
		p.record.RecordPacketReceived(packet.TrackID, packet.Node, content, arrival)
	} else {
		p.recordLayerPacket(packet, content, arrival)
	}
	p.Meter.recordPacket(packet.TrackID, content.Sent, arrival)
	p.environment.PacketCount.Add(1)
}
