package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// sendMedia reports packets on the transport that c created, for duration.
func (f *fixture) sendMedia(c *connection, duration time.Duration) {
	const interval = 500 * time.Millisecond
	for range duration / interval {
		f.advanceTime(interval)
		f.stepOwner(replica.MediaReceived{TransportID: uint64(c.id)})
	}
}

func TestSessionWithOnlyMediaIsPresentAndCanBeModerated(t *testing.T) {
	f := newFixture(t)
	f.sendsMedia = true
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	alice.silent = true
	f.sendMedia(alice, 2*time.Minute)
	require.Empty(t, bob.events)
	require.Equal(t, 1, f.report.Size.ReconnectingCount)

	f.stepOwner(buildModeration(room.ModerationMute))
	require.True(t, f.table.Transports[0].Uplinks[0].Muted)
	f.stepOwner(buildModeration(room.ModerationRemove))
	require.Len(t, f.table.Transports, 1)
	require.EqualValues(t, bob.id, f.table.Transports[0].ID)
}

func TestResumeWindowStartsAtTheLastPacket(t *testing.T) {
	f := newFixture(t)
	f.sendsMedia = true
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	alice.silent = true
	f.sendMedia(alice, time.Minute)
	f.sendMedia(bob, 32*time.Second)
	require.Len(t, bob.events, 1)
	require.Equal(t, protocol.PresenceReconnecting, bob.events[0].Presence)
	f.advanceTime(time.Second + table.ActivityInterval - tick)
	require.Len(t, bob.events, 1, "the last packet may have followed the last report by table.ActivityInterval")
	f.advanceTime(tick)
	require.Equal(t, protocol.CodeSessionExpired, bob.events[1].Reason)
}

func TestBlockedPageKeepsItsConnectionWhileItsMediaArrives(t *testing.T) {
	f := newFixture(t)
	f.sendsMedia = true
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	alice.silent = true
	f.sendMedia(alice, time.Minute)
	f.advanceTime(5 * time.Second)
	alice.silent, alice.isMediaBlocked = false, true
	f.advanceTime(time.Second)
	require.Empty(t, alice.errorCode)
	require.Empty(t, bob.events)
	require.Zero(t, f.report.Size.ReconnectingCount)

	alice.silent = true
	f.advanceTime(3500 * time.Millisecond)
	require.Equal(t, protocol.CodeRetry, alice.errorCode)
	f.advanceTime(32 * time.Second)
	require.Len(t, bob.events, 1, "the earlier silence must not shorten the resume window")
}
