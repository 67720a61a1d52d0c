package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestStandbyInheritsTheLinkLimitsOnceWhenItBecomesActive(t *testing.T) {
	for name, activate := range map[string]func(*fixture){
		"claim": (*fixture).promoteReplica,
		"activation": func(f *fixture) {
			f.stepOwner(replica.Activate{Activation: protocol.Activation{Epoch: f.epoch, Number: 1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			owner := newLinkFixture(t)
			owner.joinRoom("alice")
			standby, _ := startStandby(owner, "alice")
			owner.stepOwner(replica.LinkLimit{TransportID: owner.table.Transports[0].ID, Bitrate: 400e3})
			follow := replica.Follow{Position: owner.committed.Position, LinkLimits: owner.report.LinkLimits}
			standby.stepOwner(follow)
			require.Zero(t, standby.table.Transports[0].InheritedLimit)

			activate(standby)
			inherited := standby.table.Transports[0].InheritedLimit
			require.InDelta(t, 400e3, inherited.Bitrate, 0)

			standby.stepOwner(follow)
			standby.promoteReplica()
			require.Equal(t, inherited, standby.table.Transports[0].InheritedLimit)
		})
	}
}
