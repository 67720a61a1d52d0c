// Package pacing spreads the video toward a limited path over time, so that a keyframe waits in the sender instead
// of overflowing the path's queue. It is pure, and a steady stream causes no allocation. No type is safe for
// concurrent use.
package pacing

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// maxBurst is the longest idle time that the pacer makes up for. It exceeds the interval between two calls of
	// TakePacket, and is shorter than a router's queue.
	maxBurst = 20 * time.Millisecond
	// maxDebt bounds how long packets that bypass the queues can delay those in them.
	maxDebt = 200 * time.Millisecond
	// The pacer's surplus over the limit makes up for toleratedStallTime. A further stallRecoveryTime halves the usable share.
	toleratedStallTime = 200 * time.Millisecond
	stallRecoveryTime  = 2 * time.Second
	// datagramOverheadBytes are the IPv4, UDP, RTP and SRTP bytes around a payload.
	datagramOverheadBytes = 64

	// maxQueuedCount bounds all queues together. It holds a keyframe of 1.2 MB.
	maxQueuedCount = 1024
	// maxSpareCount bounds the entries that are kept for reuse.
	maxSpareCount = 256
	// A keyframe replaces the packets before it if its stream's queue is maxBacklogAge old, or its delta frames take as long to send.
	maxBacklogAge = 200 * time.Millisecond
	// maxBackgroundWait keeps a slide's burst from stopping a camera with four frames a second for a whole second.
	maxBackgroundWait = 400 * time.Millisecond
	// maxCatchUpTime bounds how long a backlog of delta frames suppresses keyframe requests. It can last much longer.
	maxCatchUpTime = 2 * time.Second
	// A sent packet is kept for retentionTime if it is part of a keyframe or has waited maxBacklogAge, because it
	// may outlast the source's cache or its segment. So is a retransmission, to recognize repeated NACKs.
	retentionTime = 1500 * time.Millisecond
	// roundTripMargin covers the transmission of a large packet, and jitter.
	roundTripMargin = 30 * time.Millisecond
)

// Pacer holds one queue per video stream of a transport. Streams take turns, so a large keyframe does not
// delay the others. Background streams yield their turns. The zero value sends nothing until SetBitrate.
type Pacer struct {
	bitrate float64
	// idleAt is when all that was sent has left at bitrate.
	idleAt time.Time
	// stallTime is how long the bitrate went unused, for lack of calls, since the queues were last empty at queuedAt.
	stallTime time.Duration
	queuedAt  time.Time

	streams []*stream
	// nextStreamIndex has the next turn, and nextBackgroundIndex that among the background streams.
	nextStreamIndex, nextBackgroundIndex int
	queuedCount                          int
	spares                               []*entry
}

// SetBitrate takes the rate of all packets in bits per second, which must be positive and may be infinite.
// A higher rate does not start with a burst.
func (p *Pacer) SetBitrate(now time.Time, bitrate float64) {
	if bitrate > p.bitrate {
		p.idleAt = now
	}
	p.bitrate = bitrate
}

// HasPackets reports whether a packet is queued.
func (p *Pacer) HasPackets() bool { return p.queuedCount > 0 }

// GetLongestWait returns the time for which the oldest packet in any queue has waited, or 0.
func (p *Pacer) GetLongestWait(now time.Time) (wait time.Duration) {
	for _, s := range p.streams {
		for _, e := range s.queued {
			wait = max(wait, now.Sub(e.changedAt))
		}
	}
	return wait
}

// GetUsableShare returns the fraction of the link's limit that the streams may use. It is below 1 while stalls of the
// sender have left a backlog, which would otherwise grow until packets are dropped.
func (p *Pacer) GetUsableShare() float64 {
	if p.queuedCount == 0 || p.stallTime <= toleratedStallTime {
		return 1
	}
	return stallRecoveryTime.Seconds() / (stallRecoveryTime + p.stallTime - toleratedStallTime).Seconds()
}

// CanSend reports whether the bitrate allows another packet.
func (p *Pacer) CanSend(now time.Time) bool { return p.bitrate > 0 && !p.idleAt.After(now) }

// ChargePacket counts a packet that bypasses the queues, such as audio, against the bitrate.
func (p *Pacer) ChargePacket(now time.Time, payloadBytes int) {
	if p.queuedCount > 0 {
		p.stallTime += max(min(now.Sub(p.idleAt), now.Sub(p.queuedAt))-maxBurst, 0)
	}
	transmissionTime := min(float64(8*(payloadBytes+datagramOverheadBytes))/p.bitrate, maxDebt.Seconds())
	debt := max(p.idleAt.Sub(now), -maxBurst) + time.Duration(transmissionTime*float64(time.Second))
	p.idleAt = now.Add(min(debt, maxDebt))
}

// AddPacket queues a copy of packet, which is the output of sender. It reports false if the queues are full.
func (p *Pacer) AddPacket(now time.Time, sender *rtpstream.Sender, packet rtpstream.Packet) (isAccepted bool) {
	s := p.openStream(now, sender)
	if packet.RandomAccess && packet.Index >= s.keyframeIndex {
		if p.hasBacklog(now, s) {
			p.discardUnstarted(s, packet.Index)
		}
		s.hasKeyframe, s.keyframeIndex, s.keyframeTimestamp = true, packet.Index, packet.Timestamp
	}
	if _, isQueued := searchEntries(s.queued, packet.Index); isQueued || packet.Index < s.minIndex {
		return true
	}
	if p.queuedCount >= maxQueuedCount {
		return false
	}
	e := p.takeSpare()
	buffer := e.packet.Payload[:0]
	*e = entry{packet: packet, changedAt: now, isKeyframe: s.hasKeyframe && packet.Timestamp == s.keyframeTimestamp}
	buffer = append(buffer, packet.Payload...)
	e.packet.Payload, e.isRepair, s.nextIndex = buffer, packet.Index < s.nextIndex, max(s.nextIndex, packet.Index+1)
	p.queueEntry(s, e)
	return true
}

// SetBackground makes each packet of sender wait for those of the other streams, for up to maxBackgroundWait. RemoveStream undoes it.
func (p *Pacer) SetBackground(now time.Time, sender *rtpstream.Sender, isBackground bool) {
	if isBackground || p.findStream(sender) != nil {
		p.openStream(now, sender).isBackground = isBackground
	}
}

// TakePacket returns the next packet if the bitrate allows it. Within a stream the lowest index, and so a
// retransmission, goes first. The payload is valid until the next call of any method.
func (p *Pacer) TakePacket(now time.Time) (sender *rtpstream.Sender, packet rtpstream.Packet, ok bool) {
	if p.queuedCount == 0 || !p.CanSend(now) {
		return nil, rtpstream.Packet{}, false
	}
	s := p.selectStream(now)
	e := s.queued[0]
	s.queued, p.queuedCount = slices.Delete(s.queued, 0, 1), p.queuedCount-1
	p.ChargePacket(now, len(e.packet.Payload))
	if e.isKeyframe {
		s.hasStarted, s.startedTimestamp = true, e.packet.Timestamp
	}
	isDelayed := e.isKeyframe || now.Sub(e.changedAt) >= maxBacklogAge
	if isDelayed {
		s.delayedAt = now
	}
	if e.isKeyframe || !isDelayed && !e.isRepair {
		s.backlogStartedAt = now
	}
	if isDelayed || e.isRepair {
		e.changedAt, s.retained = now, insertEntry(s.retained, e)
	} else {
		p.releaseEntry(e)
	}
	return s.sender, e.packet, true
}

// RepairPacket handles a NACK for a packet that is queued or retained, and otherwise reports isHandled false.
// A NACK within about roundTripTime of a retransmission has crossed it, and is ignored.
func (p *Pacer) RepairPacket(now time.Time, sender *rtpstream.Sender, sequenceNumber uint16, roundTripTime time.Duration) (isHandled, isRepeated bool) {
	s := p.findStream(sender)
	if s == nil {
		return false, false
	}
	if _, isQueued := searchSequenceNumber(s.queued, sequenceNumber); isQueued {
		return true, false
	}
	position, isRetained := searchSequenceNumber(s.retained, sequenceNumber)
	if !isRetained || s.retained[position].isRepair && now.Sub(s.retained[position].changedAt) < roundTripTime+roundTripMargin || p.queuedCount >= maxQueuedCount {
		return isRetained, false
	}
	e := s.retained[position]
	e.changedAt, e.isRepair, s.retained = now, true, slices.Delete(s.retained, position, position+1)
	p.queueEntry(s, e)
	return true, true
}

// IsCatchingUp reports whether sender's stream has a keyframe or a backlog queued, or had within holdTime.
// The receiver cannot have decoded those yet, so its keyframe requests would only add to the backlog.
// A backlog counts for maxCatchUpTime. A receiver that still asks then has lost a frame, and a keyframe replaces the backlog.
func (p *Pacer) IsCatchingUp(now time.Time, sender *rtpstream.Sender, holdTime time.Duration) bool {
	s := p.findStream(sender)
	if s == nil {
		return false
	}
	isRecent := now.Sub(s.backlogStartedAt) < maxCatchUpTime
	return isRecent && now.Sub(s.delayedAt) < holdTime ||
		slices.ContainsFunc(s.queued, func(e *entry) bool { return e.isKeyframe || isRecent && now.Sub(e.changedAt) >= maxBacklogAge })
}

// PauseStream discards the queue of sender, except for the rest of a keyframe that has started.
func (p *Pacer) PauseStream(sender *rtpstream.Sender) {
	if s := p.findStream(sender); s != nil && len(s.queued) > 0 {
		p.discardUnstarted(s, s.queued[len(s.queued)-1].packet.Index+1)
	}
}

// RemoveStream discards all packets of sender.
func (p *Pacer) RemoveStream(sender *rtpstream.Sender) {
	if s := p.findStream(sender); s != nil {
		p.queuedCount -= len(s.queued)
		p.streams = slices.DeleteFunc(p.streams, func(other *stream) bool { return other == s })
	}
}

// ReleaseExpired frees the packets that have been retained for retentionTime.
func (p *Pacer) ReleaseExpired(now time.Time) {
	for _, s := range p.streams {
		s.retained = slices.DeleteFunc(s.retained, func(e *entry) bool {
			isExpired := now.Sub(e.changedAt) >= retentionTime
			if isExpired {
				p.releaseEntry(e)
			}
			return isExpired
		})
	}
}

func (p *Pacer) queueEntry(s *stream, e *entry) {
	if p.queuedCount == 0 {
		p.stallTime, p.queuedAt = 0, e.changedAt
	}
	s.queued, p.queuedCount = insertEntry(s.queued, e), p.queuedCount+1
}

// hasBacklog reports whether a packet of s has waited maxBacklogAge, or its delta frames take that long even at the whole
// bitrate. The first packet need not be the oldest, because a retransmission goes to the front.
func (p *Pacer) hasBacklog(now time.Time, s *stream) bool {
	byteCount := 0
	for _, e := range s.queued {
		if now.Sub(e.changedAt) >= maxBacklogAge {
			return true
		}
		if !e.isKeyframe {
			byteCount += len(e.packet.Payload) + datagramOverheadBytes
		}
	}
	return p.bitrate > 0 && float64(8*byteCount) >= p.bitrate*maxBacklogAge.Seconds()
}

// discardUnstarted drops the packets of s below endIndex for good, unless their keyframe has started.
func (p *Pacer) discardUnstarted(s *stream, endIndex uint64) {
	s.minIndex = max(s.minIndex, endIndex)
	s.queued = slices.DeleteFunc(s.queued, func(e *entry) bool {
		isDiscarded := e.packet.Index < endIndex && (!s.hasStarted || e.packet.Timestamp != s.startedTimestamp)
		if isDiscarded {
			p.queuedCount--
			p.releaseEntry(e)
		}
		return isDiscarded
	})
}

// selectStream requires a queued packet.
func (p *Pacer) selectStream(now time.Time) *stream {
	hasUrgent := slices.ContainsFunc(p.streams, func(s *stream) bool { return s.isUrgent(now) })
	turnIndex := &p.nextBackgroundIndex
	if hasUrgent {
		turnIndex = &p.nextStreamIndex
	}
	for {
		index := *turnIndex % len(p.streams)
		if *turnIndex = index + 1; len(p.streams[index].queued) > 0 && (!hasUrgent || p.streams[index].isUrgent(now)) {
			return p.streams[index]
		}
	}
}

// openStream returns the stream of sender, which it adds if there is none.
func (p *Pacer) openStream(now time.Time, sender *rtpstream.Sender) *stream {
	s := p.findStream(sender)
	if s == nil {
		lastIndex, _, _ := sender.GetLastPacket()
		s = &stream{sender: sender, nextIndex: lastIndex, backlogStartedAt: now}
		p.streams = append(p.streams, s)
	}
	return s
}

func (p *Pacer) findStream(sender *rtpstream.Sender) *stream {
	for _, s := range p.streams {
		if s.sender == sender {
			return s
		}
	}
	return nil
}

func (p *Pacer) takeSpare() *entry {
	if len(p.spares) == 0 {
		return &entry{}
	}
	e := p.spares[len(p.spares)-1]
	p.spares = p.spares[:len(p.spares)-1]
	return e
}

func (p *Pacer) releaseEntry(e *entry) {
	if len(p.spares) < maxSpareCount {
		p.spares = append(p.spares, e)
	}
}
