package runclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdvanceClampsEachStep(t *testing.T) {
	var clock Clock
	var expectedUptime time.Duration
	now := time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		name                  string
		elapsed, expectedStep time.Duration
	}{
		{"first call", 0, 0},
		{"tick", time.Millisecond, time.Millisecond},
		{"process pause", time.Hour, MaxStep},
		{"tick after the pause", time.Millisecond, time.Millisecond},
		{"clock set backward", -time.Minute, 0},
		{"tick after the clock was set", time.Millisecond, time.Millisecond},
	} {
		now = now.Add(test.elapsed)
		expectedUptime += test.expectedStep
		uptime, step := clock.Advance(now)
		require.Equal(t, test.expectedStep, step, test.name)
		require.Equal(t, expectedUptime, uptime, test.name)
	}
}
