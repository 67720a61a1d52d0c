package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

// prepareHandover starts a handover to otherNode, at which every connection has its standby.
func (f *fixture) prepareHandover(connections ...*connection) {
	inputs := []owner.Input{owner.PrepareHandover{Target: otherNode}}
	for _, c := range connections {
		c.ping.StandbyURL = otherNode.URL
		inputs = append(inputs, c.buildPing())
	}
	f.stepOwner(inputs...)
}

func TestTableIsFrozenAfterAHandover(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.prepareHandover(alice)
	expectedTable := f.table

	f.stepOwner(owner.Stop{Message: redirectMessage})
	require.Contains(t, alice.messages, redirectMessage)
	f.advanceTime(1800*time.Millisecond - tick)
	require.Equal(t, expectedTable, f.table)
	require.False(t, f.stopped)

	f.advanceTime(tick)
	require.Empty(t, f.table.Transports)
	require.True(t, f.stopped)
}

func TestStopForwardingClearsTheFrozenTable(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.prepareHandover(alice)
	f.stepOwner(owner.Stop{Message: redirectMessage})
	require.NotEmpty(t, f.table.Transports)

	f.stepOwner(owner.StopForwarding{})
	require.Empty(t, f.table.Transports)
	require.True(t, f.stopped)
}

func TestTableIsClearedAfterAnUnplannedTakeover(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	require.Len(t, f.table.Transports, 1)
	f.stepOwner(owner.Stop{Message: redirectMessage})
	require.Empty(t, f.table.Transports)
	require.True(t, f.stopped)
}

func TestFrozenTableOmitsATrackMutedByACommitInFlight(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	f.writesBlocked = true
	f.stepOwner(alice.buildMute(1))
	require.NoError(t, f.executeWrite())
	f.prepareHandover(alice, bob)
	require.False(t, f.table.Transports[0].Uplinks[0].Muted)

	f.stepOwner(owner.Stop{Message: redirectMessage})
	require.Len(t, f.table.Transports, 2)
	require.Empty(t, f.table.Transports[0].Uplinks)
	require.Len(t, f.table.Transports[1].Uplinks, 1)
	require.Equal(t, "bob", f.table.Transports[1].Uplinks[0].TrackID)
}

func TestFrozenTableFollowsABatchThatWasSavedBeforeTheClaim(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.stepOwner(alice.buildMute(1))
	f.prepareHandover(alice)
	f.writesBlocked = true
	f.stepOwner(alice.buildRequest(protocol.Request{ID: 2, Action: protocol.ActionUnmute, TrackID: "alice"}))
	result := owner.WriteResult{Err: f.executeWrite()}

	f.stepOwner(owner.Stop{Message: redirectMessage})
	require.True(t, f.table.Transports[0].Uplinks[0].Muted)
	f.stepOwner(result)
	require.False(t, f.table.Transports[0].Uplinks[0].Muted)
	f.advanceTime(2 * time.Second)
	require.Empty(t, f.table.Transports)
}
