package quality_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestSummaryCoversEveryNodeAndTransport(t *testing.T) {
	var meter quality.Meter
	var summary quality.Summary
	addSamples := func(count int, nodeID uint32, measurement quality.Measurement) {
		for range count {
			measurement.Rating = meter.AddSample(measurement.Sample)
			summary.Add(measurement, nodeID)
		}
	}
	addSamples(5, 1, quality.Measurement{Sample: quality.Sample{RoundTripTime: 20 * time.Millisecond, Uplink: quality.Loss{ReceivedCount: 100}}, Limit: 900e3})
	addSamples(5, 2, quality.Measurement{Limit: 150e3, IsTCP: true, Sample: quality.Sample{
		RoundTripTime: 100 * time.Millisecond, Uplink: quality.Loss{LostCount: 1, ReceivedCount: 99}, VideoCount: 1, PausedCount: 1,
	}})
	require.Equal(t, quality.SummaryReport{
		MeasuredSeconds: 20, PoorSeconds: 8, SecondsByCause: map[protocol.QualityCause]uint64{protocol.CauseDownlinkBandwidth: 8},
		MeanRoundTripMs: 60, MaxRoundTripMs: 100, UplinkLoss: 0.005, MinLimitKbps: 150, VideoPausedSeconds: 10, TCPSeconds: 10, MoveCount: 1,
	}, summary.Describe())
}

func TestListFieldsHasEveryFieldOnce(t *testing.T) {
	var summary quality.Summary
	fields := map[*uint64]bool{}
	for _, field := range summary.ListFields() {
		fields[field] = true
	}
	require.Len(t, fields, int(reflect.TypeOf(summary).Size())/8)
}
