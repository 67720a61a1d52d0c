// Package eventloop runs the per-packet work of many simulated clients on a few goroutines. A goroutine and a timer
// for each socket cost more than the packets themselves.
package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TickInterval is the resolution of a Loop. Go's own timers have the same on Linux.
	TickInterval = time.Millisecond
	// slotCount ticks are one turn of the timer wheel. A later task is scheduled again after each turn.
	slotCount = 256
)

// Loop runs tasks one at a time, in the order of their ticks. It is safe for concurrent use, and lasts as long as the process.
type Loop struct {
	origin time.Time
	// wakeup ends the wait of a Loop without tasks.
	wakeup chan struct{}

	mutex sync.Mutex
	// nextTick is the first tick whose slot has not been taken. Tick i ends i intervals after origin.
	nextTick   int64
	entryCount int
	slots      [slotCount][]entry
}

type entry struct {
	task Task
	tick int64
}

// Task is work for a Loop.
type Task interface {
	// Run must not block, because the Loop's other tasks wait for it.
	Run()
}

var (
	// With a Loop for every second core, the other goroutines need not wait for one. Each Loop adds the cost of its wakeups.
	getLoops = sync.OnceValue(func() (loops []*Loop) {
		for range (runtime.GOMAXPROCS(0) + 1) / 2 {
			loop := &Loop{origin: time.Now(), wakeup: make(chan struct{}, 1)}
			loops = append(loops, loop)
			go loop.run()
		}
		return loops
	})
	selectionCount atomic.Uint64
)

// Select returns each of the process's loops in turn.
func Select() *Loop {
	loops := getLoops()
	return loops[selectionCount.Add(1)%uint64(len(loops))]
}

// Schedule runs task once, in the first tick that ends at or after due and has not run yet.
func (l *Loop) Schedule(task Task, due time.Time) {
	tick := int64((due.Sub(l.origin) + TickInterval - 1) / TickInterval)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.entryCount++; l.entryCount == 1 {
		l.nextTick = l.getCurrentTick() + 1
		select {
		case l.wakeup <- struct{}{}:
		default:
		}
	}
	l.addEntry(entry{task, tick})
}

// addEntry requires the mutex.
func (l *Loop) addEntry(added entry) {
	slot := &l.slots[min(max(added.tick, l.nextTick), l.nextTick+slotCount-1)%slotCount]
	*slot = append(*slot, added)
}

// getCurrentTick returns the last tick that has ended.
func (l *Loop) getCurrentTick() int64 {
	return int64(time.Since(l.origin) / TickInterval)
}

func (l *Loop) run() {
	for range l.wakeup {
		for tasks, isIdle := []Task(nil), false; !isIdle; {
			tick := l.getCurrentTick()
			for hasMore := true; hasMore; {
				tasks, hasMore, isIdle = l.takeTasks(tasks[:0], tick)
				for _, task := range tasks {
					task.Run()
				}
				clear(tasks)
			}
			sleep(time.Duration(tick+1)*TickInterval - time.Since(l.origin))
		}
	}
}

// takeTasks appends the tasks of the next tick, unless that is after lastTick. If the Loop isIdle, Schedule will wake it.
func (l *Loop) takeTasks(tasks []Task, lastTick int64) (_ []Task, hasMore, isIdle bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tick := l.nextTick
	if tick > lastTick || l.entryCount == 0 {
		return tasks, false, l.entryCount == 0
	}
	slot := l.slots[tick%slotCount]
	// An entry that is added again replaces one that has been visited.
	l.slots[tick%slotCount], l.nextTick = slot[:0], tick+1
	for index, taken := range slot {
		if slot[index] = (entry{}); taken.tick > tick {
			l.addEntry(taken)
		} else {
			tasks = append(tasks, taken.task)
			l.entryCount--
		}
	}
	return tasks, tick < lastTick, false
}
