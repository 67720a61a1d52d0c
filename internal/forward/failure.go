package forward

import (
	"github.com/wovenleaf/rsfu/internal/platform/recovery"
)

// callGuarded logs and counts a panic in function, instead of letting it stop the node.
func (e *Engine) callGuarded(function func()) (hasPanicked bool) {
	err := recovery.Call(func() error {
		function()
		return nil
	})
	// Only the 1st, 2nd, 4th, 8th and so on are logged, because a sender can repeat its datagram.
	if err != nil {
		if count := e.counters[panics].Add(1); count&(count-1) == 0 {
			e.config.Logger.Error("media processing failed", "error", err, "count", count)
		}
	}
	return err != nil
}

// disable ends all input and output of a peer whose state a panic may have left inconsistent. Its client gets
// no response to its checks, and negotiates a new transport.
func (p *peer) disable() { p.isActive, p.isClosed = false, true }
