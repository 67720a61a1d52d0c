package participant

import "github.com/wovenleaf/rsfu/protocol"

// RoomLocation is what the owner of the highest epoch has told a participant.
type RoomLocation struct {
	Epoch int64
	// StandbyURL is empty while the room has no standby.
	OwnerURL, StandbyURL string
}

func (p *Participant) handleReceived(generation uint64, url string, message protocol.ServerMessage) {
	p.record.RecordReceived(generation, url, message)
	if message.Epoch == 0 || message.Welcome == nil && (message.Heartbeat == nil || message.Heartbeat.Link == nil) {
		return
	}
	// This is no signaling activity, so it leaves Status.updatedAt alone.
	p.status.mutex.Lock()
	defer p.status.mutex.Unlock()
	p.status.status.Location.applyMessage(url, message)
}

// applyMessage takes an owner's welcome, or its heartbeat with a link.
func (l *RoomLocation) applyMessage(url string, message protocol.ServerMessage) {
	if message.Epoch < l.Epoch {
		return
	}
	var link *protocol.Link
	if message.Welcome != nil {
		link = message.Welcome.Link
	} else {
		link = message.Heartbeat.Link
	}
	if *l = (RoomLocation{Epoch: message.Epoch, OwnerURL: url}); link != nil {
		l.StandbyURL = link.URL
	}
}
