package participant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestAddedGapIsLargestDelayMinusMedianPerStream(t *testing.T) {
	var meter Meter
	meter.recordPacket("audio", 0, time.Hour)
	finish := meter.MeasureAddedGaps()
	for _, delay := range []time.Duration{10, 90, 12, 11, 13} {
		meter.recordPacket("audio", time.Second, time.Second+delay)
		meter.recordPacket("video", time.Second, time.Second+40)
	}
	assert.ElementsMatch(t, []time.Duration{78, 0}, finish())
	assert.Empty(t, meter.windows)

	timings := meter.TakeTimings()
	assert.EqualValues(t, 11, timings.Delay.Summarize().Count)
	assert.Zero(t, meter.TakeTimings())
}

func TestRosterSettlesWhenUnmutedSubscriptionsDeliverNewPackets(t *testing.T) {
	p := &Participant{Plan: scenario.Participant{Identity: "self", Group: &scenario.Group{}}}
	roster := []protocol.Participant{
		{Identity: "self", Presence: protocol.PresenceConnected, Tracks: []protocol.Track{{ID: "own"}}, AutoSubscribe: true, Exceptions: []string{"declined"}},
		{Identity: "other", Presence: protocol.PresenceReconnecting, Tracks: []protocol.Track{{ID: "declined"}, {ID: "muted", Muted: true}, {ID: "live"}}},
	}
	require.ErrorContains(t, p.checkRoster(roster, nil, nil, 100), "sees other as reconnecting")
	roster[1].Presence = protocol.PresenceConnected
	p.Meter.recordPacket("live", 99, 105)
	require.ErrorContains(t, p.checkRoster(roster, nil, nil, 100), "track live of other")
	p.Meter.recordPacket("live", 101, 107)
	require.NoError(t, p.checkRoster(roster, nil, nil, 100))

	require.ErrorContains(t, p.checkRoster(roster, nil, []string{"live"}, 100), "track live of other is paused")
	p.Plan.Network.DownKbps = 100
	assert.NoError(t, p.checkRoster(roster, nil, []string{"live"}, 200))
}
