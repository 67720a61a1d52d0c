package result

import "slices"

// spread is the median and the range of one metric over several runs.
type spread struct {
	median, minimum, maximum float64
}

// series is a non-empty group of runs. Its methods expect the runs of one scenario on one server.
type series []Run

func (s series) getServer() string { return s[0].Server }

// isHealthy reports whether more than half of the runs had no problem.
func (s series) isHealthy() bool {
	healthyCount := 0
	for _, run := range s {
		if len(run.Problems) == 0 {
			healthyCount++
		}
	}
	return 2*healthyCount > len(s)
}

// computeSpread includes the unhealthy runs. found is false if no run has a value of metric.
func (s series) computeSpread(metric Metric) (_ spread, found bool) {
	var values []float64
	for _, run := range s {
		if value, found := run.Values[metric]; found {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return spread{}, false
	}
	slices.Sort(values)
	last := len(values) - 1
	return spread{median: (values[last/2] + values[len(values)/2]) / 2, minimum: values[0], maximum: values[last]}, true
}

// findBest returns the healthy candidate with the best median of the row's metric, or nil.
func (r row) findBest(candidates []series) (best series, bestMedian float64) {
	for _, candidate := range candidates {
		values, found := candidate.computeSpread(r.metric)
		if found && candidate.isHealthy() && (best == nil || r.computeAdvantage(values.median, bestMedian) > 1) {
			best, bestMedian = candidate, values.median
		}
	}
	return best, bestMedian
}

// computeAdvantage returns the factor by which value is better than baseline. It is 0 or +Inf if
// exactly one of them is 0.
func (r row) computeAdvantage(value, baseline float64) float64 {
	switch {
	case value == baseline:
		return 1
	case r.ranking == higherIsBetter:
		return value / baseline
	default:
		return baseline / value
	}
}

// groupRuns splits runs by key, in the order in which the keys first appear.
func groupRuns(runs []Run, getKey func(Run) string) (groups []series) {
	for _, run := range runs {
		index := slices.IndexFunc(groups, func(group series) bool { return getKey(group[0]) == getKey(run) })
		if index < 0 {
			groups = append(groups, series{run})
		} else {
			groups[index] = append(groups[index], run)
		}
	}
	return groups
}
