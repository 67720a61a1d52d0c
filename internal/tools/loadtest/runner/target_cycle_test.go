package runner

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

type pausableProcess struct {
	process
	isPaused bool
}

func (p *pausableProcess) Pause()          { p.isPaused = true }
func (p *pausableProcess) Resume()         { p.isPaused = false }
func (p *pausableProcess) IsRunning() bool { return true }

func TestCycleResumesAProcessOnlyWithoutASecondPause(t *testing.T) {
	fake := &pausableProcess{}
	node := &target{process: fake}
	for _, expectedPaused := range []bool{false, true} {
		node.pause(func() func() { return func() {} })
		node.interruptPause(func() { assert.Equal(t, expectedPaused, fake.isPaused) })
		assert.True(t, fake.isPaused)
	}
}
