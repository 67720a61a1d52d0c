package etcdstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestKnownIssueLossThatNoNodeSurvivesIsNotDetected(t *testing.T) {
	member := clustertest.StartStore(t, 1).Members[0]
	lostID := openStore(t, member.Address).ID()
	require.NoError(t, member.Wipe())
	require.NoError(t, member.Start(t.Context()))
	replacement := openStore(t, member.Address)
	require.NotEqual(t, lostID, replacement.ID())
	require.Zero(t, countLossReports(t, replacement))
	require.Zero(t, replacement.GetLossTime())
}

func TestKnownIssueRollbackThatThePreviousReleaseDetectsKeepsTheStoreID(t *testing.T) {
	lost := startSingleMember(t)
	// A node of the previous release replaces only this record.
	putRecord(t, lost, generationKey, &recordpb.Generation{Format: baseFormat, Id: "next", InstanceOffset: lost.InstanceOffset() + 1})
	s, err := Open(t.Context(), Config{Endpoints: lost.pool.endpoints, LostGeneration: lost.Generation()})
	require.NoError(t, err)
	defer s.Close()
	require.Equal(t, lost.ID(), s.ID())
}
