package metrics

import (
	"context"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/store"
)

var metricName = regexp.MustCompile(`\b(rsfu|process)_\w+`)

func newMetrics() *Metrics {
	return New(func() Snapshot {
		return Snapshot{
			CertificateExpiries: map[string]time.Time{"host": {}}, RemoteRegions: []placement.Region{{Name: "west", RoundTrip: time.Millisecond}},
			Cell: cell.State{Name: "first"},
		}
	})
}

func scrapeMetrics(m *Metrics) string {
	return assert.HTTPBody(m.NewHandler().ServeHTTP, http.MethodGet, "/metrics", nil)
}

func readMetricNames(t *testing.T, path string) []string {
	t.Helper()
	text, err := os.ReadFile("../../../" + path)
	require.NoError(t, err)
	names := metricName.FindAllString(string(text), -1)
	require.NotEmpty(t, names, path)
	return names
}

func TestAlertsDashboardAndDocsNameOnlyExistingMetrics(t *testing.T) {
	existing := metricName.FindAllString(scrapeMetrics(newMetrics()), -1)
	// A store member exports its own metrics.
	existing = append(existing, readMetricNames(t, "internal/store/member/readiness.go")...)
	for _, path := range []string{"deploy/monitoring/alerts.yaml", "deploy/monitoring/dashboard.json", "docs/monitoring.md"} {
		assert.Subset(t, existing, readMetricNames(t, path), path)
	}
}

// PromQL's increase misses the increment that creates a series.
func TestTransitionsWithAnAlertStartAtZero(t *testing.T) {
	for _, kind := range []string{"webhook failed", "webhooks dropped"} {
		assert.Contains(t, scrapeMetrics(newMetrics()), `rsfu_transitions_total{kind="`+kind+`",reason=""} 0`)
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	documented := readMetricNames(t, "docs/monitoring.md")
	for _, match := range regexp.MustCompile(`# TYPE (rsfu_\w+)`).FindAllStringSubmatch(scrapeMetrics(newMetrics()), -1) {
		assert.Contains(t, documented, match[1])
	}
}

type failingStore struct {
	store.Store
	err error
}

func (s failingStore) Commit(context.Context, store.Commit) error { return s.err }

func TestOnlyAnUnknownOutcomeCountsAsAStoreError(t *testing.T) {
	m := newMetrics()
	for _, expected := range []error{nil, store.ErrFenced, context.DeadlineExceeded} {
		assert.Equal(t, expected, m.MeasureStore(failingStore{err: expected}).Commit(t.Context(), store.Commit{}))
	}
	assert.Contains(t, scrapeMetrics(m), `rsfu_store_duration_seconds_count{operation="commit"} 3`)
	assert.Contains(t, scrapeMetrics(m), `rsfu_store_errors_total{operation="commit"} 1`)
}
