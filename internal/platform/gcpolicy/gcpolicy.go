// Package gcpolicy keeps a node's heap small while it forwards, which allocates little, and keeps
// collections out of a takeover, which allocates much; see journal/decisions/memory.md. It does nothing if the
// GOGC variable is set.
package gcpolicy

import (
	"context"
	"os"
	"runtime/debug"
	"time"
)

const (
	steadyPercent = 50
	burstPercent  = 400
	// burstDuration covers a takeover or a handover.
	burstDuration = time.Second
)

// Policy sets the garbage collector's target.
type Policy struct {
	bursts chan struct{}
}

// New returns a Policy that takes effect in Run.
func New() *Policy { return &Policy{bursts: make(chan struct{}, 1)} }

// ReportBurst tells that rooms are about to arrive from another node. It does not block.
func (p *Policy) ReportBurst() {
	select {
	case p.bursts <- struct{}{}:
	default:
	}
}

// Run returns when ctx ends.
func (p *Policy) Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(steadyPercent))
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.bursts:
		}
		debug.SetGCPercent(burstPercent)
		select {
		case <-ctx.Done():
		case <-time.After(burstDuration):
		}
		if len(p.bursts) == 0 {
			debug.SetGCPercent(steadyPercent)
		}
	}
}
