package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type taskFunc func()

func (f taskFunc) Run() { f() }

type numberedTask int

func (numberedTask) Run() {}

func TestEachTaskIsTakenInItsTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := &Loop{origin: time.Now()}
		ticks := []int64{3, 1, slotCount, slotCount + 1, 3*slotCount + 5, 3}
		for index, tick := range ticks {
			loop.Schedule(numberedTask(index), loop.origin.Add(time.Duration(tick)*TickInterval-1))
		}
		takenTicks := make([]int64, len(ticks))
		for isIdle := false; !isIdle; {
			var tasks []Task
			tick := loop.nextTick
			tasks, _, isIdle = loop.takeTasks(nil, tick)
			for _, task := range tasks {
				takenTicks[task.(numberedTask)] = tick
			}
		}
		assert.Equal(t, ticks, takenTicks)
	})
}

func TestLoopRunsNoTaskEarlyAndWakesAfterIdling(t *testing.T) {
	loop, ranAt := Select(), make(chan time.Time)
	for _, delay := range []time.Duration{-time.Hour, 0, 5 * TickInterval} {
		due := time.Now().Add(delay)
		loop.Schedule(taskFunc(func() { ranAt <- time.Now() }), due)
		require.False(t, (<-ranAt).Before(due))
		time.Sleep(5 * TickInterval)
	}
}
