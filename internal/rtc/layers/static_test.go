package layers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyframesOfOneLayerDoNotStallTheOthers(t *testing.T) {
	monitor := NewMonitor(2, true)
	monitor.AddSample(startTime, Sample{Level: Level{Spatial: 1}, StartsKeyframe: true})
	for second := range 10 {
		now := startTime.Add(time.Duration(second) * time.Second)
		monitor.AddSample(now, Sample{Timestamp: uint32(second), StartsKeyframe: true})
		monitor.AddSample(now, Sample{Timestamp: uint32(second)})
	}
	require.True(t, monitor.Layers[1].IsLive)
}

func TestLimitedLinkDemandsNoLayerOfUnknownBitrate(t *testing.T) {
	streams := []Stream{{Layers: NewMonitor(3, false).Layers}}
	Allocate(400e3, 0, streams)
	require.Zero(t, streams[0].Demand)
}
