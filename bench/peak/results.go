package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// hostResult is what one host has recorded for one of its servers, or for its clients. samples is not empty.
type hostResult struct {
	role    role
	samples []usage
	moves   []move
}

// move is a claim of a room that had an owner.
type move struct {
	room, reason string
	seconds      float64
}

// readResults finds the hosts' results at any depth below root.
func readResults(root string) (results []hostResult, err error) {
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != usageFileName {
			return err
		}
		result, err := readHostResult(filepath.Dir(path))
		results = append(results, result)
		return err
	})
	if err == nil && len(results) == 0 {
		err = fmt.Errorf("%s has no file %s, expected the results of peak run", root, usageFileName)
	}
	return results, err
}

func readHostResult(directory string) (result hostResult, err error) {
	lines, err := readLines(filepath.Join(directory, usageFileName))
	if err != nil {
		return result, err
	}
	result.samples = make([]usage, len(lines))
	for index, line := range lines {
		if err := json.Unmarshal([]byte(line), &result.samples[index]); err != nil {
			return result, fmt.Errorf("%s, sample %d: %w", directory, index, err)
		}
	}
	if result.role = result.samples[0].Role; result.role != nodeRole {
		return result, nil
	}
	lines, err = readLines(filepath.Join(directory, "node.log.gz"))
	for _, line := range lines {
		var entry struct {
			Time              time.Time
			Msg, Room, Reason string
		}
		// A panic's lines are not JSON.
		if json.Unmarshal([]byte(line), &entry) == nil && entry.Msg == "room claimed" && entry.Reason != "create" {
			result.moves = append(result.moves, move{entry.Room, entry.Reason, entry.Time.Sub(result.samples[0].StartTime).Seconds()})
		}
	}
	return result, err
}

// readLines returns at least one line of a compressed file.
func readLines(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	text, err := io.ReadAll(reader)
	return strings.Split(strings.TrimSuffix(string(text), "\n"), "\n"), errors.Join(err, reader.Close())
}

// sumIncrease returns how much a counter rose from second `from` to second `to`. A counter that fell has restarted
// at 0, and a sample in which it is 0 has not read it.
func (r hostResult) sumIncrease(from, to float64, readCounter func(usage) float64) (increase float64) {
	previous := 0.0
	for _, sample := range r.samples {
		value := readCounter(sample)
		if value == 0 {
			continue
		}
		if value < previous {
			previous = 0
		}
		// A sample is taken just after its second.
		if sample.Seconds >= from+sampleMargin.Seconds() && sample.Seconds < to+sampleMargin.Seconds() {
			increase += value - previous
		}
		previous = value
	}
	return increase
}

// computeMeanGauge returns the mean of the samples from second `from` to second `to` in which a node has answered.
func computeMeanGauge(results []hostResult, from, to float64, readGauge func(usage) float64) float64 {
	var sum, sampleCount float64
	for _, result := range results {
		for _, sample := range result.samples {
			if sample.Seconds >= from && sample.Seconds < to && len(sample.Metrics) > 0 {
				sum, sampleCount = sum+readGauge(sample), sampleCount+1
			}
		}
	}
	return sum / max(sampleCount, 1)
}

// sumSeries returns a function that adds up the series whose names start with prefix.
func sumSeries(prefix string) func(usage) float64 {
	return func(sample usage) (sum float64) {
		for series, value := range sample.Metrics {
			if strings.HasPrefix(series, prefix) {
				sum += value
			}
		}
		return sum
	}
}

func filterByRole(results []hostResult, role role) []hostResult {
	return slices.DeleteFunc(slices.Clone(results), func(result hostResult) bool { return result.role != role })
}

// selectOnePerHost keeps the first result of each host, for the counters that its servers share.
func selectOnePerHost(results []hostResult) []hostResult {
	return slices.CompactFunc(slices.Clone(results), func(a, b hostResult) bool { return a.samples[0].Host == b.samples[0].Host })
}

// findSample returns the first sample from that second on, or the zero value.
func (r hostResult) findSample(seconds float64) usage {
	if index := slices.IndexFunc(r.samples, func(u usage) bool { return u.Seconds >= seconds }); index >= 0 {
		return r.samples[index]
	}
	return usage{}
}
