package mediaclient

import (
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// copyRefusalDuration is how long a server gets no copies after it has refused them.
const copyRefusalDuration = 2 * time.Second

// WriteIdentifiedRTP is WriteRTP for a packet with an identity, and reports whether that was sent too. It is omitted unless the
// server has advertised packet ids, and it fits the datagram. A copy is then not sent at all, nor after a refusal.
func (c *Conn) WriteIdentifiedRTP(trackID string, packet *rtp.Packet, id rtpstream.PacketID) (isIdentified bool, err error) {
	if isIdentified = id.IsValid() && len(packet.Payload) <= transport.MaxIdentifiedPayloadBytes && c.acceptsPacketID(id); isIdentified {
		err = c.writeRTP(trackID, packet, id)
		return err == nil, err
	}
	if id.IsCopy() {
		return false, ErrNotSending
	}
	return false, c.WriteRTP(trackID, packet)
}

// acceptsPacketID does not become false again for an original.
func (c *Conn) acceptsPacketID(id rtpstream.PacketID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.UsesPacketIDs && (!id.IsCopy() || time.Since(c.copiesRefusedAt) >= copyRefusalDuration)
}

// CancelRepairs is rtpstream.Receiver.CancelRepairs for the stream with ssrc, if its newest packet has sequenceNumber.
func (c *Conn) CancelRepairs(ssrc uint32, sequenceNumber uint16, mask uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if inbound := c.receivers[ssrc]; inbound != nil && uint16(inbound.NextIndex()-1) == sequenceNumber {
		inbound.CancelRepairs(mask)
	}
}

// HasBacklog reports whether a received datagram waits in the socket, or is being handled.
func (c *Conn) HasBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reader.hasBacklog(c.path.socket)
}

// ReportSilence asks the server to forward its copies of the audio, because the active replica has delivered no audio for silence.
func (c *Conn) ReportSilence(silence time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state == Connected && c.session.UsesPacketIDs && c.session.SendRTCP([]rtcp.Packet{c.session.BuildSilenceReport(silence)}, &c.path) != nil {
		c.state = Failed
	}
}
