package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
)

const (
	// startTimeout bounds the wait for readiness, on a heavily loaded machine too.
	startTimeout     = 2 * time.Minute
	pollInterval     = 25 * time.Millisecond
	logTailLineCount = 30
	// stopTimeout bounds the wait for SIGSTOP to take effect, which a tracer or a disk write can delay.
	stopTimeout      = time.Second
	stopPollInterval = 100 * time.Microsecond
)

// Process is a node or a member, across all its runs. A signal to a dead process does nothing.
type Process struct {
	Name string
	// LogPath receives the standard output and error of every run.
	LogPath string

	environment []string
	arguments   []string
	isReady     func(context.Context) bool
	// proxies last for each run, so that a dead process refuses connections and datagrams.
	proxies []netem.ProxyConfig

	mutex  sync.Mutex
	binary string
	// current is nil while the process is dead.
	current         *processRun
	closed          bool
	finishedCPUTime time.Duration
	peakRSS         int64
	unexpectedExits []error
}

// processRun is one run of a Process, whose mutex guards it.
type processRun struct {
	command      *exec.Cmd
	closeProxies func()
	paused       bool
	killed       bool
	terminated   bool
	cpuTime      time.Duration
	// exited is closed after exitError has been set.
	exited chan struct{}
	// exitError is nil after a kill, or after a clean exit on SIGTERM.
	exitError error
}

func newProcess(config Config, name string, arguments []string, isReady func(context.Context) bool) *Process {
	return &Process{
		Name:      name,
		LogPath:   filepath.Join(config.Directory, name+".log"),
		binary:    config.Binary,
		arguments: arguments,
		// The variables that configure a deployed process must not apply to a local one.
		environment: slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "RSFU_") }),
		isReady:     isReady,
	}
}

// Start starts a dead process on its ports and waits until it is ready. If ctx ends first, the
// process keeps running.
func (p *Process) Start(ctx context.Context) error {
	return p.startAndWait(ctx, p.isReady)
}

// SetBinary selects the executable of the following runs.
func (p *Process) SetBinary(path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.binary = path
}

// Launch is Start without the wait.
func (p *Process) Launch() error {
	_, err := p.launchRun()
	return err
}

func (p *Process) startAndWait(ctx context.Context, isReady func(context.Context) bool) error {
	run, err := p.launchRun()
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !isReady(ctx) {
		select {
		case <-time.After(pollInterval):
		case <-run.exited:
			return fmt.Errorf("%s exited before it was ready: %v\n%s", p.Name, run.command.ProcessState, p.FormatLogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s did not become ready: %w\n%s", p.Name, ctx.Err(), p.FormatLogTail())
		}
	}
	return nil
}

func (p *Process) launchRun() (*processRun, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		return nil, errors.New("the cluster is closed")
	}
	if p.current != nil {
		return nil, errors.New("the process is already running")
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(p.binary, p.arguments...)
	command.Env = p.environment
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, newProcessAttributes()
	run := &processRun{command: command, exited: make(chan struct{})}
	if run.closeProxies, err = startProxies(p.proxies); err != nil {
		return nil, err
	}
	started := make(chan error)
	go p.superviseRun(run, started)
	if err := <-started; err != nil {
		run.closeProxies()
		return nil, err
	}
	p.current = run
	return run, nil
}

func (p *Process) superviseRun(run *processRun, started chan<- error) {
	// Linux sends the parent-death signal when the thread that forked exits, so that thread is
	// held until the child has exited.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := run.command.Start()
	started <- err
	if err == nil {
		p.recordExit(run, run.command.Wait() == nil)
	}
}

func (p *Process) recordExit(run *processRun, succeeded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	run.closeProxies()
	state := run.command.ProcessState
	p.finishedCPUTime += state.UserTime() + state.SystemTime()
	if expected := run.killed || (run.terminated && succeeded); !expected {
		run.exitError = fmt.Errorf("%s exited unexpectedly: %v\n%s", p.Name, state, p.FormatLogTail())
		p.unexpectedExits = append(p.unexpectedExits, run.exitError)
	}
	p.current = nil
	close(run.exited)
}

// sendSignal returns the run that it signaled, or nil if the process is dead.
func (p *Process) sendSignal(signal syscall.Signal) *processRun {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	run := p.current
	if run == nil {
		return nil
	}
	p.samplePeakRSS()
	run.paused = signal == syscall.SIGSTOP
	run.killed = run.killed || signal == syscall.SIGKILL
	run.terminated = run.terminated || signal == syscall.SIGTERM
	// Signaling a child fails only if it has exited.
	_ = run.command.Process.Signal(signal)
	return run
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	if run := p.sendSignal(syscall.SIGKILL); run != nil {
		<-run.exited
	}
}

// Terminate sends SIGTERM, resumes a paused process and waits for the exit. It returns an error unless
// the exit status is 0. If ctx ends first, it kills the process.
func (p *Process) Terminate(ctx context.Context) error {
	run := p.sendSignal(syscall.SIGTERM)
	if run == nil {
		return nil
	}
	p.Resume()
	select {
	case <-run.exited:
		return run.exitError
	case <-ctx.Done():
		p.Kill()
		return fmt.Errorf("%s did not exit on SIGTERM and was killed: %w", p.Name, ctx.Err())
	}
}

// Pause sends SIGSTOP and waits until the process has stopped. On a busy machine its threads keep running for some milliseconds.
func (p *Process) Pause() {
	run := p.sendSignal(syscall.SIGSTOP)
	isPending := func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return run.paused && isExecuting(run.command.Process.Pid)
	}
	for deadline := time.Now().Add(stopTimeout); run != nil && isPending() && time.Now().Before(deadline); {
		time.Sleep(stopPollInterval)
	}
}

// Resume sends SIGCONT.
func (p *Process) Resume() {
	p.sendSignal(syscall.SIGCONT)
}

func (p *Process) close() {
	p.mutex.Lock()
	p.closed = true
	p.mutex.Unlock()
	p.Kill()
}

// IsRunning reports whether the process exists, paused or not.
func (p *Process) IsRunning() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil
}

// IsActive reports whether the process exists and is not paused.
func (p *Process) IsActive() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil && !p.current.paused
}

// UnexpectedExits returns an error for each run that ended neither by Kill nor cleanly by Terminate.
func (p *Process) UnexpectedExits() []error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.unexpectedExits)
}

// FormatLogTail returns the path and the last lines of the log, for an error message.
func (p *Process) FormatLogTail() string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return "end of " + p.LogPath + ":\n" + strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n")
}
