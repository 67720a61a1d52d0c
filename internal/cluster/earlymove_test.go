package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestEarlySilenceMovesOnlyARoomWhoseTransportsAllMove(t *testing.T) {
	early := cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.EarlySilenceTimeout, IsEarlySilence: true}
	for _, report := range []replica.Report{{}, {CanMove: true, HasSingleLinkClient: true}} {
		f := newFixture(t, peerA, peerB)
		f.sendReport(f.becomeStandby(roomName, peerA), report)
		f.stepAgent(early)
		f.requireNoClaim()
	}

	f := newFixture(t, peerA, peerB)
	f.sendReport(f.becomeStandby(roomName, peerA), replica.Report{CanMove: true})
	f.stepAgent(cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.EarlySilenceTimeout})
	f.requireNoClaim()
	f.stepAgent(early)
	f.requireClaim(store.ClaimEvacuation)
	require.False(t, filterRoomInputs[replica.Activate](f)[0].MayYield)
}
