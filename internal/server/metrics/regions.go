package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wovenleaf/rsfu/internal/cluster/placement"
)

// addRegions takes the other regions. The label is not named region, because Prometheus often gives a target that one.
func (s sink) addRegions(regions []placement.Region) {
	for _, region := range regions {
		labels := []string{"remote_region", region.Name}
		s.addGauge("rsfu_region_lost", "1 while this node hears no heartbeat of another region.", encodeBool(region.IsLost()), labels...)
		if region.RoundTrip > 0 {
			description := newDescription("rsfu_region_round_trip_seconds", "Round trip of the heartbeats with another region, which includes up to 40 ms of waiting.", labels)
			s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, region.RoundTrip.Seconds())
		}
	}
}
