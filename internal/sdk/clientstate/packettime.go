package clientstate

import "time"

// PacketTimeChanged is the Effect that reports the protocol.PacketTime of the replica to which the client sends.
type PacketTimeChanged struct{ Duration time.Duration }

func (PacketTimeChanged) isEffect() {}

// packetTimeReporter has the last PacketTimeChanged.
type packetTimeReporter PacketTimeChanged

func (r *packetTimeReporter) reportChange(c *Client) {
	var duration time.Duration
	if c.activeLink != nil && c.activeLink.connection != nil {
		duration = time.Duration(c.activeLink.connection.packetTime.Milliseconds) * time.Millisecond
	}
	if duration != r.Duration {
		r.Duration = duration
		c.emit(PacketTimeChanged{duration})
	}
}
