package mediaclient

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// keyframeRequestInterval is the time between requests to an encoder whose stream waits for a keyframe.
const keyframeRequestInterval = 200 * time.Millisecond

// lastPacketCopyCount leaves a tail loss of 8 in a million on a link that loses 2%.
const lastPacketCopyCount = 2

// sender is one outgoing stream. Its source is the application's packets, numbered in call order.
type sender struct {
	*rtpstream.Sender
	nextSourceIndex uint64
	cache           rtpstream.Cache
	clock           rtpstream.ClockReference
	// needsKeyframe is set after a dropped video packet. That leaves no gap in the sequence numbers, so a
	// subscriber would decode the following frames against the wrong reference.
	needsKeyframe       bool
	keyframeRequestedAt time.Time
	earlyKeyframe       earlyKeyframe
	tailProbe           rtpstream.TailProbe
}

func (s *sender) recordDroppedPacket() {
	s.needsKeyframe = s.Stream().IsVideo() && s.nextSourceIndex > 0
}

// mayRepeatTail reports whether s is a video whose last packet is still of use.
func (s *sender) mayRepeatTail(now time.Time) bool {
	_, sentAt, found := s.GetLastPacket()
	return found && s.Stream().IsVideo() && !s.needsKeyframe && now.Sub(sentAt) < rtpstream.TailRepairTime
}

// RecordDroppedPacket tells c that the caller withheld a packet of trackID, such as a muted one.
func (c *Conn) RecordDroppedPacket(trackID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.sendersByTrack[trackID]; s != nil {
		s.recordDroppedPacket()
	}
}

// WriteRTP sends the payload, timestamp and marker of packet, which it neither modifies nor retains. The
// SSRC, payload type and sequence number are the stream's own. It returns ErrNotSending unless c is
// connected and trackID is negotiated, and for video from a dropped packet until the next keyframe.
func (c *Conn) WriteRTP(trackID string, packet *rtp.Packet) error {
	return c.writeRTP(trackID, packet, 0)
}

func (c *Conn) writeRTP(trackID string, packet *rtp.Packet, id rtpstream.PacketID) error {
	if len(packet.Payload) > transport.MaxPayloadBytes {
		return fmt.Errorf("the RTP payload has %d bytes, expected at most %d", len(packet.Payload), transport.MaxPayloadBytes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, now := c.sendersByTrack[trackID], time.Now()
	if s == nil {
		return ErrNotSending
	}
	source := rtpstream.ParsePacket(s.Stream().Codec, s.nextSourceIndex, packet)
	if !c.admitPacket(now, s, source.StartsKeyframe()) {
		return ErrNotSending
	}
	// An uplink may start on any packet. The server waits for the keyframe.
	source.RandomAccess, source.ID = true, id
	s.nextSourceIndex++
	c.recordMedia(now)
	s.earlyKeyframe.recordPacket(now, source.Info)
	s.cache.Add(now, source)
	s.clock = rtpstream.NewClockReference(now, packet.Timestamp)
	if source.StartsKeyframe() {
		s.ProtectNextKeyframe() // Its loss here would delay every subscriber.
	}
	if outgoing, ok := s.Rewrite(now, source); ok { // It drops only padding.
		c.sendPacket(now, s, outgoing)
	}
	c.sendMeter.AddDatagram(now, len(packet.Payload))
	return nil
}

// RequestKeyframe schedules OnKeyframeRequest for trackID, unless it did within keyframeRequestInterval. It does
// nothing unless c is connected and sends trackID as video.
func (c *Conn) RequestKeyframe(trackID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.sendersByTrack[trackID]; s != nil {
		c.requestKeyframeIfDue(time.Now(), s)
	}
}

// RepeatKeyframeRequest is RequestKeyframe without the interval, for when the server may have dropped the last keyframe.
func (c *Conn) RepeatKeyframeRequest(trackID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.sendersByTrack[trackID]; s != nil {
		c.requestKeyframe(s)
	}
}

// RepeatLastPacket is for a track that moves between transports or becomes silent, where no other packet reveals a
// loss at its end or start. The server can request the packets before the repeated one.
func (c *Conn) RepeatLastPacket(trackID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, now := c.sendersByTrack[trackID], time.Now()
	if s == nil || c.state != Connected {
		return
	}
	index, _, _ := s.GetLastPacket()
	for range lastPacketCopyCount {
		if packet, ok := s.Retransmit(now, uint16(index), &s.cache, &c.session.RetransmissionBudget); ok {
			packet.IsSpeculative = true
			c.sendPacket(now, s, packet)
		}
	}
}

// GetSendLimit returns the rate that the path carries and the server allows, in bits per second, or +Inf if
// neither has shown a limit.
func (c *Conn) GetSendLimit() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return min(c.session.Estimator.Limit(), cmp.Or(c.announcedLimit, math.Inf(1)))
}

// GetPathLimit is GetSendLimit without the limit that the server announces.
func (c *Conn) GetPathLimit() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.Estimator.Limit()
}

// The callers of the following methods hold the mutex.

// admitPacket reports whether s can send a packet now. It requests the keyframe that s needs.
func (c *Conn) admitPacket(now time.Time, s *sender, startsKeyframe bool) bool {
	if c.state != Connected {
		s.recordDroppedPacket()
		return false
	}
	s.needsKeyframe = s.needsKeyframe && !startsKeyframe
	if s.needsKeyframe {
		c.requestKeyframeIfDue(now, s)
	}
	return !s.needsKeyframe
}

func (c *Conn) requestKeyframeIfDue(now time.Time, s *sender) {
	if now.Sub(s.keyframeRequestedAt) >= keyframeRequestInterval {
		c.requestKeyframe(s)
	}
}

// pollTailProbes returns the tracks for which OnUnconfirmedTail is due.
func (c *Conn) pollTailProbes(now time.Time) (trackIDs []string) {
	for trackID, s := range c.sendersByTrack {
		index, sentAt, _ := s.GetLastPacket()
		s.tailProbe.RecordSend(index, sentAt)
		if s.mayRepeatTail(now) && c.session.MayLackLastPacket(now, s.Sender, false) && s.tailProbe.PollProbe(now, c.session.RoundTripTime) {
			trackIDs = append(trackIDs, trackID)
		}
	}
	return trackIDs
}

func (c *Conn) sendPacket(now time.Time, s *sender, packet rtpstream.Packet) {
	if pacer := c.resender.pacer; pacer != nil {
		if s.Stream().IsVideo() && pacer.HasPackets() && c.resender.queuePacket(now, s, packet) {
			return
		}
		pacer.ChargePacket(now, len(packet.Payload))
	}
	c.encryptAndWrite(now, s.Sender, packet)
}

func (c *Conn) encryptAndWrite(now time.Time, s *rtpstream.Sender, packet rtpstream.Packet) {
	if datagram := c.session.EncryptRTP(now, c.path.Reserve(), s, packet); datagram != nil {
		c.path.writeRTP(now, icetcp.ClassifyStream(s.Stream()), datagram)
		if !c.path.isTCP {
			c.session.WriteRedundancy(s, packet, datagram, &c.path)
		}
	}
}

func (c *Conn) openSender(stream table.Stream) *sender {
	s := &sender{Sender: c.session.OpenSender(stream)}
	c.sendersByTrack[stream.GetName()] = s
	c.requestKeyframe(s)
	return s
}

func (c *Conn) closeSender(s *sender) {
	delete(c.sendersByTrack, s.Stream().GetName())
	if pacer := c.resender.pacer; pacer != nil {
		pacer.RemoveStream(s.Sender)
	}
	c.session.CloseSender(s.Sender)
}

// requestKeyframe schedules OnKeyframeRequest if s is a video stream that can send.
func (c *Conn) requestKeyframe(s *sender) {
	if stream := s.Stream(); stream.IsVideo() && c.state == Connected && !slices.Contains(c.keyframeTrackIDs, stream.GetName()) {
		c.keyframeTrackIDs = append(c.keyframeTrackIDs, stream.GetName())
		s.keyframeRequestedAt = time.Now()
		c.wakeControlLoop()
	}
}

// serveRequests handles the server's NACKs and keyframe requests.
func (c *Conn) serveRequests(now time.Time, feedback transport.Feedback) {
	for ssrc, sequenceNumber := range feedback.LostPackets {
		if s := c.senders[ssrc]; s != nil {
			c.retransmitPacket(now, s, sequenceNumber)
		}
	}
	for _, ssrc := range feedback.KeyframeSSRCs {
		if s := c.senders[ssrc]; s != nil && !s.earlyKeyframe.satisfiesRequest(now, c.session.RoundTripTime) {
			c.requestKeyframe(s)
		}
	}
}
