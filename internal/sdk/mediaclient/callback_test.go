package mediaclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedSlowCallbacksCountInFull(t *testing.T) {
	const duration = 40 * time.Millisecond
	for interval, expected := range map[time.Duration]time.Duration{
		50 * time.Millisecond: maxCallbackDuration + 9*duration,
		time.Second:           10 * maxCallbackDuration,
	} {
		startTime := time.Now()
		r := reader{arrivedAt: startTime}
		for index := range time.Duration(10) {
			calledAt := startTime.Add(index * interval)
			r.recordCallback(calledAt, calledAt.Add(duration))
		}
		require.Equal(t, expected, r.arrivedAt.Sub(startTime))
	}
}
