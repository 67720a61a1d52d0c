package layers

import "time"

// GetSentLayer returns what m knows of a layer. One that the publisher has been told to omit is not live.
func (m *Monitor) GetSentLayer(spatial uint8) Layer {
	layer := m.Layers[spatial]
	layer.IsLive = layer.IsLive && !m.omitted.Contains(spatial)
	return layer
}

// RestoreLayer takes the result of another Monitor's GetSentLayer, because a height comes only with a keyframe.
func (m *Monitor) RestoreLayer(now time.Time, spatial uint8, layer Layer) {
	m.Layers[spatial], m.states[spatial] = layer, layerState{hasHeight: layer.Height != 0, isMeasured: layer.IsLive, windowStartedAt: now}
	if layer.Height != 0 {
		m.estimateLayers(int(spatial))
	}
}

// RestartWindow discards the bytes of a layer since its last measurement.
func (m *Monitor) RestartWindow(now time.Time, spatial uint8) {
	m.states[spatial].windowStartedAt, m.states[spatial].byteCounts = now, [FullFrameRate + 1]int{}
}
