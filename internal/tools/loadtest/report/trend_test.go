package report

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTrendShowsGrowthBehindOscillatingMemory(t *testing.T) {
	var result Report
	for index := range 2 * trendRowCount {
		node := NodeSample{
			ProcessSample{RSSBytes: int64(100+2*index+50*(index%2)) * bytesPerMiB, Descriptors: 30},
			&NodeStatus{Rooms: 1, Participants: 4, Goroutines: 20},
		}
		member := MemberSample{DatabaseBytes: 16 * bytesPerMiB, DiskBytes: int64(60+index) * bytesPerMiB}
		result.Series = append(result.Series, ClusterSample{
			Seconds: float64(10 * index), Nodes: []NodeSample{node, node, {}}, StoreMembers: []MemberSample{member, member},
		})
	}
	summary := result.FormatSummary()
	assert.Regexp(t, `from +0 s +2 +8 +60 +40 +252 +304 +16\.0 +61\n`, summary)
	assert.Regexp(t, `from +100 s +2 +8 +60 +40 +292 +344 +16\.0 +71\n`, summary)
}
