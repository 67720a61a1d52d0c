package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestMissedDeadlineIsAViolation(t *testing.T) {
	for name, h := range map[string]invalidHistory{
		"late resume": {checks: []int{3}, detail: "served again only 19s after kill_node", build: func(b *builder) {
			b.killOwner()
			b.advance(19 * time.Second)
			b.resumeAll()
		}},
		"resume after a crash alone": {checks: []int{3}, detail: "served again only 3s after kill_node", build: func(b *builder) {
			b.killOwner()
			b.advance(3 * time.Second)
			b.resumeAll()
		}},
		"paused owner keeps its room beside a paused member": {checks: []int{3}, detail: "only 6s after pause_node", build: func(b *builder) {
			defer b.pauseStoreMember("store-0")()
			defer b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: b.node.Name})()
			b.advance(6 * time.Second)
		}},
		"late keyframe": {checks: []int{3}, detail: "no usable media for 5.1s", build: func(b *builder) {
			b.resumeWithoutKeyframe()
			b.advance(2 * time.Second)
			b.setKeyframeRequests(true)
		}},
		"chain of offers after a collision": {checks: []int{15}, detail: "was unsettled for 6s", build: func(b *builder) {
			b.crossOffers()
			b.alice.rollBackOffer()
			b.alice.sendAnswer()
			for range 6 {
				b.advance(time.Second)
				b.alice.receiveAnswerAndOfferAgain()
			}
			b.alice.receiveAnswer()
		}},
	} {
		t.Run(name, h.runTest)
	}
}

func TestNeedlessPauseAfterAFaultLeavesTheParticipantUnrecovered(t *testing.T) {
	for kbps, expectedCount := range map[float64]int{smallLinkKbps: 0, largeLinkKbps: 1} {
		b := newBuilder(t)
		carol := b.joinWithDownlink(kbps)
		b.killOwner()
		b.resumeAll()
		carol.startPause("camera")
		measurements := b.finishRun().Measurements

		assert.Equal(t, expectedCount, measurements.UnrecoveredParticipants)
		assert.Len(t, measurements.Restore[history.KillNode], 3-expectedCount)
	}
}

func TestDeadlineStartsAgainWhenTheStoreHasAQuorum(t *testing.T) {
	b := newBuilder(t)
	endFirst, endSecond := b.pauseStoreMember("store-0"), b.pauseStoreMember("store-1")
	b.killOwner()
	b.advance(10 * time.Second)
	endFirst()
	endSecond()
	b.advance(4 * time.Second)
	b.resumeAll()
	result := b.finishRun()

	assert.Empty(t, result.Violations)
	assert.Equal(t, 2+3, result.Exemptions[exemptLateRestore], "sessions and streams")
}

func TestCrashBesideAnotherFaultHasTheLongerDeadline(t *testing.T) {
	b := newBuilder(t)
	endPause := b.pauseStoreMember("store-0")
	b.killOwner()
	b.advance(3 * time.Second)
	endPause()
	b.resumeAll()
	assert.Empty(t, b.finishRun().Violations)
}

func TestNoRestoreIsDueWhileEveryNodeHasAFault(t *testing.T) {
	r := &room{run: &history.Run{Settings: history.Settings{NodeCount: 2}}, faults: []history.Fault{
		{Node: "node-0", Start: 1, End: 20}, {Node: "node-1", Start: 5, End: 30},
	}}
	resets, _ := (&faultModel{room: r}).findDeadlineResets()
	assert.Equal(t, intervalSet{{1, 1}, {5, 20}}, resets)
}
