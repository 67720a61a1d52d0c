package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Waiter bounds each wait of a test by Timeout.
type Waiter struct {
	Timeout, PollInterval time.Duration
}

// WaitUntil polls condition, and fails the test with description if that does not become true.
func (w Waiter) WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(w.Timeout); !condition(); time.Sleep(w.PollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func (w Waiter) NewContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), w.Timeout)
	t.Cleanup(cancel)
	return ctx
}
