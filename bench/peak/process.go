package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

// process is an rsfu process that can be started again. It is killed when the context of its start ends.
type process struct {
	binary    string
	arguments []string
	logPath   string
	current   atomic.Pointer[os.Process]
	// exited is closed when the last started process has exited.
	exited chan struct{}
}

func (p *process) start(ctx context.Context) error {
	if err := os.MkdirAll(filepath.Dir(p.logPath), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, p.binary, p.arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	p.exited = exited
	p.current.Store(command.Process)
	go func() {
		_ = command.Wait() // the log has the reason
		close(exited)
	}()
	return nil
}

func (p *process) sendSignal(signal syscall.Signal) error { return p.current.Load().Signal(signal) }
