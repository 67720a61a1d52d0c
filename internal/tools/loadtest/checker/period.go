package checker

import (
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// PeriodDuration is the length of the periods by which the times of joins and acknowledgements are grouped.
	PeriodDuration = 5 * time.Second
	// periodResolution keeps the files of samples small.
	periodResolution = 100 * time.Microsecond
)

// PeriodSamples has the times of the joins and requests that began in one period.
type PeriodSamples struct {
	Join, Ack []time.Duration
}

// SamplesByPeriod is keyed by the index of the period. Period 0 starts with the measured phase.
type SamplesByPeriod map[int]PeriodSamples

func (s *SamplesByPeriod) add(index int, added PeriodSamples) {
	if *s == nil {
		*s = SamplesByPeriod{}
	}
	(*s)[index] = PeriodSamples{append((*s)[index].Join, added.Join...), append((*s)[index].Ack, added.Ack...)}
}

func (s *SamplesByPeriod) merge(other SamplesByPeriod) {
	for index, samples := range other {
		s.add(index, samples)
	}
}

// measurePeriods takes the result of c.findJoinEnd.
func (k *meter) measurePeriods(c *client, joinEnd history.Time) {
	periods := &k.findings.result.Measurements.Periods
	if joinEnd < c.end {
		periods.add(k.room.findPeriod(c.joinCall.Time), PeriodSamples{Join: []time.Duration{(joinEnd - c.joinCall.Time).Round(periodResolution)}})
	}
	for _, q := range c.listAcknowledged(intervalSet{{0, never}}) {
		periods.add(k.room.findPeriod(q.requested.Time), PeriodSamples{Ack: []time.Duration{(q.completed.Time - q.requested.Time).Round(periodResolution)}})
	}
}

func (r *room) findPeriod(at history.Time) int {
	return int(math.Floor(float64(at-r.measured.start) / float64(PeriodDuration)))
}
