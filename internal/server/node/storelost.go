package node

import (
	"context"

	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// reportStoreLoss takes part in telling the backend, if roomStore replaces a lost store.
func (n *node) reportStoreLoss(roomStore *etcdstore.Store) {
	if n.config.WebhookURL == "" {
		return
	}
	roomStore.ReportLoss(n.ctx, webhook.StoreLostInterval, func(ctx context.Context) error {
		return n.webhooks.Send(ctx, webhook.NewStoreLostMessage(roomStore.InstanceOffset()))
	})
}
