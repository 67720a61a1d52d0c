// Package distribution summarizes durations by their percentiles.
package distribution

import (
	"encoding/json"
	"math/bits"
	"slices"
	"time"
)

// Summary describes samples in milliseconds. Percentiles use the nearest rank.
type Summary struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Summarize returns the exact summary of samples.
func Summarize(samples []time.Duration) Summary {
	sorted := slices.Sorted(slices.Values(samples))
	return summarizeRanks(uint64(len(sorted)), func(rank uint64) time.Duration { return sorted[rank-1] })
}

// ConvertToMilliseconds truncates duration to whole microseconds.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// summarizeRanks calls findSample with ranks from 1 to count.
func summarizeRanks(count uint64, findSample func(rank uint64) time.Duration) Summary {
	if count == 0 {
		return Summary{}
	}
	findPercentile := func(percent uint64) float64 {
		return ConvertToMilliseconds(findSample((count*percent + 99) / 100))
	}
	return Summary{Count: count, P50: findPercentile(50), P99: findPercentile(99), Max: findPercentile(100)}
}

// mantissaBits gives each power of two 64 buckets.
const mantissaBits = 6

// Histogram counts samples in logarithmic buckets of microseconds. Its percentiles are at most 1.6%
// too high, and its maximum is exact. The zero value is empty. It is not safe for concurrent use:
// each producer keeps its own, and the reader merges them.
type Histogram struct {
	buckets []uint64
	count   uint64
	maximum time.Duration
}

// Add counts one sample. A negative one counts as 0.
func (h *Histogram) Add(sample time.Duration) {
	microseconds := uint64(max(sample.Microseconds(), 0))
	exponent := max(bits.Len64(microseconds)-mantissaBits-1, 0)
	h.addToBucket(exponent<<mantissaBits+int(microseconds>>exponent), 1)
	h.maximum = max(h.maximum, sample)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	for index, count := range slices.Backward(other.buckets) {
		h.addToBucket(index, count)
	}
	h.maximum = max(h.maximum, other.maximum)
}

// Summarize returns the summary of the samples.
func (h *Histogram) Summarize() Summary {
	return summarizeRanks(h.count, h.findSample)
}

// encodedHistogram is the JSON form of a Histogram.
type encodedHistogram struct {
	Buckets []uint64
	Maximum time.Duration
}

// MarshalJSON encodes all samples.
func (h Histogram) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedHistogram{h.buckets, h.maximum})
}

// UnmarshalJSON replaces the samples with those that MarshalJSON encoded.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var encoded encodedHistogram
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*h = Histogram{}
	h.Merge(&Histogram{buckets: encoded.Buckets, maximum: encoded.Maximum})
	return nil
}

func (h *Histogram) addToBucket(index int, count uint64) {
	if missing := index + 1 - len(h.buckets); missing > 0 {
		h.buckets = append(h.buckets, make([]uint64, missing)...)
	}
	h.buckets[index] += count
	h.count += count
}

// findSample returns the upper bound of the bucket that holds the sample of that rank.
func (h *Histogram) findSample(rank uint64) time.Duration {
	index := 0
	for ; rank > h.buckets[index]; index++ {
		rank -= h.buckets[index]
	}
	exponent := max(index>>mantissaBits-1, 0)
	mantissa := index - exponent<<mantissaBits
	return min(time.Duration((mantissa+1)<<exponent-1)*time.Microsecond, h.maximum)
}
