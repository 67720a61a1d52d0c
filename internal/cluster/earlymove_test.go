package cluster_test

import (
	"strconv"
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

func TestStandbyWithoutCapacityForTheResendUsesTheSecondLinks(t *testing.T) {
	// A room without a measured load counts as 50, and its resend as three times that.
	const fittingRoomCount = capacity / 150
	for name, test := range map[string]struct {
		roomCount                   int
		isOverloaded, lacksCapacity bool
	}{
		"spare capacity": {roomCount: fittingRoomCount},
		"too many rooms": {roomCount: fittingRoomCount + 1, lacksCapacity: true},
		"overloaded":     {roomCount: 1, isOverloaded: true, lacksCapacity: true},
	} {
		t.Run(name, func(t *testing.T) {
			prepareFixture := func() *fixture {
				f := newFixture(t, peerA, peerB)
				for index := range test.roomCount {
					f.sendReport(f.becomeStandby(strconv.Itoa(index), peerA), replica.Report{CanMove: true})
				}
				f.stepAgent(cluster.MediaOverload{Overloaded: test.isOverloaded})
				return f
			}

			f := prepareFixture()
			f.stepAgent(cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.EarlySilenceTimeout, IsEarlySilence: true})
			require.Equal(t, test.lacksCapacity, len(filterRoomInputs[replica.Activate](f)) == 0, "no early activation")

			f = prepareFixture()
			f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
			activations := filterRoomInputs[replica.Activate](f)
			require.Len(t, activations, test.roomCount)
			for _, activation := range activations {
				require.Equal(t, test.lacksCapacity, activation.LacksCapacity)
			}
		})
	}
}
