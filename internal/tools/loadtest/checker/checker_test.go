package checker

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestIncompleteHistoryIsAnError(t *testing.T) {
	recordAudit := func(b *builder) { b.recorder.RecordAudit(roomName, history.Audit{}) }
	for expected, build := range map[string]func(b *builder){
		"the audit is missing":    func(*builder) {},
		"the observer is missing": recordAudit,
		"has no final roster": func(b *builder) {
			b.join(history.ClientInfo{Identity: "observer", Observer: true})
			recordAudit(b)
		},
		"generation 9 has no hello":         func(b *builder) { b.bob.record.RecordReceived(9, "", protocol.ServerMessage{}) },
		"generation 9 has no welcome":       func(b *builder) { b.bob.record.RecordAttached(9, 0, protocol.Welcome{}) },
		"request 9 has no requested record": func(b *builder) { b.bob.record.RecordCompleted(protocol.Outcome{RequestID: 9}) },
		"track voice sent number 0 after":   func(b *builder) { b.bob.record.RecordPacketSent("voice", history.Packet{}) },
	} {
		t.Run(expected, func(t *testing.T) {
			b := newBuilder(t)
			b.runQuietPeriod()
			build(b)
			require.NoError(t, b.recorder.Close())
			_, err := Check(b.directory)
			assert.ErrorContains(t, err, expected)
		})
	}
}

func TestMemoryDoesNotGrowWithPacketCount(t *testing.T) {
	measureAllocation := func(duration time.Duration) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		b := newBuilder(t)
		b.advance(duration)
		require.EqualValues(t, 3*(30+duration/packetInterval), measureRun(b).PacketsDelivered)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	// The second run records 648,000 more packet sends and arrivals.
	short, long := measureAllocation(time.Second), measureAllocation(3*time.Hour)
	assert.Less(t, long, short+100_000)
}

func TestPipelinedRequestsNeedNoSearch(t *testing.T) {
	b := newBuilder(t)
	for i := range 8 {
		b.join(history.ClientInfo{Identity: fmt.Sprint("student-", i)})
	}
	var completions []func()
	for _, m := range b.members[1:] {
		for range protocol.MaxPendingRequests {
			request := m.sendRequest(protocol.ActionSubscribe, "camera")
			completions = append(completions, func() { m.refuseRequest(request, protocol.CodeTrackNotFound) })
		}
	}
	for _, complete := range completions {
		complete()
	}
	assert.Equal(t, len(completions), b.finishRun().Checks[checkRealTime-1].ViolationCount)
}

// FuzzCheckRoom asserts that any room file gives an error or a result, never a panic.
func FuzzCheckRoom(f *testing.F) {
	b := newBuilder(f)
	validHistories["a collision spans an outage"](b)
	b.killOwner()
	b.resumeAll()
	b.finishRun()
	path := filepath.Join(b.directory, "rooms", "00000.jsonl")
	seed, err := os.ReadFile(path)
	require.NoError(f, err)
	run, err := history.ReadRun(b.directory)
	require.NoError(f, err)
	f.Add(seed)
	for line := range bytes.Lines(seed) {
		f.Add(bytes.Replace(seed, line, nil, 1))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o644))
		run.Rooms[0].RecordCount = bytes.Count(data, []byte("\n"))
		records, err := history.ReadRoom(b.directory, run, 0)
		if err != nil {
			return
		}
		if room, err := buildRoom(roomName, run, run.Faults, records); err == nil {
			newRoomCheck(room).runChecks()
		}
	})
}
