package admin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	pauseCheckInterval = 100 * time.Millisecond
	// minPauseDuration is long enough for a backend to give up, and to send a later command to another node.
	minPauseDuration = 2 * time.Second
	// queueReadDuration is how long a woken process takes to read the requests that queued.
	queueReadDuration = time.Second
)

// pauseGuard refuses the writes that may have waited in a socket while the process was paused.
type pauseGuard struct {
	next                 http.Handler
	mutex                sync.Mutex
	checkedAt, resumedAt time.Time
}

// RefuseQueuedWrites returns a handler that answers writes with a retry error just after a pause of the process,
// until ctx ends. A proxy need not close the connection of a request that its sender has abandoned.
func RefuseQueuedWrites(ctx context.Context, next http.Handler) http.Handler {
	guard := &pauseGuard{next: next, checkedAt: time.Now()}
	go func() {
		for ticks := time.Tick(pauseCheckInterval); ; guard.detectPause() {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	}()
	return guard
}

// detectPause reports whether a pause has ended within queueReadDuration.
func (g *pauseGuard) detectPause() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if now.Sub(g.checkedAt) >= minPauseDuration {
		g.resumedAt = now
	}
	g.checkedAt = now
	return now.Sub(g.resumedAt) < queueReadDuration
}

func (g *pauseGuard) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodGet && g.detectPause() {
		writeError(response, protocol.Errorf(protocol.CodeRetry, "node was paused for %s or longer, so the request may be outdated", minPauseDuration))
		return
	}
	g.next.ServeHTTP(response, request)
}
