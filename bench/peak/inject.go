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
	"kill_node": syscall.SIGKILL, "restart_node": syscall.SIGTERM, "pause_node": syscall.SIGSTOP, "pause_store_member": syscall.SIGSTOP,
}

// injectFaults applies the faults that concern server, this host's node or member.
func (h *host) injectFaults(ctx context.Context, server *process) error {
	for _, f := range listFaults(len(h.Nodes)) {
		isTarget, err := h.isTarget(ctx, f)
		if err == nil && isTarget {
			err = h.injectFault(ctx, server, f)
		}
		if err != nil {
			return fmt.Errorf("inject %s at %v: %w", f.action, f.at, err)
		}
	}
	return nil
}

func (h *host) isTarget(ctx context.Context, f fault) (bool, error) {
	if f.action != "pause_store_member" {
		return h.role == nodeRole && h.index == f.nodeIndex, nil
	}
	if h.role != storeRole || !h.waitUntil(ctx, f.at-leaderCheckLead) {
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
