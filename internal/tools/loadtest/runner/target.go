package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// process is a localcluster node or store member.
type process interface {
	Start(ctx context.Context) error
	Terminate(ctx context.Context) error
	Kill()
	Pause()
	Resume()
	IsRunning() bool
	CPUTime() time.Duration
	PeakRSS() int64
	UnexpectedExits() []error
}

// faultStarter records the start of a fault and returns the function that records its end.
type faultStarter func() (end func())

// target applies overlapping faults to one process. A signal to a dead process does nothing and is
// not recorded.
type target struct {
	process
	name, logPath string
	// lifecycleMutex serializes starts, wipes and terminations: a process that is still starting
	// may not handle SIGTERM yet.
	lifecycleMutex sync.Mutex

	mutex sync.Mutex
	// stopCount counts the signals that end the process.
	stopCount int
	// pauses are the active pauses. They end with the run of the process that they stopped.
	pauses []*activePause
	// stopFaultEnds are called when the process is ready again.
	stopFaultEnds []func()
}

type activePause struct {
	endFault func()
}

func (t *target) kill(startFault faultStarter) {
	if t.recordStop(startFault) {
		t.Kill()
	}
}

// terminate sends SIGTERM and waits for the exit.
func (t *target) terminate(ctx context.Context, startFault faultStarter) error {
	t.lifecycleMutex.Lock()
	defer t.lifecycleMutex.Unlock()
	if !t.recordStop(startFault) {
		return nil
	}
	if err := t.Terminate(ctx); err != nil {
		return fmt.Errorf("terminate %s: %w", t.name, err)
	}
	return nil
}

func (t *target) recordStop(startFault faultStarter) (isRunning bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.IsRunning() {
		return false
	}
	t.stopCount++
	t.stopFaultEnds = append(t.stopFaultEnds, startFault())
	return true
}

// wipeDisk calls wipe unless an overlapping fault has started the process again.
func (t *target) wipeDisk(wipe func() error) error {
	t.lifecycleMutex.Lock()
	defer t.lifecycleMutex.Unlock()
	if t.IsRunning() {
		return nil
	}
	return wipe()
}

// ensureRunning starts a dead process and waits until it is ready or another fault has stopped it.
func (t *target) ensureRunning(ctx context.Context) error {
	t.lifecycleMutex.Lock()
	defer t.lifecycleMutex.Unlock()
	if t.IsRunning() {
		return nil
	}
	t.mutex.Lock()
	stopCount := t.stopCount
	for _, pause := range t.pauses {
		pause.endFault()
	}
	t.pauses = nil
	t.mutex.Unlock()

	err := t.Start(ctx)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stopCount != stopCount {
		return nil
	}
	if err != nil {
		return fmt.Errorf("restart %s: %w", t.name, err)
	}
	for _, end := range t.stopFaultEnds {
		end()
	}
	t.stopFaultEnds = nil
	return nil
}

// pause stops the process until every overlapping pause has called its resume.
func (t *target) pause(startFault faultStarter) (resume func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.IsRunning() {
		return func() {}
	}
	pause := &activePause{endFault: startFault()}
	t.pauses = append(t.pauses, pause)
	t.Pause()
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		index := slices.Index(t.pauses, pause)
		if index < 0 {
			return
		}
		if t.pauses = slices.Delete(t.pauses, index, index+1); len(t.pauses) == 0 {
			t.Resume()
		}
		pause.endFault()
	}
}

// interruptPause lets the process run during wait, unless a second pause is active too.
func (t *target) interruptPause(wait func()) {
	t.mutex.Lock()
	if len(t.pauses) == 1 {
		t.Resume()
	}
	t.mutex.Unlock()

	wait()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pauses) > 0 {
		t.Pause()
	}
}
