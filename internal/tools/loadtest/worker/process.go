package worker

import (
	"context"
	"fmt"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// exitTimeout is how long a worker may take to exit before it is killed.
const exitTimeout = 30 * time.Second

// process is the runner's side of one worker.
type process struct {
	command *exec.Cmd
	client  *rpc.Client
	// exited is closed after exitError has been set.
	exited    chan struct{}
	exitError error

	pauseMutex sync.Mutex
	pauseCount int
}

func startProcess(commandLine []string, coreCount int) (*process, error) {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", coreCount))
	command.Stderr = os.Stderr
	// With its own process group, Ctrl-C reaches only the runner.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{command: command, client: jsonrpc.NewClient(pipePair{output, input}), exited: make(chan struct{})}
	go func() {
		p.exitError = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

// call sends nothing if ctx has ended.
func (p *process) call(ctx context.Context, method string, argument, result any) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case call := <-p.client.Go(serviceName+"."+method, argument, result, nil).Done:
		return call.Error
	case <-ctx.Done():
		return ctx.Err()
	}
}

// stop ends the worker's input and returns an error unless it then exits with status 0.
func (p *process) stop() error {
	// Closing and killing fail only if the process has exited.
	killTimer := time.AfterFunc(exitTimeout, func() { _ = p.command.Process.Kill() })
	defer killTimer.Stop()
	_ = p.client.Close()
	<-p.exited
	return p.exitError
}
