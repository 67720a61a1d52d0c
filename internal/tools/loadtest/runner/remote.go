package runner

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/nodelog"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// Remote describes a cluster that is already running. A run applies only client actions to it and
// reports nothing about its processes.
type Remote struct {
	worker.Target
	// ResumeWindow is the nodes' --resume-window. The default is theirs.
	ResumeWindow time.Duration
	// HasExternalFaults tells that another program injects the node and store events. The run only records them.
	HasExternalFaults bool
}

// checkScenario returns an error if s needs more than a client's access to the cluster.
func (r *Remote) checkScenario(s *scenario.Scenario) error {
	for _, event := range s.ExpandEvents() {
		if r.HasExternalFaults && event.Node < 0 {
			return fmt.Errorf("%s at %s selects its node when it fires, expected an index for an external fault", event.Action, event.At)
		}
		if !r.HasExternalFaults && !event.Action.IsClientAction() || event.Action.IsRegionAction() {
			return fmt.Errorf("%s at %s needs control over the cluster's processes, which a run against a running cluster does not have", event.Action, event.At)
		}
	}
	if count := s.CountReferencedNodes(); count > len(r.NodeNames) {
		return fmt.Errorf("the scenario refers to node %d, but %d node names were given, expected at least %d", count-1, len(r.NodeNames), count)
	}
	return nil
}

func (r *run) recordRemoteCluster(ctx context.Context) error {
	remote := r.options.Remote
	if err := remote.checkScenario(r.scenario); err != nil {
		return err
	}
	if err := remote.CheckStore(ctx); err != nil {
		return err
	}
	r.progress.printf("Using the cluster at %s; the scenario's first room is %s", strings.Join(remote.URLs, ", "), r.scenario.ExpandParticipants()[0].Room)
	r.warnf("the cluster's CPU time, memory and ownership changes are not measured from outside")
	if len(remote.StoreEndpoints) == 0 {
		r.warnf("without the store's addresses, only the observers audit the rooms")
	}
	r.cluster = &cluster{logs: nodelog.NewScanner(nil)}
	return r.recordHistory(ctx, remote.Target, cmp.Or(remote.ResumeWindow, defaultResumeWindow))
}
