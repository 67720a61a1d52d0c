package faults_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// assertMediaWhileUDPBlocked applies to a scenario whose first fault blocks UDP for a client of a room
// of two, and whose last fault unblocks it. In between, the second owner must carry media both ways.
func assertMediaWhileUDPBlocked(t *testing.T, run *completedRun) {
	recorded, records := run.readFirstRoom(t)
	kill := recorded.Faults[slices.IndexFunc(recorded.Faults, func(fault history.Fault) bool { return fault.Action == history.KillNode })]
	var unblockedAt history.Time
	for _, fault := range recorded.Faults {
		unblockedAt = max(unblockedAt, fault.Start)
	}
	receivers := map[int]bool{}
	for _, record := range records {
		if record.Kind == history.KindPacketsReceived && record.Packets.Node != kill.Node && record.Packets.FirstArrival < unblockedAt {
			receivers[record.Client] = true
		}
	}
	assert.Len(t, receivers, 2, "clients that received through the second owner while UDP was blocked")
}

// assertMediaBeforeStore applies to a scenario that kills the owner of every room while the store is down.
// Every participant must have been restored before the first member returned.
func assertMediaBeforeStore(t *testing.T, run *completedRun) {
	recorded, _ := run.readFirstRoom(t)
	killedAt, storeReturnedAt := history.Time(0), recorded.End
	for _, fault := range recorded.Faults {
		if fault.Action == history.KillNode {
			killedAt = fault.Start
		} else {
			storeReturnedAt = min(storeReturnedAt, fault.End)
		}
	}
	assert.Positive(t, run.Activations, "activations")
	assert.Less(t, run.Restore[history.KillNode].Max, distribution.ConvertToMilliseconds(storeReturnedAt-killedAt), "longest restore in ms")
}

// assertVideoPausedAndResumed applies to one room with a temporary bandwidth limit. Each limited client
// must have been told of a pause, and later that no track is paused. Check 19 covers the delivery.
func assertVideoPausedAndResumed(t *testing.T, run *completedRun) {
	assert.Positive(t, run.VideoPauses, "video pauses")
	_, records := run.readFirstRoom(t)
	var limitedClients []int
	wasPaused, lastPausedTrackIDs := map[int]bool{}, map[int][]string{}
	for _, record := range records {
		switch {
		case record.Kind == history.KindClient && record.Info.LosslessWhenQuiet:
			limitedClients = append(limitedClients, record.Client)
		case record.Kind == history.KindReceived && record.Received.Paused != nil:
			lastPausedTrackIDs[record.Client] = record.Received.Paused.TrackIDs
			wasPaused[record.Client] = wasPaused[record.Client] || len(record.Received.Paused.TrackIDs) > 0
		}
	}
	assert.NotEmpty(t, limitedClients)
	for _, client := range limitedClients {
		assert.True(t, wasPaused[client], "client %d had video paused", client)
		assert.Empty(t, lastPausedTrackIDs[client], "paused tracks of client %d at the end", client)
	}
}

// assertPreferredLayers applies to rooms that pin one camera and limit the others to the smallest layer.
func assertPreferredLayers(t *testing.T, run *completedRun) {
	assert.Greater(t, run.PinnedByHeight[720], 0.5, "fraction of the time in which the pinned camera plays at 720p")
	assert.Greater(t, run.VideosByHeight[180], 10*(run.VideosByHeight[360]+run.VideosByHeight[720]), "other videos by height: %v", run.VideosByHeight)
}

// assertAllPublicationsTimed applies to one room in which everyone publishes audio and video at publish_at.
func assertAllPublicationsTimed(t *testing.T, run *completedRun) {
	assert.EqualValues(t, 2*run.Participants*(run.Participants-1), run.Publish.Count, "publish samples")
}

// assertMoveBeforePartitionEnds applies to one room and one fault, which every client must leave behind while it lasts.
func assertMoveBeforePartitionEnds(t *testing.T, run *completedRun) {
	recorded, records := run.readFirstRoom(t)
	movedClients := map[int]bool{}
	for _, record := range records {
		if fault := recorded.Faults[0]; record.Received != nil && record.Received.Welcome != nil && record.Received.Epoch != 0 &&
			record.Received.Welcome.Node.Name != fault.Node && record.Time < fault.End {
			movedClients[record.Client] = true
		}
	}
	assert.Len(t, movedClients, run.Participants, "clients that the new owner welcomed")
}
