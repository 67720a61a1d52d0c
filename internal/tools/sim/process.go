package sim

import "time"

const (
	maxClockDrift  = 0.05
	maxClockOffset = 3 * time.Second
)

var wallClockStart = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// process is something with its own clock that can be paused and killed.
type process struct {
	world       *world
	clockRate   float64
	clockOffset time.Duration

	dead     bool
	pauses   faultCount
	deferred []func()
	// trap runs once trapCountdown more actions have, so that a fault can fall between any two
	// effects of one Step.
	trap          func()
	trapCountdown int
}

func newProcess(w *world) *process {
	return &process{
		world:       w,
		clockRate:   1 + maxClockDrift*(2*w.random.Float64()-1),
		clockOffset: w.drawDuration(-maxClockOffset, maxClockOffset),
	}
}

func (p *process) readClock() time.Time {
	return wallClockStart.Add(p.clockOffset + time.Duration(float64(p.world.now)*p.clockRate))
}

// execute runs action now, after a pause, or never if the process is dead.
func (p *process) execute(action func()) {
	if p.trapCountdown--; p.trapCountdown == 0 {
		p.trap()
	}
	switch {
	case p.dead:
	case p.pauses > 0 || len(p.deferred) > 0:
		p.deferred = append(p.deferred, action)
	default:
		action()
	}
}

func (p *process) pause(duration time.Duration) {
	p.world.applyFault(&p.pauses, duration)
	p.world.schedule(duration, func() {
		// An action stays queued while it runs, so that those it causes go behind the earlier ones.
		for len(p.deferred) > 0 && p.pauses == 0 && !p.dead {
			p.deferred[0]()
			p.deferred = p.deferred[1:]
		}
	})
}

// startTicker calls tick at every interval until it returns false.
func (p *process) startTicker(interval time.Duration, tick func() (again bool)) {
	p.world.schedule(time.Duration(float64(interval)/p.clockRate), func() {
		p.execute(func() {
			if tick() {
				p.startTicker(interval, tick)
			}
		})
	})
}
