package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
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
		"slow negotiation":  {action: history.RestartNode, connectTime: short, negotiationTime: 2 * handoverNegotiationTimeout, isViolation: true},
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
	assert.Equal(t, []int64{300, 0, 0, 0, 100}, convertToMilliseconds(result.Measurements.NodeRestores[history.KillNode][1].Phases[:]))
}

func TestRefusedStandbyDoesNotEndTheSession(t *testing.T) {
	b := newBuilder(t)
	b.bob.sendStandbyHello(protocol.Hello{Standby: &protocol.StandbyRequest{Room: roomName}})
	b.bob.record.RecordReceived(b.bob.generation+1, "", protocol.ServerMessage{Error: &protocol.Error{Code: protocol.CodeSessionNotFound}})
	assert.Empty(t, b.finishRun().Violations)
}

// lateHandover is a move in which one client's first offer is answered late, and bob misses packets of
// alice's microphone. Its times count packet intervals from the claim.
type lateHandover struct {
	phase                     protocol.HandoverPhase
	lateIdentity              string
	replyAt, gapStart, gapEnd int
	expectedViolationCount    int
}

func (h lateHandover) runTest(t *testing.T) {
	h.assertViolations(t, true, h.expectedViolationCount)
	h.assertViolations(t, false, 1)
}

func (h lateHandover) assertViolations(t *testing.T, hasStoreFault bool, expectedCount int) {
	b := newBuilder(t)
	b.join(history.ClientInfo{Identity: "carol"})
	b.advance(3 * time.Second)
	b.recorder.StartFault(history.Fault{Action: history.RestartNode, Node: b.node.Name})
	if hasStoreFault {
		b.pauseStoreMember("store-0")()
	}
	b.moveRoom()
	b.handover = h.phase
	b.resumeAll()
	late := b.members[slices.IndexFunc(b.members, func(m *member) bool { return m.identity == h.lateIdentity })]
	late.sendOffer()
	for step := range max(h.replyAt, h.gapEnd) + 1 {
		if step == h.replyAt {
			late.receiveAnswer()
		}
		switch step {
		case h.gapStart:
			b.bob.droppedTrackID = "microphone"
		case h.gapEnd:
			b.bob.droppedTrackID = ""
		}
		b.advance(packetInterval)
	}
	result := b.finishRun()

	assert.Len(t, result.Violations, expectedCount)
	assert.Equal(t, expectedCount, result.Checks[checkPackets-1].ViolationCount)
	assert.EqualValues(t, h.gapEnd-h.gapStart, result.Measurements.PacketsLost)
}

func TestHandoverTimeoutExcusesOnlyTheGapOfALateNegotiationBesideAnotherFault(t *testing.T) {
	for name, h := range map[string]lateHandover{
		"late publisher":         {protocol.HandoverPrepare, "alice", 22, 18, 24, 0},
		"late subscriber":        {protocol.HandoverPrepare, "bob", 15, 13, 16, 0},
		"late third client":      {protocol.HandoverPrepare, "carol", 22, 18, 24, 1},
		"timely reply":           {protocol.HandoverPrepare, "alice", 9, 13, 15, 1},
		"move without handover":  {protocol.HandoverNone, "alice", 22, 18, 24, 1},
		"gap after the timeout":  {protocol.HandoverPrepare, "alice", 22, 22, 24, 1},
		"gap outlasts the reply": {protocol.HandoverPrepare, "alice", 12, 18, 50, 1},
	} {
		t.Run(name, h.runTest)
	}
}

func TestWelcomeMayAnswerAWithdrawnResumeOnlyIfItCanHaveCrossedTheWithdrawal(t *testing.T) {
	const long = settleTimeout + time.Second
	for name, test := range map[string]struct {
		delay                                  time.Duration
		isWithdrawn, isNodePaused, isViolation bool
	}{
		"recent withdrawal":             {delay: time.Second, isWithdrawn: true},
		"old withdrawal":                {delay: long, isWithdrawn: true, isViolation: true},
		"old withdrawal at paused node": {delay: long, isWithdrawn: true, isNodePaused: true},
		"old resume without withdrawal": {delay: long},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			b.bob.sendStandbyHello(protocol.Hello{Resume: &protocol.Resume{Room: roomName}})
			if test.isWithdrawn {
				b.bob.record.RecordSent(b.bob.generation+1, "", protocol.ClientMessage{Withdraw: true})
			}
			endPause := func() {}
			if test.isNodePaused {
				endPause = b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: "node-1"})
			}
			b.advance(test.delay)
			endPause()
			b.killOwner()
			b.alice.resume()
			b.alice.makeChange(protocol.ActionMute, "camera")
			events := b.events
			b.events = events[:len(events)-1]
			b.bob.reattach()
			b.events = events
			b.bob.deliverEvents()
			assert.Equal(t, test.isViolation, b.finishRun().Checks[checkOneOrder-1].ViolationCount > 0)
		})
	}
}
