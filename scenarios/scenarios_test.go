package scenarios

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestBuiltInScenariosLoadByName(t *testing.T) {
	t.Chdir(t.TempDir())
	require.Contains(t, ListNames(), "demo")
	for _, name := range ListNames() {
		loaded, err := Load(name)
		require.NoError(t, err)
		assert.Equal(t, name, loaded.Name)
	}
}

func TestLoadNamesInvalidAndMissingFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "custom.yaml")
	_, err := Load(path)
	require.ErrorContains(t, err, "neither a file nor one of "+strings.Join(ListNames(), ", "))
	require.NoError(t, os.WriteFile(path, []byte("duration: long"), 0o600))
	_, err = Load(path)
	assert.ErrorContains(t, err, path+`: line 1: duration: got "long"`)
}

func TestReferenceScenariosCarryReferenceLoad(t *testing.T) {
	for _, name := range []string{"reference-crash", "reference-pause", "reference-restart", "reference-steady"} {
		loaded, err := Load(name)
		require.NoError(t, err)
		participantCounts, packetRates := make([]int, loaded.Cluster.NodeCount), make([]int, loaded.Cluster.NodeCount)
		for _, participant := range loaded.ExpandParticipants() {
			node, subscriberCount := participant.Group.Node, participant.Group.MaxSize-1
			participantCounts[node]++
			if !participant.IsAudioMuted {
				packetRates[node] += 50 * subscriberCount
			}
			if slices.Contains(participant.Kinds, protocol.KindVideo) {
				packetRates[node] += 30 * subscriberCount
			}
		}
		assert.Equal(t, []int{800, 269, 269, 269}[:loaded.Cluster.NodeCount], participantCounts, name)
		assert.InDelta(t, 426_000, packetRates[0], 500, name)
	}
}

func TestPeakScenariosStartWithTheWholePeak(t *testing.T) {
	for _, name := range []string{"peak-join", "peak-faults", "peak-rolling"} {
		loaded, err := Load(name)
		require.NoError(t, err)
		participantCount, roomsWithMedia := 0, map[string]bool{}
		for _, participant := range loaded.ExpandParticipants() {
			if startAt := participant.Group.StartAt; startAt == nil || *startAt == 0 {
				participantCount++
				if !participant.IsSilent {
					roomsWithMedia[participant.Room] = true
				}
			}
		}
		assert.Equal(t, []int{60, 6000, 45_000}, []int{loaded.Cluster.NodeCount, len(roomsWithMedia), participantCount}, name)
	}
}

func TestStressScenariosCarryTheirFaults(t *testing.T) {
	slowNode, err := Load("slow-node-350-50")
	require.NoError(t, err)
	assert.Equal(t, scenario.PauseCycle{Stop: 350 * time.Millisecond, Run: 50 * time.Millisecond}, slowNode.Events[0].Cycle)
	slowDisk, err := Load("slow-disk-pauses")
	require.NoError(t, err)
	assert.Equal(t, scenario.FsyncDelay{Duration: 350 * time.Millisecond, CallInterval: 15}, slowDisk.Cluster.FsyncDelay)
}
