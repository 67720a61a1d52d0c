package report

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// A file of samples has the details of maxShardViolations per check, and a merged report of maxMergedViolations.
	maxShardViolations  = 8
	maxMergedViolations = 50
	// maxStartTimeDifference lets each generator's start time include the offset of its clock.
	maxStartTimeDifference = time.Minute
	warningPrefixWordCount = 4
)

// samplesFile is a Report with all that it was summarized from.
type samplesFile struct {
	Report        *Report
	Run           *history.Run
	Result        *checker.Result
	Samples       Samples
	DelaysByGroup map[string]distribution.Histogram
}

// WriteSamples writes the report with its raw samples, for MergeShards.
func (r *Report) WriteSamples(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	// readSamples derives the verdict again, and a merged report has no plot of packet counts.
	live, result, samples := *r, *r.result, r.Samples
	live.Verdict, samples.PacketCounts = Verdict{Failures: r.Failures}, nil
	result.Violations = limitViolations(result.Violations, maxShardViolations)
	compressor := gzip.NewWriter(file)
	err = json.NewEncoder(compressor).Encode(samplesFile{&live, r.run, &result, samples, samples.delaysByGroup})
	return errors.Join(err, compressor.Close(), file.Close())
}

func readSamples(path string) (Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	var content samplesFile
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&content)
	}
	if err != nil || content.Report == nil || content.Run == nil || content.Result == nil {
		return Report{}, errors.Join(fmt.Errorf("%s is not a file of samples", path), err)
	}
	r := *content.Report
	r.Verdict, r.Samples = NewVerdict(content.Run, content.Result), content.Samples
	r.Failures, r.Samples.delaysByGroup = content.Report.Failures, content.DelaysByGroup
	return r, nil
}

// limitViolations returns the first limit violations of each check. violations must be ordered by check.
func limitViolations(violations []checker.Violation, limit int) []checker.Violation {
	limited := []checker.Violation{}
	for index, violation := range violations {
		if index < limit || violations[index-limit].Check != violation.Check {
			limited = append(limited, violation)
		}
	}
	return limited
}

// MergeShards combines files of WriteSamples, from generators that ran side by side through the same node and
// store events, into the report of one run. Each unreadable file is one of the report's Failures, and so is a number of
// paths below expectedCount. It returns an error if no file is readable.
func MergeShards(paths []string, expectedCount int) (Report, error) {
	var shards []Report
	var readPaths, failures []string
	for _, path := range paths {
		shard, err := readSamples(path)
		if err != nil {
			failures = append(failures, "a generator is missing: "+err.Error())
			continue
		}
		if shards, readPaths = append(shards, shard), append(readPaths, path); shard.Generator.Schedule != shards[0].Generator.Schedule {
			return Report{}, fmt.Errorf("%s is from a scenario with another duration or other node and store events than %s", path, readPaths[0])
		}
		if difference := shard.Generator.StartTime.Sub(shards[0].Generator.StartTime).Abs(); difference > maxStartTimeDifference {
			return Report{}, fmt.Errorf("the start times of %s and %s differ by %s, expected at most %s", path, readPaths[0], difference, maxStartTimeDifference)
		}
	}
	if len(shards) == 0 {
		return Report{}, fmt.Errorf("no file of samples is readable: %s", strings.Join(failures, "; "))
	}
	if len(paths) < expectedCount {
		failures = append(failures, fmt.Sprintf("%d of %d generators have no file", expectedCount-len(paths), expectedCount))
	}
	merged := poolShards(readPaths, shards)
	merged.Failures = append(failures, merged.Failures...)
	merged.MissingCount = max(len(paths), expectedCount) - len(shards)
	return merged, nil
}

// poolShards differs from PoolReports because shards share their time and their faults, but not their memory.
func poolShards(paths []string, shards []Report) Report {
	for index := range shards {
		shards[index].label = paths[index]
	}
	merged := PoolReports(shards)
	merged.RunCount, merged.MeasuredSeconds, merged.FaultsInjected, merged.ClientRSSBytes = shards[0].RunCount, 0, 0, 0
	for index := range shards {
		shard := &shards[index]
		merged.ClientRSSBytes += shard.ClientRSSBytes
		merged.MeasuredSeconds = max(merged.MeasuredSeconds, shard.MeasuredSeconds)
		if shard.FaultsInjected >= merged.FaultsInjected {
			merged.FaultsInjected, merged.FaultsByAction = shard.FaultsInjected, shard.FaultsByAction
		}
	}
	merged.Violations = limitViolations(interleaveViolations(shards), maxMergedViolations)
	merged.Warnings = groupWarnings(shards)
	merged.Merge = summarizeMerge(paths, shards)
	return merged
}

// interleaveViolations orders the violations by check. Within one, each shard's first precedes any second.
func interleaveViolations(shards []Report) (violations []checker.Violation) {
	for rank := range maxShardViolations {
		for index := range shards {
			countsByCheck := map[int]int{}
			for _, violation := range shards[index].Violations {
				if countsByCheck[violation.Check]++; countsByCheck[violation.Check] == rank+1 {
					violation.Detail = shards[index].prefixLabel(violation.Detail)
					violations = append(violations, violation)
				}
			}
		}
	}
	slices.SortStableFunc(violations, func(a, b checker.Violation) int { return cmp.Compare(a.Check, b.Check) })
	return violations
}

// groupWarnings returns one line for the warnings that start with the same words, with the first as an example.
func groupWarnings(shards []Report) (lines []string) {
	var prefixes []string
	examplesByPrefix := map[string][]string{}
	for index := range shards {
		for _, warning := range shards[index].Warnings {
			words := strings.Fields(strings.TrimLeft(warning, "0123456789"))
			prefix := strings.Join(words[:min(len(words), warningPrefixWordCount)], " ")
			if examplesByPrefix[prefix] == nil {
				prefixes = append(prefixes, prefix)
			}
			examplesByPrefix[prefix] = append(examplesByPrefix[prefix], shards[index].prefixLabel(warning))
		}
	}
	for _, prefix := range prefixes {
		lines = append(lines, fmt.Sprintf("%d times, as in %s", len(examplesByPrefix[prefix]), examplesByPrefix[prefix][0]))
	}
	return lines
}
