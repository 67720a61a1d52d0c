package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

const progressInterval = 10 * time.Second

// measureWorkload runs load, and prints its progress and then the report.
func measureWorkload(ctx context.Context, load *workload, target *targetStore, output io.Writer) error {
	first, err := target.readSample(ctx)
	if err != nil {
		return err
	}
	load.meter.unknownCount.Store(0)
	load.meter.watchedRecordCount.Store(0)
	progressContext, stopProgress := context.WithCancel(ctx)
	var progress sync.WaitGroup
	progress.Go(func() { printProgress(progressContext, output, load.meter, target) })
	startTime := time.Now()
	err = load.run(ctx)
	elapsed := max(time.Since(startTime), load.options.Duration)
	stopProgress()
	progress.Wait()
	if err != nil {
		return err
	}
	last, err := target.readSample(ctx)
	if err != nil {
		return err
	}
	printLatencies(output, load.meter, elapsed)
	printTotals(output, load, first, last, elapsed)
	for i, member := range target.members {
		coreCount := (last.memberCPUTimes[i] - first.memberCPUTimes[i]).Seconds() / elapsed.Seconds()
		fmt.Fprintf(output, "%s: %.3f cores, peak RSS %d MiB\n", member.Name, coreCount, member.PeakRSS()>>20)
	}
	return nil
}

func printProgress(ctx context.Context, output io.Writer, m *meter, target *targetStore) {
	startTime := time.Now()
	for elapsed := progressInterval; sleep.For(ctx, time.Until(startTime.Add(elapsed))); elapsed += progressInterval {
		commitCount := m.summarizeLatency(operationCommit).Count
		if sample, err := target.readSample(ctx); err == nil {
			fmt.Fprintf(output, "%v: %d commits, %s\n", elapsed, commitCount, formatSize(sample))
		}
	}
}

func printLatencies(output io.Writer, m *meter, elapsed time.Duration) {
	fmt.Fprintf(output, "%-16s %10s %9s %9s %9s\n", "operation", "per second", "p50 ms", "p99 ms", "max ms")
	for _, kind := range operations {
		s := m.summarizeLatency(kind)
		fmt.Fprintf(output, "%-16s %10.0f %9.1f %9.1f %9.1f\n", kind, float64(s.Count)/elapsed.Seconds(), s.P50, s.P99, s.Max)
	}
}

func printTotals(output io.Writer, load *workload, first, last storeSample, elapsed time.Duration) {
	o, m := load.options, load.meter
	getCount := func(kind operation) float64 { return float64(m.summarizeLatency(kind).Count) }
	offeredRate := float64(o.CommitRate) + float64(o.Nodes*o.LeasesPerNode)/renewInterval.Seconds()
	achievedRate := (getCount(operationCommit) + getCount(operationRenewal)) / elapsed.Seconds()
	// A replacement is a deletion and a claim.
	groupCount := float64(last.roomTransactionCount-first.roomTransactionCount) - 2*getCount(operationReplacement)
	fmt.Fprintf(output, "commits and renewals per second: %.0f achieved, %.0f offered\n", achievedRate, offeredRate)
	fmt.Fprintf(output, "unknown outcomes: %d\n", m.unknownCount.Load())
	fmt.Fprintf(output, "mean group size: %.2f\n", getCount(operationCommit)/max(groupCount, 1))
	fmt.Fprintf(output, "Raft entries per second: %.0f\n", float64(last.raftEntryCount-first.raftEntryCount)/elapsed.Seconds())
	fmt.Fprintf(output, "watched records per second: %.0f\n", float64(m.watchedRecordCount.Load())/elapsed.Seconds())
	fmt.Fprintln(output, formatSize(last))
}

func formatSize(sample storeSample) string {
	return fmt.Sprintf("database %d MiB, of which %d MiB in use", sample.fileBytes>>20, sample.usedBytes>>20)
}
