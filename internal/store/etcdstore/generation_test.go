package etcdstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func reopenAfterLoss(t *testing.T, lost *Store) *Store {
	s, err := Open(t.Context(), Config{Endpoints: lost.pool.endpoints, LostGeneration: lost.Generation()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func countLossReports(t *testing.T, s *Store) (count int) {
	reporter := lossReporter{store: s, send: func(context.Context) error { count++; return nil }}
	_, err := reporter.runRound(t.Context())
	require.NoError(t, err)
	return count
}

func TestReturnToAnEarlierGenerationStartsANewOne(t *testing.T) {
	earlier := reopenAfterLoss(t, startSingleMember(t))
	later := reopenAfterLoss(t, earlier)
	putValue(t, later, generationKey, string(earlier.Generation()))
	putValue(t, earlier, lossReportKey, reportedValue)

	restored := reopenAfterLoss(t, later)
	require.Greater(t, restored.InstanceOffset(), later.InstanceOffset())
	require.Equal(t, 1, countLossReports(t, restored))
	require.NotZero(t, openStore(t, restored.pool.endpoints...).GetLossTime(), "a node that starts later knows of the loss")
}

func TestRenewalDetectsARollbackThatOtherWritesHaveHidden(t *testing.T) {
	member := clustertest.StartStore(t, 1).Members[0]
	s := openStore(t, member.Address)
	renewLease := func() error {
		_, err := s.RenewLease(t.Context(), t.Name())
		return err
	}
	require.NoError(t, renewLease())
	restoreDisk := clustertest.BackUpDisk(t, member)
	waitForSuccess(t, renewLease)
	lostRevision := advanceRevision(t, s)

	restoreDisk()
	require.NoError(t, member.Start(t.Context()))
	for other := openStore(t, member.Address); advanceRevision(t, other) < lostRevision; {
		continue
	}
	waitForError(t, store.ErrStoreLost, renewLease)
}

func TestNodeThatCreatedTheNewStoreLearnsOfTheLossFromASurvivor(t *testing.T) {
	lost, restarted := startSingleMember(t), startSingleMember(t)
	survivor, err := Open(t.Context(), Config{Endpoints: restarted.pool.endpoints, LostGeneration: lost.Generation()})
	require.NoError(t, err)
	defer survivor.Close()
	advanceRevision(t, restarted)
	require.NotZero(t, restarted.GetLossTime())
}
