package forward

import (
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/udp"
)

// socketReader is the job that empties one UDP socket.
type socketReader struct {
	engine *Engine
	socket *udp.Socket
	// isRunning is set by whoever starts the job.
	isRunning atomic.Bool
}

// run continues behind the queued rooms if the socket is not empty after maxReadDuration.
func (r *socketReader) run(*worker) {
	start := time.Now()
	for now := start; now.Sub(start) < maxReadDuration; now = time.Now() {
		datagrams, hasMore, err := r.socket.ReadBatch()
		if err != nil {
			r.engine.config.Logger.Warn("media socket read failed", "address", r.socket.LocalAddress(), "error", err)
		}
		for _, received := range datagrams {
			r.engine.dispatcher.dispatchDatagram(newDatagram(now, clientAddress{Route: received.Source}, received.Data))
		}
		if !hasMore {
			r.isRunning.Store(false)
			return
		}
	}
	r.engine.pool.submitJobs(1, r)
}
