package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// LongPackets is the Input that names, in sorted order, each table.Transport whose microphone should use protocol.LongPacketTimeMS.
type LongPackets struct{ TransportIDs []uint64 }

func (input LongPackets) applyTo(r *Replica) {
	r.longPackets = input
	for _, session := range r.sessions {
		input.sendPacketTime(r, session)
	}
}

func (input LongPackets) sendPacketTime(r *Replica, session *session) {
	if session.connection == nil || !session.connection.takesPacketTime {
		return
	}
	var packetTime protocol.PacketTime
	if session.transport != nil {
		if _, isLong := slices.BinarySearch(input.TransportIDs, uint64(session.transport.connection)); isLong {
			packetTime.Milliseconds = protocol.LongPacketTimeMS
		}
	}
	if packetTime != session.connection.sentPacketTime {
		session.connection.sentPacketTime = packetTime
		r.sendToSession(session, protocol.ServerMessage{PacketTime: &packetTime})
	}
}
