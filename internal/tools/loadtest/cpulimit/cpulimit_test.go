package cpulimit

import (
	"context"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBusyProcessGetsItsQuotaAndThenRunsFreely(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	meter := usageMeter{getPID: func() int { return command.Process.Pid }}
	meter.takeUsage()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	Apply(ctx, Process{GetPID: meter.getPID, Pause: func() func() {
		require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
		return func() { require.NoError(t, command.Process.Signal(syscall.SIGCONT)) }
	}}, 0.05)
	// The quota is 100 ms. A busy machine delays the last stop.
	assert.InDelta(t, 0.15, meter.takeUsage().Seconds(), 0.12)

	var laterUsage time.Duration
	require.Eventually(t, func() bool {
		laterUsage += meter.takeUsage()
		return laterUsage > 100*time.Millisecond
	}, 10*time.Second, 10*time.Millisecond)
}
