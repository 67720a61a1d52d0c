package faults_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/runner"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestObserverLeavesAfterTheAuditOfItsRoom(t *testing.T) {
	t.Parallel()
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	result, err := runner.Run(t.Context(), parseSmallScenario(t, ""), runner.Options{
		ServerBinary: binary, Workers: newWorkerOptions(binary), HistoryDirectory: directory, Progress: t.Output(),
	})
	require.NoError(t, err)
	assert.Empty(t, result.Violations)

	run, err := history.ReadRun(directory)
	require.NoError(t, err)
	records, err := history.ReadRoom(directory, run, 0)
	require.NoError(t, err)
	auditIndex := slices.IndexFunc(records, func(record history.Record) bool { return record.Kind == history.KindAudit })
	endIndex := slices.IndexFunc(records, func(record history.Record) bool { return record.State == history.StateEnded })
	assert.Len(t, records[auditIndex].Audit.Participants, 3, "two participants and the observer")
	assert.Greater(t, endIndex, auditIndex)
}

// cancelingWriter calls cancel when a progress line contains step.
type cancelingWriter struct {
	step   string
	cancel context.CancelFunc
}

func (w cancelingWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.step)) {
		w.cancel()
	}
	return len(line), nil
}

// runUntilStep interrupts a run without a history directory, and returns its report and the kept history.
func runUntilStep(t *testing.T, step string) (result report.Report, historyDirectory string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	binary := clustertest.BuildBinary(t)
	options := runner.Options{ServerBinary: binary, Workers: newWorkerOptions(binary), Progress: cancelingWriter{step, cancel}}
	result, err := runner.RunSeries(ctx, parseSmallScenario(t, ""), options, 2, t.Output())
	require.ErrorIs(t, err, report.ErrIncomplete)
	_, historyDirectory, isKept := strings.Cut(strings.Join(result.Warnings, "\n"), "is kept in ")
	require.True(t, isKept)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(historyDirectory)) })

	assert.Equal(t, 1, result.RunCount)
	assert.NotEmpty(t, result.Series)
	assert.NotZero(t, result.Delay.Count)
	assert.Contains(t, result.FormatSummary(), "INCOMPLETE: seed 1: context canceled")
	page, err := result.FormatHTML()
	require.NoError(t, err)
	assert.Contains(t, string(page), "context canceled")
	return result, historyDirectory
}

func TestRunWithoutItsAuditMakesTheOtherChecks(t *testing.T) {
	t.Parallel()
	result, directory := runUntilStep(t, "Auditing the rooms")
	assert.Contains(t, result.FormatSummary(), "the audit is missing for 2 of 2 rooms, so checks 2, 9, 10 and 11")
	assert.Empty(t, result.Violations)
	assert.EqualValues(t, 4, result.Join.Count)

	verdict, err := runner.CheckHistory(directory)
	require.ErrorIs(t, err, report.ErrIncomplete)
	assert.Equal(t, result.Checks, verdict.Checks)
}

func TestRunWithoutItsQuietPeriodKeepsItsMeasurements(t *testing.T) {
	t.Parallel()
	result, directory := runUntilStep(t, "Ending all faults")
	assert.Contains(t, result.FormatSummary(), "no check was made")
	assert.NotContains(t, result.FormatSummary(), "HELD")
	assert.FileExists(t, directory+"/run.json")
}
