package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestLossInAPlannedRestartIsAViolationUnlessAnotherFaultOverlaps(t *testing.T) {
	const short = 200 * time.Millisecond
	for name, test := range map[string]struct {
		action                       string
		connectTime, negotiationTime time.Duration
		hasStoreFault, isViolation   bool
	}{
		"timely restart":    {action: history.RestartNode, connectTime: short, negotiationTime: short, isViolation: true},
		"rolling restart":   {action: history.RollingRestart, connectTime: short, negotiationTime: short, isViolation: true},
		"crash":             {action: history.KillNode, connectTime: short, negotiationTime: short},
		"slow connection":   {action: history.RestartNode, connectTime: 3 * time.Second, negotiationTime: short, isViolation: true},
		"slow negotiation":  {action: history.RestartNode, connectTime: short, negotiationTime: 2 * time.Second, isViolation: true},
		"overlapping fault": {action: history.RestartNode, connectTime: short, negotiationTime: short, hasStoreFault: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			b.recorder.StartFault(history.Fault{Action: test.action, Node: b.node.Name})
			if test.hasStoreFault {
				b.pauseStoreMember("store-0")()
			}
			b.advance(test.connectTime)
			b.moveRoom()
			b.alice.resume()
			b.advance(test.negotiationTime)
			b.bob.resume()
			result := b.finishRun()

			assert.Equal(t, test.isViolation, result.Checks[checkPackets-1].ViolationCount > 0)
			assert.EqualValues(t, 3*test.negotiationTime/packetInterval, result.Measurements.PacketsLost)
		})
	}
}

func TestSlowLinkDoesNotExemptAHandover(t *testing.T) {
	for _, rtt := range []time.Duration{0, 400 * time.Millisecond} {
		b := newBuilder(t)
		b.join(history.ClientInfo{Identity: "carol", RTT: rtt})
		b.advance(3 * time.Second)
		b.recorder.StartFault(history.Fault{Action: history.RestartNode, Node: b.node.Name})
		b.moveRoom()
		b.advance(2 * packetInterval)
		b.resumeAll()
		assert.Positive(t, b.finishRun().Checks[checkPackets-1].ViolationCount, "RTT %v", rtt)
	}
}
