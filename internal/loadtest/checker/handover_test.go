package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestLossInAPlannedRestartIsAViolationUnlessItMayHaveFallenBack(t *testing.T) {
	const short = 200 * time.Millisecond
	for name, test := range map[string]struct {
		action                       string
		connectTime, negotiationTime time.Duration
		hasStoreFault, isViolation   bool
	}{
		"timely restart":    {action: history.RestartNode, connectTime: short, negotiationTime: short, isViolation: true},
		"rolling restart":   {action: history.RollingRestart, connectTime: short, negotiationTime: short, isViolation: true},
		"crash":             {action: history.KillNode, connectTime: short, negotiationTime: short},
		"slow connection":   {action: history.RestartNode, connectTime: handoverConnectTimeout, negotiationTime: short},
		"slow negotiation":  {action: history.RestartNode, connectTime: short, negotiationTime: handoverNegotiationTimeout},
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

// sendStandbyHello uses the generation that the next sendResume takes.
func (m *member) sendStandbyHello(hello protocol.Hello) {
	m.record.RecordSent(m.generation+1, "ws://standby", protocol.ClientMessage{Hello: &hello})
}

func TestStandbyWithWithdrawnResumesNeitherWidensAnOutageNorHidesALoss(t *testing.T) {
	b := newBuilder(t)
	b.bob.sendStandbyHello(protocol.Hello{Standby: &protocol.StandbyRequest{Room: roomName}})
	for range 2 {
		b.bob.sendStandbyHello(protocol.Hello{Resume: &protocol.Resume{Room: roomName}})
		b.bob.record.RecordSent(b.bob.generation+1, "", protocol.ClientMessage{Withdraw: true})
		b.bob.dropPackets("microphone")
	}
	b.killOwner()
	b.advance(300 * time.Millisecond)
	b.resumeAll()
	result := b.finishRun()

	assert.Equal(t, 2, result.Checks[checkPackets-1].ViolationCount)
	assert.Equal(t, []int64{300, 0, 0, 0, 100}, convertToMilliseconds(result.Measurements.RestorePhases[history.KillNode][1][:]))
}

func TestRefusedStandbyDoesNotEndTheSession(t *testing.T) {
	b := newBuilder(t)
	b.bob.sendStandbyHello(protocol.Hello{Standby: &protocol.StandbyRequest{Room: roomName}})
	b.bob.record.RecordReceived(b.bob.generation+1, "", protocol.ServerMessage{Error: &protocol.Error{Code: protocol.CodeSessionNotFound}})
	assert.Empty(t, b.finishRun().Violations)
}
