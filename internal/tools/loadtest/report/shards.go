package report

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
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
	compressor := gzip.NewWriter(file)
	err = json.NewEncoder(compressor).Encode(samplesFile{r, r.run, r.result, r.Samples, r.Samples.delaysByGroup})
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

// MergeShards combines one or more files of WriteSamples, from generators that ran side by side, into
// the report of one run.
func MergeShards(paths []string) (Report, error) {
	shards := make([]Report, len(paths))
	for index, path := range paths {
		var err error
		if shards[index], err = readSamples(path); err != nil {
			return Report{}, err
		}
		if shard, first := &shards[index], &shards[0]; shard.run.Settings != first.run.Settings || len(shard.Nodes) != len(first.Nodes) {
			return Report{}, fmt.Errorf("%s is from another scenario, seed or cluster than %s", path, paths[0])
		}
	}
	merged := PoolReports(shards)
	// The shards share their time and their faults, but not their memory.
	merged.RunCount, merged.MeasuredSeconds = shards[0].RunCount, shards[0].MeasuredSeconds
	merged.FaultsInjected, merged.FaultsByAction = shards[0].FaultsInjected, shards[0].FaultsByAction
	merged.ClientRSSBytes = 0
	for index := range shards {
		merged.ClientRSSBytes += shards[index].ClientRSSBytes
	}
	return merged, nil
}
