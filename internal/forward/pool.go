package forward

import (
	"slices"
	"sync"
	"time"
)

// packetsPerWorker is the output that justifies waking one more worker: about 2 ms of work.
const packetsPerWorker = 500

// job is work for one worker.
type job interface {
	run(w *worker)
}

// pool runs jobs in order of submission. It creates workers on demand, and prefers the one that ran last.
type pool struct {
	engine     *Engine
	goroutines sync.WaitGroup

	// mutex is not held while waking a worker, which takes longer than a small room's job.
	mutex sync.Mutex
	// queue[queueStart:] are the jobs that wait.
	queue       []job
	queueStart  int
	idle        []*worker
	workerCount int
	isClosed    bool
}

// submitJobs queues jobs and adds up to workerCount workers to those that are running.
func (p *pool) submitJobs(workerCount int, jobs ...job) {
	p.mutex.Lock()
	if 2*p.queueStart >= len(p.queue) {
		p.queue, p.queueStart = slices.Delete(p.queue, 0, p.queueStart), 0
	}
	p.queue = append(p.queue, jobs...)
	p.mutex.Unlock()
	for range min(workerCount, len(jobs)) {
		w, j := p.assignQueuedJob()
		if w == nil {
			return
		}
		w.jobs <- j
	}
}

// tryStartJob starts j at once, or returns false if every worker is busy.
func (p *pool) tryStartJob(j job) bool {
	p.mutex.Lock()
	w := p.takeWorker()
	p.mutex.Unlock()
	if w != nil {
		w.jobs <- j
	}
	return w != nil
}

// hasIdleWorker reports whether a job would start at once.
func (p *pool) hasIdleWorker() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.idle) > 0 || p.workerCount < p.engine.config.MaxWorkerCount
}

// assignQueuedJob returns nil if no job is queued or every worker is busy.
func (p *pool) assignQueuedJob() (*worker, job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queueStart < len(p.queue) {
		if w := p.takeWorker(); w != nil {
			return w, p.takeJob()
		}
	}
	return nil, nil
}

// close returns when the running jobs have ended. No other job runs.
func (p *pool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, w := range p.idle {
		close(w.jobs)
	}
	p.mutex.Unlock()
	p.goroutines.Wait()
}

func (p *pool) runWorker(w *worker) {
	probe := p.engine.config.Watchdog.AddProbe("media worker")
	defer probe.Close()
	w.probe = probe
	for j := range w.jobs {
		for start := time.Now(); j != nil; j = p.finishJob(w) {
			probe.Begin()
			j.run(w)
			probe.End()
			p.engine.config.ReportProgress()
			duration := time.Since(start)
			p.engine.overload.busyTime.Add(int64(duration))
			p.engine.usage.addBusyTime(duration)
			start = start.Add(duration)
		}
	}
}

// finishJob returns the next job, or makes w idle and returns nil.
func (p *pool) finishJob(w *worker) job {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isClosed:
		close(w.jobs)
	case p.queueStart < len(p.queue):
		return p.takeJob()
	default:
		p.idle = append(p.idle, w)
	}
	return nil
}

// The callers of takeJob and takeWorker hold the mutex.

func (p *pool) takeJob() (j job) {
	j, p.queue[p.queueStart] = p.queue[p.queueStart], nil
	p.queueStart++
	return j
}

func (p *pool) takeWorker() (w *worker) {
	switch last := len(p.idle) - 1; {
	case p.isClosed:
	case last >= 0:
		w, p.idle = p.idle[last], p.idle[:last]
	case p.workerCount < p.engine.config.MaxWorkerCount:
		p.workerCount++
		created := newWorker(p.engine)
		p.goroutines.Go(func() { p.runWorker(created) })
		return created
	}
	return w
}
