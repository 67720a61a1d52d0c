package metrics

import (
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
)

func (s sink) addMirror(counts mirror.Counts) {
	for kind, predictions := range map[string]mirror.Predictions{"audio": counts.Audio, "video": counts.Video} {
		for result, count := range map[string]uint64{"matched": predictions.Matched, "unknown": predictions.Unknown, "wrong": predictions.Wrong} {
			s.addCounter("rsfu_shadow_predictions_total", "Sampled packets of other nodes, by what this standby would have sent.", count, "kind", kind, "result", result)
		}
	}
	s.addCounter("rsfu_shadow_deferrals_total", "Changes of a stream that would have waited for the standby.", counts.Deferrals)
	s.addCounter("rsfu_shadow_deferred_milliseconds_total", "The sum of those waits.", uint64(counts.DeferredTime.Milliseconds()))
}
