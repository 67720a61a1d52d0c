package runner

import (
	"context"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/cpulimit"
)

func (i *injection) starveNode(index int, startFault faultStarter) error {
	defer startFault()()
	ctx, cancel := context.WithTimeout(i.phase, i.For)
	defer cancel()
	node, skipRecording := i.cluster.nodes[index], func() func() { return func() {} }
	cpulimit.Apply(ctx, cpulimit.Process{GetPID: i.cluster.Nodes[index].GetPID, Pause: func() func() { return node.pause(skipRecording) }}, i.Cores)
	i.progress.printf("< %s has all its CPU time again", node.name)
	return nil
}

func (i *injection) limitNodeLink(index int, startFault faultStarter) error {
	defer startFault()()
	defer i.cluster.router.limitClientLink(index, int64(i.DownKbps))()
	sleep.For(i.phase, i.For)
	i.progress.printf("< the limit of the link of %s has ended", i.cluster.nodes[index].name)
	return nil
}

// starveClients limits the workers from outside, and lets them record the fault.
func (i *injection) starveClients() error {
	ctx, cancel := context.WithTimeout(i.phase, i.For)
	defer cancel()
	i.startTask(func() { i.workers.StarveGroup(ctx, i.Group, i.Cores) })
	return i.applyToParticipants(fmt.Sprintf("%g cores for %s", i.Cores, i.For))
}
