package etcdstore

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeThatCreatedTheNewStoreReportsTheLossAfterTheSurvivorStops(t *testing.T) {
	t.Parallel()
	for name, hasAttempted := range map[string]bool{"after a failed attempt": true, "before any attempt": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost, restarted := startSingleMember(t), startSingleMember(t)
			reportCount := 0
			reporter := lossReporter{store: restarted, send: func(context.Context) error { reportCount++; return nil }}
			runRound := func() bool {
				isDone, err := reporter.runRound(t.Context())
				require.NoError(t, err)
				return isDone
			}
			require.False(t, runRound())
			require.Zero(t, reportCount)

			survivor, err := Open(t.Context(), Config{Endpoints: restarted.pool.endpoints, LostGeneration: lost.Generation()})
			require.NoError(t, err)
			defer survivor.Close()
			advanceRevision(t, restarted)
			if hasAttempted {
				ctx, cancel := context.WithCancel(t.Context())
				survivor.ReportLoss(ctx, requestTimeout, func(context.Context) error { cancel(); return errors.New("status 503") })
				require.False(t, runRound(), "attempts are one interval apart")
			}
			require.True(t, runRound())
			require.Equal(t, 1, reportCount)
		})
	}
}
