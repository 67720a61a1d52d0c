package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	// healthCheckTimeout is how long a member whose disk hangs still reports that it is ready.
	healthCheckTimeout = 2 * time.Second
)

var errNoLeader = errors.New("the member has no leader")

// checkHealth fails unless the member can serve reads and writes now.
func (s *server) checkHealth(ctx context.Context) error {
	if s.Lead() == 0 {
		return errNoLeader
	}
	if alarms := s.Alarms(); len(alarms) > 0 {
		return fmt.Errorf("the store refuses writes because of the alarm %s", alarms[0].Alarm)
	}
	return s.waitUntilCurrent(ctx)
}

// waitUntilCurrent makes a linearizable read. That needs a leader with a majority, and waits until this member has
// written and applied every committed entry.
func (s *server) waitUntilCurrent(ctx context.Context) error {
	if s.Lead() == 0 {
		return errNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	err := s.LinearizableReadNotify(ctx)
	// The restart of another member causes an election, which cancels the read.
	for errors.Is(err, etcderrors.ErrLeaderChanged) {
		err = s.LinearizableReadNotify(ctx)
	}
	if err != nil {
		return fmt.Errorf("a linearizable read failed: %w", err)
	}
	return nil
}

// setReadiness records why the member is not ready, or that it is if reason is nil. It logs each change.
func (m *member) setReadiness(reason error) {
	var text string
	if reason != nil {
		text = reason.Error()
	}
	var previous Status
	m.updateStatus(func(s *Status) {
		previous = *s
		s.Ready, s.Reason, s.WaitsForAbsentMembers = reason == nil, text, errors.Is(reason, errMembersAbsent)
		s.waitsForLog = errors.Is(reason, errLogUnavailable)
	})
	switch {
	case text == previous.Reason:
	case reason == nil:
		m.logger.Info("store member ready", "address", m.config.AdvertisedAddress, "member_id", m.server.Load().MemberID().String())
	case previous.Ready:
		m.logger.Warn("store member not ready", "reason", text)
	default:
		m.logger.Info("store member waiting", "reason", text)
	}
}

// newMetricsHandler serves the member's readiness beside etcd's metrics.
func (m *member) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registerFlag := func(name, help string, isSet func(Status) bool) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if isSet(m.getStatus()) {
				return 1
			}
			return 0
		}))
	}
	registerFlag("rsfu_store_member_ready", "1 if the member can serve reads and writes now.",
		func(s Status) bool { return s.Ready })
	registerFlag("rsfu_store_member_waiting", "1 if the member may not vote until an absent member answers or an operator forces the start.",
		func(s Status) bool { return s.WaitsForAbsentMembers || s.waitsForLog })
	handler := promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, registry}, promhttp.HandlerOpts{})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if running := m.server.Load(); running != nil {
			running.resetQuotaMetric()
		}
		handler.ServeHTTP(w, r)
	})
}
