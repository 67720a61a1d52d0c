package cluster_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	nodecapacity "github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestEarlySilenceOnBusyHostsMovesOnlyARoomWhoseTransportsAllMove(t *testing.T) {
	early := cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.EarlySilenceTimeout, IsEarlySilence: true}
	for _, report := range []replica.Report{{}, {ExpectsMove: true, HasSingleLinkClient: true}} {
		f := newFixture(t, peerA, peerB)
		f.sendReport(f.becomeStandby(roomName, peerA), report)
		f.stepAgent(early)
		f.requireNoClaim()
	}

	f := newFixture(t, peerA, peerB)
	f.sendReport(f.becomeStandby(roomName, peerA), replica.Report{ExpectsMove: true})
	f.stepAgent(cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.EarlySilenceTimeout})
	f.requireNoClaim()
	f.stepAgent(early)
	f.requireClaim(store.ClaimEvacuation)
	require.False(t, filterRoomInputs[replica.Activate](f)[0].MayYield)
}

func TestEarlySilenceOnQuietHostsMovesARoomToItsSecondLinks(t *testing.T) {
	early := cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.EarlySilenceTimeout, IsEarlySilence: true, AreHostsQuiet: true}
	f := newFixture(t, peerA, peerB)
	id := f.becomeStandby(roomName, peerA)
	f.sendReport(id, replica.Report{HasSingleLinkClient: true})
	f.stepAgent(early)
	f.requireNoClaim()
	f.sendReport(id, replica.Report{})
	f.stepAgent(early)
	f.requireClaim(store.ClaimEvacuation)
}

func TestStandbyWithoutCapacityForTheResendUsesTheSecondLinks(t *testing.T) {
	// A room without a measured load counts as 50, and its resend as three times that.
	const fittingRoomCount = capacity / 150
	otherLate := cluster.NodeLate{Incarnation: peerB.Incarnation, Silence: health.EarlySilenceTimeout}
	for name, test := range map[string]struct {
		roomCount int
		// shedPackets has the total of each sample.
		shedPackets   []uint64
		inputs        []cluster.Input
		lacksCapacity bool
	}{
		"spare capacity":                  {roomCount: fittingRoomCount},
		"too many rooms":                  {roomCount: fittingRoomCount + 1, lacksCapacity: true},
		"overloaded":                      {roomCount: 1, inputs: []cluster.Input{cluster.MediaOverload{Overloaded: true}}, lacksCapacity: true},
		"reduced cameras":                 {roomCount: 1, shedPackets: []uint64{10, 20}, lacksCapacity: true},
		"a reduction that has just begun": {roomCount: 1, shedPackets: []uint64{10, 10, 20}},
		"another silent node":             {roomCount: 1, inputs: []cluster.Input{otherLate}, lacksCapacity: true},
		"another crashed node":            {roomCount: 1, inputs: []cluster.Input{cluster.NodeSuspected{Incarnation: peerB.Incarnation, HasCrashed: true}}, lacksCapacity: true},
		"another node that was late":      {roomCount: 1, inputs: []cluster.Input{otherLate, cluster.NodeLate{Incarnation: peerB.Incarnation}}},
	} {
		t.Run(name, func(t *testing.T) {
			prepareFixture := func() *fixture {
				f := newFixture(t, peerA, peerB)
				for index := range test.roomCount {
					f.sendReport(f.becomeStandby(strconv.Itoa(index), peerA), replica.Report{ExpectsMove: true})
				}
				for index, shedPackets := range test.shedPackets {
					f.stepAgent(cluster.UsageSample{
						Uptime: time.Duration(index+1) * nodecapacity.SampleInterval,
						Node:   nodecapacity.NodeSample{Cores: 16, Traffic: nodecapacity.Traffic{ShedPackets: shedPackets}},
					})
				}
				for _, input := range test.inputs {
					f.stepAgent(input)
				}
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
