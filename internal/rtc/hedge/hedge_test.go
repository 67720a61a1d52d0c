package hedge_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/hedge"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const packetInterval = 20 * time.Millisecond

var startTime = time.Unix(1000, 0)

func TestWindowReplaysOnlyWhatItHasWithheld(t *testing.T) {
	var window hedge.Window
	require.False(t, window.IsOpen(startTime))
	require.Equal(t, 140*time.Millisecond, window.Open(startTime, 40*time.Millisecond))
	require.Zero(t, window.Open(startTime.Add(packetInterval), time.Second))
	window.Close(startTime.Add(2 * packetInterval))
	require.False(t, window.IsOpen(startTime.Add(2*packetInterval)))
	require.Equal(t, packetInterval, window.Open(startTime.Add(3*packetInterval), time.Second))
	require.Equal(t, hedge.MaxReplayAge, window.Open(startTime.Add(time.Hour), time.Hour))
}

func TestFalseAlarmsCoverATwentiethOfTheTime(t *testing.T) {
	const duration = 10 * time.Minute
	for name, step := range map[string]func(window *hedge.Window, now time.Time, index int) time.Duration{
		"continuous reports": func(window *hedge.Window, now time.Time, _ int) time.Duration { return window.Open(now, time.Hour) },
		"short stalls": func(window *hedge.Window, now time.Time, index int) time.Duration {
			if index%10 == 0 {
				return window.Open(now, 40*time.Millisecond)
			}
			window.Close(now)
			return 0
		},
	} {
		var window hedge.Window
		var covered time.Duration
		for index := range int(duration / packetInterval) {
			now := startTime.Add(time.Duration(index) * packetInterval)
			if covered += step(&window, now, index); window.IsOpen(now) {
				covered += packetInterval
			}
		}
		require.InEpsilon(t, duration/20, covered, 0.1, name)
	}
}

// mergeNumbers returns the sequence numbers relative to the first, and -1 for a dropped packet. A negative number follows a pause.
func mergeNumbers(firstNumber int, numbers ...int) (output []int) {
	var merger hedge.Merger
	for index, number := range numbers {
		header := rtp.Header{SSRC: uint32(7 + index), SequenceNumber: uint16(500 + 100*index)}
		if !merger.MergePacket(rtpstream.NewPacketID(uint64(firstNumber+max(number, -number))), &header, number < 0) || header.SSRC != 7 {
			output = append(output, -1)
		} else {
			output = append(output, int(header.SequenceNumber)-500)
		}
	}
	return output
}

func TestMergerDeliversEachPacketOnceWithItsOwnNumber(t *testing.T) {
	for _, firstNumber := range []int{0, 65_534, rtpstream.PacketNumberCount - 2} {
		require.Equal(t, []int{0, 1, 4, -1, 2, 3, -1, 5}, mergeNumbers(firstNumber, 0, 1, 4, 1, 2, 3, 4, 5))
		require.Equal(t, []int{0, 1, -1, 2, -1, 3}, mergeNumbers(firstNumber, 0, -50, 49, 51, 50, -52), "a pause leaves no gap")
		require.Equal(t, []int{0, 1, 2}, mergeNumbers(firstNumber, 0, 40_000, 40_001), "a long gap is closed")
		require.Equal(t, []int{0, 2000, -1, -1}, mergeNumbers(firstNumber, 0, 2000, 0, 1), "an old packet may be a duplicate")
	}
}

// listReportTimes delivers audio through the active replica until 1 s, and through the standby until standbyEnd. It returns milliseconds.
func listReportTimes(audioInterval, standbyEnd time.Duration) (times []int) {
	var monitor hedge.SilenceMonitor
	var pollAt time.Duration
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += packetInterval {
		now := startTime.Add(elapsed)
		if elapsed <= time.Second && elapsed%audioInterval == 0 && monitor.RecordActiveAudio(now) {
			pollAt = elapsed + hedge.SilenceTimeout
		}
		if elapsed > 1300*time.Millisecond && elapsed <= standbyEnd {
			monitor.RecordStandbyAudio(now)
		}
		if pollAt > 0 && elapsed >= pollAt {
			silence, timeout := monitor.Poll(now)
			if pollAt = elapsed + timeout; timeout == 0 {
				pollAt = 0
			}
			if silence > 0 {
				times = append(times, int(elapsed.Milliseconds()))
			}
		}
	}
	return times
}

func TestSilenceIsReportedWhileTheStandbyFillsIt(t *testing.T) {
	require.Equal(t, []int{1100, 1200, 1300, 1400}, listReportTimes(packetInterval, 0), "the speaker has stopped")
	times := listReportTimes(packetInterval, 2*time.Second)
	require.Equal(t, []int{1100, 2400, 14}, []int{times[0], times[len(times)-1], len(times)})
	require.Equal(t, 1160, listReportTimes(100*time.Millisecond, 0)[0], "long packets")
	require.Empty(t, listReportTimes(400*time.Millisecond, 0), "discontinuous transmission")
}

func TestReceiverAsksOnlyForTheOfferedCopiesThatTheMergerLacks(t *testing.T) {
	var merger hedge.Merger
	for _, number := range []uint64{100, 101, 103, 104} {
		merger.MergePacket(rtpstream.NewPacketID(number), &rtp.Header{}, false)
	}
	// The standby's sequence number 0 is the packet 100.
	now, receiver := time.Now(), rtpstream.NewReceiver(table.Stream{Codec: codec.Opus})
	receiver.Receive(now, rtpstream.Packet{Index: 6, RandomAccess: true})
	receiver.CancelRepairs(merger.ListNeedlessPackets(rtpstream.NewPacketID(106)))
	for _, index := range []uint64{2, 5} {
		require.True(t, receiver.IsRepairing())
		receiver.Receive(now, rtpstream.Packet{Index: index, RandomAccess: true})
	}
	require.False(t, receiver.IsRepairing())
	require.True(t, merger.MergePacket(rtpstream.NewPacketID(102), &rtp.Header{}, false))
}

func TestShortStallsLeaveTheWindowABudgetForAFailure(t *testing.T) {
	var window hedge.Window
	now := time.Unix(0, 0)
	for window.Open(now, 40*time.Millisecond); window.IsOpen(now); window.Open(now, 40*time.Millisecond) {
		now = now.Add(hedge.WindowDuration)
	}
	window.Open(now, 140*time.Millisecond)
	require.True(t, window.IsOpen(now))
}
