package mediaclient

import (
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// UsesPacketIDs reports whether the server has advertised packet ids. It does not become false again.
func (c *Conn) UsesPacketIDs() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.UsesPacketIDs
}

// WriteIdentifiedRTP is WriteRTP for an audio packet with an identity. It returns ErrNotSending unless UsesPacketIDs.
// The payload must not exceed transport.MaxIdentifiedPayloadBytes.
func (c *Conn) WriteIdentifiedRTP(trackID string, packet *rtp.Packet, id rtpstream.PacketID) error {
	if len(packet.Payload) > transport.MaxIdentifiedPayloadBytes || !c.UsesPacketIDs() {
		return ErrNotSending
	}
	return c.writeRTP(trackID, packet, id)
}

// ReportSilence asks the server to forward its copies of the audio, because the active replica has delivered nothing for silence.
func (c *Conn) ReportSilence(silence time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state == Connected && c.session.UsesPacketIDs && c.session.SendRTCP([]rtcp.Packet{c.session.BuildSilenceReport(silence)}, &c.path) != nil {
		c.state = Failed
	}
}
