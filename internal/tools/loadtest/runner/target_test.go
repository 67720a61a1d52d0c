package runner

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fakeProcess models the effect of signals and counts the faults recorded against it.
type fakeProcess struct {
	process
	isDead, isPaused            bool
	waitUntilReady              func() error
	faultCount, endedFaultCount int
}

func (p *fakeProcess) Kill()           { p.isDead, p.isPaused = true, false }
func (p *fakeProcess) Pause()          { p.isPaused = true }
func (p *fakeProcess) Resume()         { p.isPaused = false }
func (p *fakeProcess) IsRunning() bool { return !p.isDead }

func (p *fakeProcess) Start(context.Context) error {
	p.isDead = false
	return p.waitUntilReady()
}

func (p *fakeProcess) startFault() func() {
	p.faultCount++
	return func() { p.endedFaultCount++ }
}

func newFakeTarget() (*target, *fakeProcess) {
	fake := &fakeProcess{waitUntilReady: func() error { return nil }}
	return &target{process: fake, name: "node-0"}, fake
}

func TestOverlappingPausesEndWithLastResume(t *testing.T) {
	node, fake := newFakeTarget()
	resumeFirst, resumeSecond := node.pause(fake.startFault), node.pause(fake.startFault)
	resumeFirst()
	assert.True(t, fake.isPaused)
	resumeSecond()
	assert.False(t, fake.isPaused)
	assert.Equal(t, 2, fake.endedFaultCount)
}

func TestPauseOfKilledRunDoesNotAffectNextRun(t *testing.T) {
	node, fake := newFakeTarget()
	resumeKilledRun := node.pause(fake.startFault)
	node.kill(fake.startFault)
	require.NoError(t, node.ensureRunning(t.Context()))
	node.pause(fake.startFault)()
	assert.False(t, fake.isPaused)

	node.pause(fake.startFault)
	resumeKilledRun()
	assert.True(t, fake.isPaused)
}

func TestSignalsToDeadProcessAreNotRecorded(t *testing.T) {
	node, fake := newFakeTarget()
	node.kill(fake.startFault)
	node.kill(fake.startFault)
	node.pause(fake.startFault)()
	require.NoError(t, node.terminate(t.Context(), fake.startFault))
	assert.Equal(t, 1, fake.faultCount)
	assert.Zero(t, fake.endedFaultCount)

	require.NoError(t, node.ensureRunning(t.Context()))
	assert.Equal(t, 1, fake.endedFaultCount)
}

func TestFailedStartIsErrorUnlessFaultInterruptedIt(t *testing.T) {
	node, fake := newFakeTarget()
	errExited := errors.New("exited")
	node.kill(fake.startFault)
	fake.waitUntilReady = func() error {
		node.kill(fake.startFault)
		return errExited
	}
	require.NoError(t, node.ensureRunning(t.Context()))
	assert.Zero(t, fake.endedFaultCount)

	fake.waitUntilReady = func() error { return errExited }
	assert.ErrorIs(t, node.ensureRunning(t.Context()), errExited)
}
