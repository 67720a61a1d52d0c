package history

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// testRecorder is a Recorder on a clock that advances by 1 ns per reading.
type testRecorder struct {
	*Recorder
	now atomic.Int64
}

func newTestRecorder(t testing.TB, directory string) *testRecorder {
	r := &testRecorder{}
	var err error
	r.Recorder, err = CreateWithClock(directory, Settings{ResumeWindow: time.Minute}, func() Time { return Time(r.now.Add(1)) })
	require.NoError(t, err)
	return r
}

// finishRun closes the recorder and returns the first room's records.
func (r *testRecorder) finishRun(t testing.TB) (*Run, []Record) {
	for _, phase := range []Phase{MeasureStart, MeasureEnd, QuietStart, QuietEnd} {
		r.now.Add(int64(MinQuietPeriod))
		r.MarkPhase(phase)
	}
	require.NoError(t, r.Close())
	run, records, err := readFirstRoom(r.directory)
	require.NoError(t, err)
	return run, records
}

func readFirstRoom(directory string) (*Run, []Record, error) {
	run, err := ReadRun(directory)
	if err != nil {
		return nil, nil, err
	}
	records, err := ReadRoom(directory, run, 0)
	return run, records, err
}

func TestRecorderRemovesSecretsWithoutModifyingTheMessage(t *testing.T) {
	recorder := newTestRecorder(t, t.TempDir())
	newHello := func() *protocol.Hello {
		return &protocol.Hello{Secret: "secret", Generation: 1, Join: &protocol.Join{Token: "token"},
			Offer: &protocol.Offer{ID: 1, SDP: "v=0\nm=audio 9\na=mid:0", Tracks: map[string]string{"0": "voice"}}}
	}
	hello := newHello()
	recorder.AddClient("room", ClientInfo{}).RecordSent(1, "ws://node", protocol.ClientMessage{Hello: hello})
	_, records := recorder.finishRun(t)

	assert.Equal(t, newHello(), hello)
	expected := &protocol.Hello{Generation: 1, Join: &protocol.Join{}, Offer: &protocol.Offer{ID: 1, SDP: "0,audio,sendrecv,voice;"}}
	assert.Equal(t, expected, records[1].Sent.Hello)
}

func TestRecorderKeepsOnlyOwnerHeartbeatsThatChange(t *testing.T) {
	recorder := newTestRecorder(t, t.TempDir())
	client := recorder.AddClient("room", ClientInfo{})
	for _, degraded := range []bool{false, true, true, false, false} {
		client.RecordSent(1, "", protocol.ClientMessage{Ping: &protocol.Ping{}})
		client.RecordReceived(1, "", protocol.ServerMessage{Epoch: 1, Heartbeat: &protocol.Heartbeat{Degraded: degraded}})
		client.RecordReceived(2, "", protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
	}
	_, records := recorder.finishRun(t)

	require.Len(t, records, 3)
	assert.True(t, records[1].Received.Heartbeat.Degraded)
	assert.False(t, records[2].Received.Heartbeat.Degraded)
}

func TestRecorderStoresFaultsAndErrors(t *testing.T) {
	recorder := newTestRecorder(t, t.TempDir())
	client := recorder.AddClient("room", ClientInfo{})
	client.StartFault(SwitchNetwork)()
	recorder.StartFault(Fault{Action: KillNode, Node: "node-0"})
	client.RecordJoinReturn(fmt.Errorf("join: %w", &protocol.Error{Code: protocol.CodeRoomFull}))
	client.RecordState(StateEnded, errors.New("closed"))
	run, records := recorder.finishRun(t)

	assert.Equal(t, []Fault{
		{Action: SwitchNetwork, Room: "room", Client: 1, Start: 2, End: 3},
		{Action: KillNode, Node: "node-0", Start: 4, End: run.End},
	}, run.Faults)
	assert.Equal(t, &protocol.Error{Code: protocol.CodeRoomFull}, records[1].Error)
	assert.Equal(t, &protocol.Error{Message: "closed"}, records[2].Error)
}

func TestConcurrentRecordingSurvivesFlushesAndReplacesAnOldHistory(t *testing.T) {
	const clientCount, recordCount = 8, 200
	directory := t.TempDir()
	previous := newTestRecorder(t, directory)
	previous.AddClient("old room", ClientInfo{})
	previous.finishRun(t)

	recorder := newTestRecorder(t, directory)
	var writers sync.WaitGroup
	for range clientCount {
		writers.Go(func() {
			client := recorder.AddClient("room", ClientInfo{})
			for range recordCount - 1 {
				client.RecordApplied(protocol.Event{})
			}
		})
	}
	writers.Wait()
	require.Eventually(t, func() bool {
		info, err := os.Stat(getPartRoomPath(directory, ownPartIndex, 0))
		return err == nil && info.Size() >= flushBytes
	}, time.Minute, 10*time.Millisecond)
	recorder.RecordAudit("room", Audit{})
	_, records := recorder.finishRun(t)
	assert.Len(t, records, clientCount*recordCount+1)
}

func recordSample(t testing.TB) (directory string) {
	recorder := newTestRecorder(t, t.TempDir())
	client := recorder.AddClient("room", ClientInfo{Identity: "alice"})
	client.RecordApplied(protocol.Event{Sequence: 1})
	client.RecordPacketSent("voice", Packet{})
	client.StartFault(SwitchNetwork)()
	recorder.finishRun(t)
	return recorder.directory
}

func TestReaderRejectsDamagedHistories(t *testing.T) {
	const roomFile = "rooms/00000.jsonl"
	replaceText := func(old, replacement string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(replacement), 1) }
	}
	for _, test := range []struct {
		expected, file string
		damage         func([]byte) []byte
	}{
		{"did not finish", runFileName, func([]byte) []byte { return nil }},
		{"version is 1, expected 3", runFileName, replaceText(`"version": 3`, `"version": 1`)},
		{"phase quiet_end is missing", runFileName, replaceText("quiet_end", "other")},
		{"fault 0 has an unknown action", runFileName, replaceText(SwitchNetwork, "other")},
		{"unexpected EOF", roomFile, func(data []byte) []byte { return data[:len(data)-5] }},
		{"has 1 records, expected 3", roomFile, func(data []byte) []byte { return data[:bytes.IndexByte(data, '\n')] }},
		{"before the previous record", roomFile, replaceText(`"time":1,`, `"time":9,`)},
		{"client is 2, expected 1 to 1", roomFile, replaceText(`"client":1`, `"client":2`)},
		{`record 2: kind "applied"`, roomFile, replaceText(`"event"`, `"other"`)},
	} {
		t.Run(test.expected, func(t *testing.T) {
			directory := recordSample(t)
			path := filepath.Join(directory, test.file)
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, test.damage(data), 0o644))
			_, _, err = readFirstRoom(directory)
			assert.ErrorContains(t, err, test.expected)
		})
	}
}

func FuzzReader(f *testing.F) {
	directory := recordSample(f)
	for _, path := range []string{filepath.Join(directory, runFileName), getRoomPath(directory, 0)} {
		data, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if run, err := decodeRun(data); err == nil {
			require.Less(t, run.Phases[QuietStart], run.End)
		}
		if records, err := decodeRecords(bytes.NewReader(data)); err == nil && len(records) > 0 {
			require.Contains(t, []Kind{KindClient, KindAudit}, records[0].Kind)
		}
	})
}
