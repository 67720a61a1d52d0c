package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPeriodsCountFromTheMeasuredPhase(t *testing.T) {
	r := &room{measured: interval{time.Minute, 2 * time.Minute}}
	for offset, expected := range map[time.Duration]int{-PeriodDuration - 1: -2, -1: -1, 0: 0, PeriodDuration - 1: 0, PeriodDuration: 1} {
		assert.Equal(t, expected, r.findPeriod(time.Minute+offset), "offset %v", offset)
	}
}

func TestMergedResultsPoolEachPeriod(t *testing.T) {
	first := Result{Measurements: Measurements{Periods: SamplesByPeriod{-1: {Join: []time.Duration{1}}, 0: {Ack: []time.Duration{2}}}}}
	second := Result{Measurements: Measurements{Periods: SamplesByPeriod{0: {Ack: []time.Duration{3}}}}}
	assert.Equal(t, SamplesByPeriod{-1: {Join: []time.Duration{1}}, 0: {Ack: []time.Duration{2, 3}}}, MergeResults([]Result{first, second}).Measurements.Periods)
}
