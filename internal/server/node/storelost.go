package node

import (
	"context"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/auth"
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

type tokenVerifier = func(token string, now time.Time) (auth.Claims, error)

// refuseEarlierTokens refuses the tokens from before the second of a loss, because the lost store may have revoked them.
func refuseEarlierTokens(getLossTime func() time.Time, verify tokenVerifier) tokenVerifier {
	return func(token string, now time.Time) (auth.Claims, error) {
		claims, err := verify(token, now)
		if lossTime := getLossTime(); err == nil && claims.IssuedAt.Before(lossTime.Truncate(time.Second)) {
			return auth.Claims{}, fmt.Errorf("token's iat precedes the loss of the store at %s", lossTime.UTC().Format(time.RFC3339))
		}
		return claims, err
	}
}
