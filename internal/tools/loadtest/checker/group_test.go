package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestGroupSeparatesAudioPackets(t *testing.T) {
	r := &room{clients: []*client{{ClientInfo: history.ClientInfo{Group: "class"}}}}
	f := &findings{room: r}
	f.countPackets(&track{isVideo: true}, 100, 10)
	f.countPackets(&track{}, 20, 2)
	(&meter{room: r, findings: f}).measureGroup()
	merged := MergeResults([]Result{f.result, f.result})
	assert.Equal(t, PacketCounts{240, 24, 40, 4}, merged.Measurements.Groups["class"].PacketCounts)
}
