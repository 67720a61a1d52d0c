package synthetic

import (
	"context"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/eventloop"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// Start is Run in the background. stop returns after the last packet is sent. An encoder that never waits within a frame or
// for a request runs on loop, and Config.Send must then not block.
func (s *Source) Start(loop *eventloop.Loop) (stop func()) {
	if encoder := s.config.Encoder; encoder.PacingKbps == 0 && !encoder.IsImmediate {
		task := &frameTask{source: s, loop: loop, due: s.drawFirstDueTime()}
		task.scheduleFrame()
		return task.stop
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// frameTask sends the frames of a Source from an event loop.
type frameTask struct {
	source *Source
	loop   *eventloop.Loop
	due    history.Time

	mutex     sync.Mutex
	isStopped bool
}

// Run implements eventloop.Task.
func (t *frameTask) Run() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopped {
		return
	}
	// A source can have several frames in one tick, and must catch up after a stall.
	for now := t.source.config.Now(); t.due <= now; {
		t.due = t.source.sendDueFrame(context.Background(), t.due)
	}
	t.scheduleFrame()
}

func (t *frameTask) scheduleFrame() {
	t.loop.Schedule(t, time.Now().Add(t.due-t.source.config.Now()))
}

func (t *frameTask) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopped = true
}
