package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestGroupSeparatesAudioPackets(t *testing.T) {
	r := &room{clients: []*client{{ClientInfo: history.ClientInfo{Group: "class"}}}}
	r.countPackets(&track{isVideo: true}, 100, 10)
	r.countPackets(&track{}, 20, 2)
	r.measureGroup()
	merged := MergeResults([]Result{r.result, r.result})
	assert.Equal(t, PacketCounts{240, 24, 40, 4}, merged.Measurements.Groups["class"].PacketCounts)
}
