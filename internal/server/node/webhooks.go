package node

import (
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/server/webhook/backlog"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// startBacklog must precede the first room. A node without a receiver only archives.
func (n *node) startBacklog(stored etcdstore.Backlog) {
	n.backlog = &backlog.Backlog{Store: stored, Sender: n.webhooks, Logger: n.logger, CountLoss: func() {
		n.metrics.CountTransition(replica.Transition{Kind: replica.TransitionWebhooksDropped})
	}}
	if n.config.WebhookURL != "" {
		n.tasks.Go(func() { stored.RunElected(n.ctx, n.backlog.RunDispatcher) })
	}
}

func (d *roomDriver) executeWebhookEffects(effects replica.Effects) {
	if delivery := effects.Delivery; delivery != nil {
		d.node.tasks.Go(func() {
			result := d.node.backlog.Deliver(d.node.ctx, backlog.Room{Name: d.id.Room, Instance: delivery.RoomInstance}, delivery.Attempt)
			d.deliver(replica.DeliveryResult{
				Epoch: delivery.Epoch, Err: result.Err, Refused: result.Refused, RetryAfter: result.RetryAfter, IsReceiverWorking: result.IsReceiverWorking,
			})
		})
	}
	if archive := effects.Archive; archive != nil {
		d.node.tasks.Go(func() {
			err := d.node.backlog.Archive(d.node.ctx, backlog.Room{Name: d.id.Room, Instance: archive.RoomInstance}, archive.Undelivered)
			d.deliver(replica.ArchiveResult{Epoch: archive.Epoch, Err: err})
		})
	}
}
