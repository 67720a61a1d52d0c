package main

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/store/member"
)

// leaderCheckLead is how long before its fault the store's leader is determined.
const leaderCheckLead = time.Second

var signalByAction = map[string]syscall.Signal{
	killNode: syscall.SIGKILL, restartNode: syscall.SIGTERM, pauseNode: syscall.SIGSTOP, pauseMember: syscall.SIGSTOP,
}

func (h *host) injectFaults(ctx context.Context, s *server) error {
	for _, f := range s.faults {
		isTarget, err := h.isTarget(ctx, f)
		if err == nil && isTarget {
			err = h.injectFault(ctx, s.process, f)
		}
		if err != nil {
			return fmt.Errorf("inject %s at %v: %w", f.action, f.at, err)
		}
	}
	return nil
}

func (h *host) isTarget(ctx context.Context, f fault) (bool, error) {
	if f.index != leaderIndex {
		return true, nil
	}
	if !h.waitUntil(ctx, f.at-leaderCheckLead) {
		return false, nil
	}
	security, err := member.LoadSecurity(h.getTLSDirectory())
	if err != nil {
		return false, err
	}
	status, err := security.FetchStatus(ctx, h.Host+":2380")
	return status.IsLeader(), err
}

func (h *host) injectFault(ctx context.Context, server *process, f fault) error {
	signal := signalByAction[f.action]
	if !h.waitUntil(ctx, f.at) {
		return nil
	}
	if err := server.sendSignal(signal); err != nil {
		return err
	}
	fmt.Printf("%s at %v was late by %v\n", f.action, f.at, time.Since(h.start.Add(f.at)).Round(100*time.Microsecond))
	if !h.waitUntil(ctx, f.at+f.length) {
		return nil
	}
	if signal == syscall.SIGSTOP {
		return server.sendSignal(syscall.SIGCONT)
	}
	<-server.exited
	return server.start(ctx)
}
