package promises_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

const maxReportCount = 5

// findings is the result of an audit.
type findings struct {
	// counts has the cases by name, and violationCounts the violations by rule.
	counts, violationCounts map[string]int
	// reports describes the first maxReportCount violations of each rule.
	reports []string
}

func newFindings() findings {
	return findings{counts: map[string]int{}, violationCounts: map[string]int{}}
}

func (f *findings) reportViolation(rule string, subject fmt.Stringer, format string, arguments ...any) {
	if f.violationCounts[rule]++; f.violationCounts[rule] <= maxReportCount {
		f.reports = append(f.reports, fmt.Sprintf("%s: %v: %s", rule, subject, fmt.Sprintf(format, arguments...)))
	}
}

func (f *findings) assertNoViolation(t *testing.T, auditName string) {
	for _, name := range slices.Sorted(maps.Keys(f.counts)) {
		t.Logf("%s: %8d %s", auditName, f.counts[name], name)
	}
	for _, report := range f.reports {
		t.Error(report)
	}
	assert.Empty(t, f.violationCounts, "violations in the audit of the %s", auditName)
}
