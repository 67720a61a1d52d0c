package history

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPartsShareClockAndBoundariesAndFormOneHistory(t *testing.T) {
	directory, marks := t.TempDir(), &Marks{}
	recorder, err := Create(directory, Settings{}, marks)
	require.NoError(t, err)
	var parts []Part
	for index, room := range []string{"first", "second"} {
		partRecorder := CreatePart(directory, index, marks)
		before, partTime, after := recorder.Now(), partRecorder.Now(), recorder.Now()
		assert.InDelta(t, before, partTime, float64(after-before+20*time.Microsecond))

		client := partRecorder.AddClient(room, ClientInfo{Identity: room})
		client.StartFault(SwitchNetwork)()
		client.RecordPacketSent("track", Packet{Number: 1, Sent: partRecorder.Now()})
		time.Sleep(time.Millisecond) // exceeds the difference between the clocks
		recorder.StartFault(Fault{Action: KillNode, Node: "node-0"})()
		client.RecordPacketSent("track", Packet{Number: 2, Sent: recorder.Now()})
		part, err := partRecorder.ClosePart()
		require.NoError(t, err)
		parts = append(parts, part)
	}
	require.NoError(t, recorder.Close(parts...))

	data, err := os.ReadFile(filepath.Join(directory, runFileName))
	require.NoError(t, err)
	var run Run
	require.NoError(t, json.Unmarshal(data, &run))
	var actions []string
	for _, fault := range run.Faults {
		actions = append(actions, fault.Action)
	}
	assert.Equal(t, []string{SwitchNetwork, KillNode, SwitchNetwork, KillNode}, actions)
	require.Len(t, run.Rooms, 2)
	for index, room := range run.Rooms {
		records, err := ReadRoom(directory, &run, index)
		require.NoError(t, err)
		assert.Equal(t, room.Name, records[0].Info.Identity)
		assert.Len(t, records, 3, "the client, and one run of packets on each side of the node fault")
	}
}
