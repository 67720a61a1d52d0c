// Package metrics defines a node's Prometheus metrics. Every label has a fixed set of values; none
// names a room or a participant.
package metrics

import (
	"cmp"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// Metrics are the metrics of one incarnation.
type Metrics struct {
	roomFailures, suspicions              prometheus.Counter
	movableRooms                          prometheus.Gauge
	registry                              *prometheus.Registry
	claims, transitions, storeErrors      *prometheus.CounterVec
	messages                              *prometheus.CounterVec
	storeDurations                        *prometheus.HistogramVec
	agentStepDurations, agentQueueLengths prometheus.Histogram
}

// New returns metrics that call takeSnapshot at each scrape.
func New(takeSnapshot func() Snapshot) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(snapshotCollector(takeSnapshot), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := &Metrics{
		registry:     registry,
		roomFailures: newCounters("rsfu_room_failures_total", "Rooms that stopped with a panic or an unreadable log.").WithLabelValues(),
		suspicions:   newCounters("rsfu_node_suspicions_total", "Times that this node suspected another by its heartbeats.").WithLabelValues(),
		claims:       newCounters("rsfu_room_claims_total", "Rooms that this node claimed.", "reason"),
		transitions:  newCounters("rsfu_transitions_total", "Session and room transitions, by their log message.", "kind", "reason"),
		messages:     newCounters("rsfu_messages_total", "Messages and attribute changes that the rooms of this node accepted or rejected.", "kind", "result"),
		storeErrors:  newCounters("rsfu_store_errors_total", "Store operations whose outcome is unknown.", "operation"),
		movableRooms: factory.NewGauge(prometheus.GaugeOpts{
			Name: "rsfu_movable_rooms", Help: "Rooms whose transports this node, as their standby, could continue now.",
		}),
		storeDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "rsfu_store_duration_seconds", Help: "Latency of store operations, failed ones included.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}, []string{"operation"}),
		agentStepDurations: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "rsfu_agent_step_duration_seconds", Help: "Duration of the steps of the node's cluster agent.",
			Buckets: []float64{0.0001, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1},
		}),
		agentQueueLengths: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "rsfu_agent_queue_length", Help: "Inputs that waited for the cluster agent at the start of each step.",
			Buckets: prometheus.ExponentialBuckets(1, 4, 8),
		}),
	}
	m.createSeries()
	return m
}

// createSeries starts the series of rare events at 0, because increase() misses the first sample.
func (m *Metrics) createSeries() {
	for _, reason := range []store.ClaimReason{
		store.ClaimCreate, store.ClaimLapse, store.ClaimCrash, store.ClaimSuspected, store.ClaimUnreachable,
		store.ClaimHandover, store.ClaimRebalance, store.ClaimOrphan, store.ClaimReclaim, store.ClaimIsolated, store.ClaimEvacuation,
		store.ClaimRegionLost, store.ClaimReturn,
	} {
		m.claims.WithLabelValues(string(reason))
	}
	m.transitions.WithLabelValues(string(replica.TransitionSessionEnded), string(protocol.CodeSessionExpired))
	m.transitions.WithLabelValues(string(replica.TransitionWebhookFailed), "")
	m.transitions.WithLabelValues(string(replica.TransitionWebhooksDropped), "")
	for _, code := range []protocol.ErrorCode{protocol.CodeHistoryFull, protocol.CodeStoreFull} {
		m.messages.WithLabelValues("durable", string(code))
	}
	for _, operation := range []string{operationClaim, operationCommit, operationRenewal} {
		m.storeErrors.WithLabelValues(operation)
		m.storeDurations.WithLabelValues(operation)
	}
}

// NewHandler returns the handler of /metrics.
func (m *Metrics) NewHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

// CountClaim records that the node started a room.
func (m *Metrics) CountClaim(reason store.ClaimReason) {
	m.claims.WithLabelValues(string(reason)).Inc()
}

// RecordAgentStep records a step of the cluster.Agent, before which queueLength inputs had waited.
func (m *Metrics) RecordAgentStep(duration time.Duration, queueLength int) {
	m.agentStepDurations.Observe(duration.Seconds())
	m.agentQueueLengths.Observe(float64(queueLength))
}

// RecordMovability takes the replica.Report.CanMove of one replica, before and after a change.
func (m *Metrics) RecordMovability(couldMove, canMove bool) {
	if canMove && !couldMove {
		m.movableRooms.Inc()
	} else if couldMove && !canMove {
		m.movableRooms.Dec()
	}
}

// CountSuspicion records that the node suspected another.
func (m *Metrics) CountSuspicion() {
	m.suspicions.Inc()
}

// CountRoomFailure records that a room stopped with an error.
func (m *Metrics) CountRoomFailure() {
	m.roomFailures.Inc()
}

// CountMessages records results.
func (m *Metrics) CountMessages(results []replica.MessageResult) {
	for _, result := range results {
		m.messages.WithLabelValues(string(result.Kind), cmp.Or(string(result.Rejection), "accepted")).Inc()
	}
}

// CountTransition records transition.
func (m *Metrics) CountTransition(transition replica.Transition) {
	m.transitions.WithLabelValues(string(transition.Kind), transition.Reason).Inc()
}
