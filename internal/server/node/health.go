package node

import (
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

func (n *node) reportHealthEvent(event health.Event) {
	n.sendToAgent(cluster.ConvertHealthEvent(event))
	if event.Verdict == health.Recovered {
		n.logger.Info("node recovered", "incarnation", event.Incarnation)
	}
	if !event.Verdict.IsSuspicion() {
		return
	}
	n.gcPolicy.ReportBurst()
	n.metrics.CountSuspicion()
	n.logger.Info("node suspected", "incarnation", event.Incarnation, "port_closed", event.Verdict == health.Refused)
}

// runWatchdog makes the node's partners take its rooms while its agent or its media engine is stuck.
func (n *node) runWatchdog() {
	wasStuck := false
	n.config.Media.Watchdog.Run(n.ctx, func(stuckName string) {
		isStuck := stuckName != ""
		n.heartbeats.SetSuspended(isStuck)
		if isStuck {
			n.sendToAgent(cluster.WorkStuck{})
		}
		if isStuck && !wasStuck {
			n.logger.Error("work stuck; heartbeats suspended", "goroutine", stuckName)
		}
		wasStuck = isStuck
	})
}

func (n *node) reportStuckReplica(id cluster.ReplicaID, isFirstReport bool) {
	n.sendToAgent(cluster.ReplicaStuck{Replica: id})
	if isFirstReport {
		n.logger.Error("room stuck", "room", id.Room)
	}
}
