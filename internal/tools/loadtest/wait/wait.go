// Package wait has the waits that the processes of a load run have in common.
package wait

import (
	"context"
	"time"
)

const (
	// SettleTimeout limits each wait outside the measured phase. It exceeds the 45 s within which
	// an abandoned session expires.
	SettleTimeout = time.Minute
	// PollInterval is the time between two tests of a condition.
	PollInterval = 100 * time.Millisecond
)

// For reports whether duration passed before ctx ended.
func For(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
