package node

import (
	"context"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// adoptStore returns store.ErrStoreLost if the process's first store does not continue the node's checkpoint.
func (s *incarnationState) adoptStore(ctx context.Context, roomStore *etcdstore.Store) (err error) {
	if s.generation == "" {
		if s.generation, err = s.checkpoints.Verify(ctx, roomStore); err != nil {
			return err
		}
	}
	s.generation = roomStore.Generation()
	return nil
}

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

// creationLeeway is how long before the start of a store with no known loss an accepted token may be signed. It covers a
// backend that signs during the first start, or whose clock is behind.
const creationLeeway = time.Minute

// refuseEarlierTokens refuses the tokens from before the second of a loss, because the lost store may have revoked them.
// A loss of every node's checkpoint too looks like a first installation, so any store also refuses the tokens from before
// startTime, less creationLeeway.
func refuseEarlierTokens(startTime time.Time, getLossTime func() time.Time, verify tokenVerifier) tokenVerifier {
	return func(token string, now time.Time) (auth.Claims, error) {
		claims, err := verify(token, now)
		if err != nil {
			return claims, err
		}
		if lossTime := getLossTime(); claims.IssuedAt.Before(lossTime.Truncate(time.Second)) {
			return auth.Claims{}, fmt.Errorf("token's iat precedes the loss of the store at %s", lossTime.UTC().Format(time.RFC3339))
		}
		// A limit after now is from a wrong clock, and would refuse every token.
		if limit := startTime.Add(-creationLeeway); claims.IssuedAt.Before(limit) && limit.Before(now) {
			return auth.Claims{}, fmt.Errorf("token's iat precedes the creation of the store at %s", startTime.UTC().Format(time.RFC3339))
		}
		return claims, nil
	}
}
