package forward

import (
	"slices"
	"time"
)

// usualAudioPacketRate is that of a microphone that has not been asked for long packets, per second.
const usualAudioPacketRate = 50

// LongPacketHandler takes the sorted ids of the transports whose microphones should send long packets, whenever they change.
// It must not block.
type LongPacketHandler func(transportIDs []uint64)

// SetLongPacketHandler replaces the room's handler. A room without one asks for nothing.
func (r *Room) SetLongPacketHandler(handle LongPacketHandler) { r.longPacketHandler.Store(&handle) }

// longPacketRequests applies the node's overload.Directive.LongPacketShare to one room. It asks only those who speak, because
// a silent microphone sends few packets, and a browser needs an offer for each change.
type longPacketRequests struct{ transportIDs []uint64 }

// update takes the time since its previous call. It returns the packets per second that the long ones save the node.
func (l *longPacketRequests) update(r *router, elapsed time.Duration) (savedPacketRate float64) {
	handle, isAsking := r.room.longPacketHandler.Load(), r.shedding.directive.AsksForLongPackets(r.shedding.roomID)
	if handle == nil || !isAsking && len(l.transportIDs) == 0 {
		return 0
	}
	transportIDs := make([]uint64, 0, 16) // This stays on the stack in most rooms.
	for _, p := range r.peers {
		_, wasAsked := slices.BinarySearch(l.transportIDs, p.entry.ID)
		isSpeaking := p.speech.IsSpeaking(r.now)
		if !isAsking || !wasAsked && !isSpeaking {
			continue
		}
		transportIDs = append(transportIDs, p.entry.ID)
		if packetCount, downlinkCount := p.takeMicrophonePackets(); wasAsked && isSpeaking && packetCount > 0 && r.isActivated() {
			savedPacketRate += max(usualAudioPacketRate-float64(packetCount)/elapsed.Seconds(), 0) * float64(1+downlinkCount)
		}
	}
	if slices.Sort(transportIDs); !slices.Equal(transportIDs, l.transportIDs) {
		l.transportIDs = slices.Clone(transportIDs)
		(*handle)(l.transportIDs)
	}
	return savedPacketRate
}

// takeMicrophonePackets returns the packets that p's microphones have sent since the previous call, and their subscribers.
func (p *peer) takeMicrophonePackets() (packetCount uint64, downlinkCount int) {
	var indexSum uint64
	for _, u := range p.uplinks {
		if !u.Stream().IsVideo() && !u.isScreen && u.track.source == u {
			indexSum, downlinkCount = indexSum+u.NextIndex(), max(downlinkCount, len(u.track.downlinks))
		}
	}
	packetCount, p.shedding.microphoneIndexSum = indexSum-min(p.shedding.microphoneIndexSum, indexSum), indexSum
	return packetCount, downlinkCount
}
