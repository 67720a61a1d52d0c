package forward

import "time"

// IsForwardingPermitted reports whether the permits of the engine and of the room hold now.
func (r *Room) IsForwardingPermitted() bool {
	return r.isPermittedSince(time.Now())
}
