package mediaclient

import "time"

// streamSilenceTimeout exceeds the frame interval of a screen share. A socket that has been silent
// this long has failed, or has so little to receive that replacing it loses nothing.
const streamSilenceTimeout = 250 * time.Millisecond

// VerifyPath is for a caller that suspects a change of address. It sends a check, from a new socket if
// the current one is silent, and reports Connected again when the next authenticated packet arrives.
func (c *Conn) VerifyPath() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	// A socket that was never answered has probes beside it, and replacing it would postpone the search for TCP.
	if c.path.isValidated && now.Sub(c.receivedAt) >= streamSilenceTimeout {
		c.path.dialAt = now
	}
	c.path.checkAt, c.isVerifying = now, true
	c.wakeControlLoop()
}
