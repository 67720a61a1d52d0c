package runner

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"time"

	prometheus "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
)

// Names of the metrics that a sample uses, beside those in counterKeys.
const (
	claimsMetric     = "rsfu_room_claims_total"
	agentStepMetric  = "rsfu_agent_step_duration_seconds"
	agentQueueMetric = "rsfu_agent_queue_length"
)

// counterKeys has the key in report.ClusterSample.Counters to which a metric of a node or a store member adds.
var counterKeys = map[string]string{
	"rsfu_peer_dials_total":                         report.PeerDials,
	"rsfu_peer_sent_bytes_total":                    report.PeerBytes,
	"rsfu_peer_received_bytes_total":                report.PeerBytes,
	"etcd_network_client_grpc_sent_bytes_total":     report.StoreBytes,
	"etcd_network_client_grpc_received_bytes_total": report.StoreBytes,
}

// metricsClient gives up on a paused process long before the next sample.
var metricsClient = &http.Client{Timeout: 800 * time.Millisecond}

// scrape is the metrics of one run of a process, by name.
type scrape struct {
	pid      int
	families map[string]*prometheus.MetricFamily
}

// fetchMetrics returns nil if the process does not answer, as during a fault.
func fetchMetrics(ctx context.Context, baseURL string, pid int) *scrape {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/metrics", nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Accept-Encoding", "identity") // compression would cost the process CPU time
	response, err := metricsClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return &scrape{pid: pid, families: families}
}

// metricTotals sums the increases of all processes' counters, across restarts.
type metricTotals struct {
	// previous has the last values of each process, by the name of their series.
	previous      map[processRun]map[string]float64
	counters      map[string]float64
	movesByReason map[string]int
}

type processRun struct{ index, pid int }

// addScrapes takes one element per process, in a fixed order, and fills sample. The first call only sets the origin.
func (t *metricTotals) addScrapes(scrapes []*scrape, sample *report.ClusterSample) {
	isOrigin := t.previous == nil
	if isOrigin {
		*t = metricTotals{previous: map[processRun]map[string]float64{}, counters: map[string]float64{}, movesByReason: map[string]int{}}
	}
	for index, current := range scrapes {
		if current == nil {
			continue
		}
		run := processRun{index, current.pid}
		if t.previous[run] == nil {
			t.previous[run] = map[string]float64{}
		}
		t.addScrape(current, sample, func(series string, value float64) (increase float64) {
			if increase, t.previous[run][series] = value-t.previous[run][series], value; isOrigin {
				return 0
			}
			return increase
		})
	}
	sample.Counters, sample.MovesByReason = maps.Clone(t.counters), maps.Clone(t.movesByReason)
}

// increaseFunc records the value of a series, and returns its increase.
type increaseFunc func(series string, value float64) float64

func (t *metricTotals) addScrape(current *scrape, sample *report.ClusterSample, takeIncrease increaseFunc) {
	for name, key := range counterKeys {
		for _, metric := range current.families[name].GetMetric() {
			t.counters[key] += takeIncrease(fmt.Sprint(name, metric.GetLabel()), metric.GetCounter().GetValue())
		}
	}
	for _, metric := range current.families[claimsMetric].GetMetric() {
		reason := metric.GetLabel()[0].GetValue()
		if count := takeIncrease(claimsMetric+reason, metric.GetCounter().GetValue()); count > 0 && reason != string(store.ClaimCreate) {
			t.movesByReason[reason] += int(count)
		}
	}
	sample.LongestAgentStep = max(sample.LongestAgentStep, 1e3*findNewMaximum(current.families[agentStepMetric], takeIncrease))
	sample.LongestAgentQueue = max(sample.LongestAgentQueue, findNewMaximum(current.families[agentQueueMetric], takeIncrease))
}

// findNewMaximum returns the upper bound of the highest bucket of a histogram that has new observations. That of the
// last bucket is the sum of the new observations.
func findNewMaximum(family *prometheus.MetricFamily, takeIncrease increaseFunc) (maximum float64) {
	for _, metric := range family.GetMetric() {
		series, lowerCount := fmt.Sprint(family.GetName(), metric.GetLabel()), 0.0
		sum := takeIncrease(series, metric.GetHistogram().GetSampleSum())
		for _, bucket := range metric.GetHistogram().GetBucket() {
			bound := bucket.GetUpperBound()
			count := takeIncrease(fmt.Sprint(series, bound), float64(bucket.GetCumulativeCount()))
			if math.IsInf(bound, 1) {
				bound = sum
			}
			if count > lowerCount {
				maximum, lowerCount = max(maximum, bound), count
			}
		}
	}
	return maximum
}
