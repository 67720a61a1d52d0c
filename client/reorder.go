package client

import "time"

const (
	// reorderTimeout is the silence of the previous node after which the next node's packets stop waiting for it.
	reorderTimeout = 250 * time.Millisecond
	// maxHeldPacketCount is 3 s of video at 3 Mbit/s.
	maxHeldPacketCount = 1024
)

// reorderBuffer holds the first packets of the next node in a planned move, while the previous node delivers earlier ones.
type reorderBuffer struct {
	held     []deferredPacket
	deadline time.Time
	// timer releases the packets if no other one arrives.
	timer *time.Timer
}

// holdPacket reports whether packet has to wait. A mute discards the held packets, and its gap causes no wait.
func (t *remoteTrack) holdPacket(now time.Time, transportID uint64, packet Packet, mayWait bool) bool {
	b := &t.reorder
	switch {
	case t.hasMuteGap:
		t.discardHeldPackets()
		t.hasMuteGap = t.isMuted
		return false
	case len(b.held) > 0 && b.held[0].transportID == transportID:
	case len(b.held) > 0:
		b.deadline = now.Add(reorderTimeout)
		return false
	case mayWait && (t.splicer.MayOvertake(now, transportID, packet.RTP) || t.splicer.OpenGap(transportID, packet.RTP)):
		b.deadline = now.Add(reorderTimeout)
	default:
		return false
	}
	packet.RTP = packet.RTP.Clone()
	b.held = append(b.held, deferredPacket{packet, transportID, now})
	return true
}

// followsHeldPackets reports whether packet ends the wait of another transport's packets, and comes after them.
func (t *remoteTrack) followsHeldPackets(transportID uint64, packet Packet) bool {
	held := t.reorder.held
	return len(held) > 0 && held[0].transportID != transportID && !t.hasMuteGap && t.splicer.FollowsHeldPackets(packet.RTP, &held[len(held)-1].RTP.Header)
}

// discardHeldPackets causes a keyframe request, because the packets may follow an unmute whose event has not arrived.
func (t *remoteTrack) discardHeldPackets() {
	t.hasDiscardedPacket = t.hasDiscardedPacket || len(t.reorder.held) > 0
	t.reorder.held = nil
}

// takeDuePackets removes the held packets if their wait has ended.
func (t *remoteTrack) takeDuePackets(now time.Time, isOwnerSuspected bool) (due []deferredPacket) {
	b := &t.reorder
	if len(b.held) == 0 {
		return nil
	}
	hasExpired := isOwnerSuspected || !now.Before(b.deadline) || len(b.held) >= maxHeldPacketCount
	if first := b.held[0]; hasExpired || !t.splicer.MayOvertake(now, first.transportID, first.RTP) {
		due, b.held = b.held, nil
	}
	return due
}

// scheduleRelease requires track.deliveryMutex.
func (s *Session) scheduleRelease(trackID string, track *remoteTrack) {
	b := &track.reorder
	if len(b.held) == 0 || b.timer != nil {
		return
	}
	b.timer = time.AfterFunc(time.Until(b.deadline), func() {
		track.deliveryMutex.Lock()
		defer track.deliveryMutex.Unlock()
		b.timer = nil
		output, hasLatePacket := s.remoteTracks.releasePackets(trackID, track)
		s.deliverPackets(trackID, track, output, hasLatePacket)
	})
}

// releasePackets is splicePacket for the deadline of the held packets. It discards those of a track that was removed or muted.
func (r *remoteTracks) releasePackets(trackID string, track *remoteTrack) (_ []Packet, hasLatePacket bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tracks[trackID] != track || track.hasMuteGap {
		track.discardHeldPackets()
	}
	return r.appendDuePackets(nil, time.Now(), track)
}

// appendDuePackets requires the mutex.
func (r *remoteTracks) appendDuePackets(output []Packet, now time.Time, track *remoteTrack) (_ []Packet, hasLatePacket bool) {
	for _, due := range track.takeDuePackets(now, r.isOwnerSuspected) {
		var isLate bool
		output, isLate = r.appendPacket(output, due.arrivedAt, due.transportID, due.Packet)
		hasLatePacket = hasLatePacket || isLate
	}
	return output, hasLatePacket
}
