package checker

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// checkLayerSwitches checks that a simulcast stream changes its layer only at a keyframe. On a lossy link or in an
// outage that keyframe may be incomplete, which counts as frozen video instead.
func (k *packetChecker) checkLayerSwitches(s *stream) {
	for i := 1; i < len(s.runs); i++ {
		previous, run := s.runs[i-1].Packets, s.runs[i].Packets
		paddedPeriod := interval{previous.LastSent, run.FirstArrival}.expand(observationMargin)
		if isUndecodableSwitch(previous, run) && !s.subscriber.Lossy && !s.track.publisher.Lossy && k.faultModel.isUninterrupted(s, paddedPeriod) {
			k.findings.reportViolation(checkPackets, s.subscriber, evidence{s.runs[i-1], s.runs[i]},
				"track %s changed from height %d to %d at frame %d, which is no keyframe", s.track.id, previous.Height, run.Height, run.First)
		}
	}
}

// isUndecodableSwitch reports whether run has another layer than previous, and does not start with a keyframe.
func isUndecodableSwitch(previous, run *history.PacketRun) bool {
	return previous.Height != run.Height && run.KeyframeArrival != run.FirstArrival
}

// LayerTimes has the time for which simulcast video played, by height.
type LayerTimes map[int]time.Duration

func (t *LayerTimes) add(other LayerTimes) {
	for height, duration := range other {
		if *t == nil {
			*t = LayerTimes{}
		}
		(*t)[height] += duration
	}
}
