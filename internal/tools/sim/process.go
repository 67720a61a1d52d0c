package sim

import "time"

const (
	maxClockDrift  = 0.05
	maxClockOffset = 3 * time.Second
)

var wallClockStart = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// process is something with its own clock that can be paused and killed.
type process struct {
	simulation  *simulation
	clockRate   float64
	clockOffset time.Duration

	dead     bool
	pauses   faultCount
	deferred []func()
	// pendingFault runs after pendingFaultCountdown more actions, so that a fault can fall between any two
	// effects of one Step.
	pendingFault          func()
	pendingFaultCountdown int
}

func newProcess(sim *simulation) *process {
	return &process{
		simulation:  sim,
		clockRate:   1 + maxClockDrift*(2*sim.random.Float64()-1),
		clockOffset: sim.drawDuration(-maxClockOffset, maxClockOffset),
	}
}

func (p *process) readClock() time.Time {
	return wallClockStart.Add(p.clockOffset + time.Duration(float64(p.simulation.now)*p.clockRate))
}

// execute runs action now, after a pause, or never if the process is dead.
func (p *process) execute(action func()) {
	if p.pendingFaultCountdown--; p.pendingFaultCountdown == 0 {
		p.pendingFault()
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
	p.simulation.applyFault(&p.pauses, duration)
	p.simulation.schedule(duration, func() {
		// An action stays queued while it runs, so that those it causes go behind the earlier ones.
		for len(p.deferred) > 0 && p.pauses == 0 && !p.dead {
			p.deferred[0]()
			p.deferred = p.deferred[1:]
		}
	})
}

// startTicker calls tick at every interval until it returns false.
func (p *process) startTicker(interval time.Duration, tick func() (again bool)) {
	p.simulation.schedule(time.Duration(float64(interval)/p.clockRate), func() {
		p.execute(func() {
			if tick() {
				p.startTicker(interval, tick)
			}
		})
	})
}
