package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestPauseAllowanceDoesNotGrowWithTheRun(t *testing.T) {
	invalidHistory{checks: []int{8}, detail: "was paused for 23s", build: func(b *builder) {
		b.advance(time.Minute)
		b.bob.pauseTrack("camera", 23*time.Second)
	}}.runTest(t)
}

func TestOnlyTheLossOfAMajorityIsAQuorumLoss(t *testing.T) {
	faults := []history.Fault{
		{StoreMember: "store-0", Start: 0, End: time.Minute}, {StoreMember: "store-1", Start: 20 * time.Second, End: 25 * time.Second},
	}
	for memberCount, expected := range map[int]intervalSet{
		1: {{0, time.Minute}},
		3: {{0, 0}, {20 * time.Second, 30 * time.Second}},
		5: {{0, 0}, {20 * time.Second, 20 * time.Second}},
	} {
		r := &room{run: &history.Run{Settings: history.Settings{StoreMemberCount: memberCount}}, faults: faults}
		_, quorumLosses := (&faultModel{room: r}).findDeadlineResets()
		assert.Equal(t, expected, quorumLosses, "%d members", memberCount)
	}
}
