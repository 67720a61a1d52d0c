// Package sleep has a sleep that a context can end.
package sleep

import (
	"context"
	"time"
)

// For returns after duration, or when ctx ends. It reports whether ctx is still active.
func For(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
