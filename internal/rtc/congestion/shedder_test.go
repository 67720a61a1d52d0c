package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// timedBatch has times in milliseconds. wait ends at start.
type timedBatch struct{ start, wait, duration time.Duration }

func recordBatches(shedder *Shedder, batches ...timedBatch) {
	for _, batch := range batches {
		start := startTime.Add(batch.start * time.Millisecond)
		shedder.RecordWait(start, batch.wait*time.Millisecond, func() time.Duration { return batch.start * time.Millisecond })
		shedder.RecordBatch(start.Add(batch.duration*time.Millisecond), (batch.wait+batch.duration)*time.Millisecond)
	}
}

func TestShedderActsBeforeAGrowingWaitReachesASecond(t *testing.T) {
	for name, test := range map[string]struct {
		batches       []timedBatch
		expectedCount int
	}{
		"a survivor of two-core-crash": {[]timedBatch{{0, 5, 5}, {60, 57, 62}, {410, 344, 116}, {1230, 817, 338}}, 0},
		"one stall delays two batches": {[]timedBatch{{0, 5, 1}, {2000, 2000, 5}, {2010, 2005, 5}, {2020, 10, 1}}, 24},
		"a stall's backlog shrinks":    {[]timedBatch{{0, 5, 1}, {2000, 2000, 400}, {2800, 800, 100}, {3100, 300, 30}, {3150, 30, 5}}, 24},
		"two stalls":                   {[]timedBatch{{0, 5, 1}, {300, 300, 5}, {310, 10, 1}, {720, 400, 5}}, 24},
	} {
		var shedder Shedder
		recordBatches(&shedder, test.batches...)
		require.Equal(t, test.expectedCount, shedder.LimitCount(24), name)
	}
}

func TestShedderDistinguishesConsecutiveStallsFromOverload(t *testing.T) {
	for cpuMilliseconds, isOverload := range map[int]bool{0: false, 40: false, 209: false, 210: true, 840: true} {
		var shedder Shedder
		shedder.RecordWait(startTime, 300*time.Millisecond, func() time.Duration { return time.Hour })
		isSaturated := shedder.RecordWait(startTime.Add(420*time.Millisecond), 400*time.Millisecond,
			func() time.Duration { return time.Hour + time.Duration(cpuMilliseconds)*time.Millisecond })
		require.Equal(t, isOverload, isSaturated, "%d ms of CPU time in 420 ms", cpuMilliseconds)
		require.Equal(t, isOverload, shedder.IsShedding())
	}
}

func TestShedderDropsAudioOnlyIfSheddingVideoIsNotEnough(t *testing.T) {
	var shedder Shedder
	recordBatches(&shedder, timedBatch{0, 900, 100}, timedBatch{1000, 900, 100}, timedBatch{2000, 900, 100}, timedBatch{3000, 900, 100})
	require.Zero(t, shedder.LimitCount(24))
	require.False(t, shedder.IsTooLate(maxAudioDelay), "the first batch without video")
	recordBatches(&shedder, timedBatch{4000, 900, 100})
	require.True(t, shedder.IsTooLate(maxAudioDelay))
	recordBatches(&shedder, timedBatch{4200, 100, 10})
	require.False(t, shedder.IsTooLate(maxAudioDelay), "a stall after the backlog has ended")
}
