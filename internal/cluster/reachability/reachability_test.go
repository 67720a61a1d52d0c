package reachability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room"
)

const (
	step  = 50 * time.Millisecond
	never = time.Duration(-1)
)

var start, alice = time.Unix(1_800_000_000, 0), room.HashSecret("alice")

func TestTimeUntilAWaitingClientNeedsARelay(t *testing.T) {
	const ms = time.Millisecond
	// The times count from the first report.
	for name, test := range map[string]struct {
		heardUntil, lateUntil                  time.Duration
		isNodeSilent, sendsMedia, isOverloaded bool
		mediaDelay                             time.Duration
		expected                               time.Duration
	}{
		"path broke":                  {heardUntil: -500 * ms, expected: 200 * ms},
		"path broke after a ping":     {heardUntil: -100 * ms, expected: 500 * ms},
		"no client reaches the node":  {heardUntil: -500 * ms, isNodeSilent: true, expected: 500 * ms},
		"join or return":              {heardUntil: -time.Hour, expected: 2 * time.Second},
		"join at a silent node":       {heardUntil: -time.Hour, isNodeSilent: true, expected: time.Second},
		"return whose media is first": {heardUntil: -time.Hour, sendsMedia: true, mediaDelay: 4700 * ms, expected: 1700 * ms},
		"only media for seconds":      {heardUntil: -4 * time.Second, sendsMedia: true, expected: 200 * ms},
		"slow client":                 {heardUntil: 100 * ms, expected: 3100 * ms},
		"media still arrives":         {heardUntil: -time.Second, sendsMedia: true, expected: 2 * time.Second},
		"late handshakes":             {heardUntil: -500 * ms, lateUntil: 3 * time.Second, expected: 5 * time.Second},
		"overloaded owner":            {heardUntil: -500 * ms, isOverloaded: true, expected: 6 * time.Second},
		"client still pings":          {heardUntil: time.Hour, expected: never},
	} {
		t.Run(name, func(t *testing.T) {
			var monitor reachability.Monitor
			actual := never
			for offset := -5 * time.Second; offset < 10*time.Second && actual == never; offset += step {
				now := start.Add(offset)
				if offset <= test.heardUntil {
					monitor.RecordMessage(now, alice, false)
				}
				if test.lateUntil > 0 && offset <= test.lateUntil {
					monitor.RecordLateHandshake(now)
				}
				if test.isOverloaded {
					monitor.RecordOverload(now)
				}
				if test.sendsMedia && offset+5*time.Second >= test.mediaDelay {
					monitor.RecordPacket(now, alice)
				}
				if !test.isNodeSilent {
					monitor.RecordDatagram(now)
				}
				if offset >= 0 && len(monitor.AnswerProbe(now, []room.SecretHash{alice}).Unheard) > 0 {
					actual = offset
				}
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestTunneledMessageCountsOnlyForItsSession(t *testing.T) {
	var monitor reachability.Monitor
	monitor.RecordMessage(start, alice, false)
	for offset := step; offset < 5*time.Second; offset += step {
		monitor.RecordMessage(start.Add(offset), alice, true)
		require.Equal(t, reachability.Reply{NodeSilence: offset}, monitor.AnswerProbe(start.Add(offset), []room.SecretHash{alice}))
	}
}

func TestRecentlyOverloadedNodeGrantsFewRelays(t *testing.T) {
	var monitor reachability.Monitor
	waiting := make([]room.SecretHash, 200)
	for index := range waiting {
		waiting[index][0] = byte(index)
	}
	monitor.RecordOverload(start)
	unheardCounts := map[time.Duration]int{}
	for offset := step; offset <= 30*time.Second; offset += step {
		monitor.RecordDatagram(start.Add(offset))
		unheardCounts[offset] = len(monitor.AnswerProbe(start.Add(offset), waiting).Unheard)
	}
	require.Equal(t, 4, unheardCounts[4*time.Second], "a repeated report is charged once")
	require.Equal(t, 12, unheardCounts[29*time.Second])
	require.Equal(t, len(waiting), unheardCounts[30*time.Second])
}

func TestTunnelsAndTransportsShareOneBudget(t *testing.T) {
	var monitor reachability.Monitor
	monitor.RecordOverload(start)
	now := start.Add(10 * time.Second)
	monitor.AnswerProbe(now.Add(-2*time.Second), []room.SecretHash{alice})
	monitor.AnswerProbe(now.Add(-time.Second), []room.SecretHash{alice})
	require.Len(t, monitor.AnswerProbe(now, []room.SecretHash{alice}).Unheard, 1)
	for range 3 {
		require.True(t, monitor.TryGrantRelay(now))
	}
	require.False(t, monitor.TryGrantRelay(now))
}

func TestClientThatRepeatsItsTunneledHelloIsNotTreatedAsSlow(t *testing.T) {
	var monitor reachability.Monitor
	var grantTimes []time.Duration
	monitor.RecordMessage(start.Add(-time.Second), alice, false)
	for offset := time.Duration(0); offset < time.Second; offset += step {
		now := start.Add(offset)
		if monitor.RecordDatagram(now); len(monitor.AnswerProbe(now, []room.SecretHash{alice}).Unheard) > 0 {
			grantTimes = append(grantTimes, offset)
			monitor.RecordMessage(now, alice, true)
		}
	}
	require.Equal(t, []time.Duration{200 * time.Millisecond, 800 * time.Millisecond}, grantTimes)
}
