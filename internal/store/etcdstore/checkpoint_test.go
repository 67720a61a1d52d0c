package etcdstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func writeCheckpoint(t *testing.T, s *Store) (checkpoint Checkpoint) {
	waitForSuccess(t, func() (err error) {
		checkpoint, err = s.WriteCheckpoint(t.Context(), "node")
		return err
	})
	return checkpoint
}

func TestCheckpointDistinguishesARestoreFromARestart(t *testing.T) {
	member := clustertest.StartStore(t, 1).Members[0]
	s := openStore(t, member.Address)
	beforeBackup := writeCheckpoint(t, s)
	restoreDisk := clustertest.BackUpDisk(t, member)
	afterBackup := writeCheckpoint(t, s)
	require.NoError(t, openStore(t, member.Address).VerifyCheckpoint(t.Context(), afterBackup))

	restoreDisk()
	require.NoError(t, member.Start(t.Context()))
	restored := openStore(t, member.Address)
	for advanceRevision(t, restored) <= afterBackup.Revision+1 {
		continue
	}
	require.NoError(t, restored.VerifyCheckpoint(t.Context(), beforeBackup))
	require.ErrorIs(t, restored.VerifyCheckpoint(t.Context(), afterBackup), store.ErrStoreLost)
}

func TestCheckpointOfAnotherStoreOrWithDamageIsRefused(t *testing.T) {
	s := startSingleMember(t)
	checkpoint := writeCheckpoint(t, s)
	require.ErrorIs(t, startSingleMember(t).VerifyCheckpoint(t.Context(), checkpoint), store.ErrStoreLost)

	checkpoint.Generation[len(checkpoint.Generation)-1]++
	require.ErrorIs(t, s.VerifyCheckpoint(t.Context(), checkpoint), store.ErrUnreadableRecord)
	require.ErrorIs(t, s.VerifyCheckpoint(t.Context(), Checkpoint{}), store.ErrUnreadableRecord)
}

func TestCheckpointWithTheRevisionOfADivergedMemberShowsNoLoss(t *testing.T) {
	s := startSingleMember(t)
	checkpoint := writeCheckpoint(t, s)
	checkpoint.Revision = 1_000_000
	putValue(t, s, checkpoint.Key, "1000000")
	require.NoError(t, s.VerifyCheckpoint(t.Context(), checkpoint))
}
