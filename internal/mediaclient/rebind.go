package mediaclient

import "time"

// streamSilenceTimeout exceeds the frame interval of a screen share. A socket that has been silent
// this long is dead, or has so little to receive that replacing it loses nothing.
const streamSilenceTimeout = 250 * time.Millisecond

// RebindIfSilent is Rebind for a caller that only suspects a change of address.
func (c *Conn) RebindIfSilent() {
	c.mutex.Lock()
	isSilent := min(time.Since(c.receivedAt), time.Since(c.path.boundAt)-c.session.RoundTripTime) >= streamSilenceTimeout
	c.mutex.Unlock()
	if isSilent {
		c.Rebind()
	}
}
