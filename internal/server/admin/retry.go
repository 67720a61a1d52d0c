package admin

import (
	"context"
	"errors"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// retryDelay is short against a failover, which takes 0.1 to 6 s.
const retryDelay = 100 * time.Millisecond

// retryUntilFinal repeats attempt until it succeeds or returns a final *protocol.Error, a preconditionError or store.ErrFenced.
// If ctx ends first, it returns the last error.
func retryUntilFinal[T any](ctx context.Context, attempt func() (T, error)) (T, error) {
	for {
		result, err := attempt()
		if err == nil || classifyError(err).IsFinal() || errors.As(err, new(preconditionError)) || errors.Is(err, store.ErrFenced) {
			return result, err
		}
		select {
		case <-ctx.Done():
			return result, err
		case <-time.After(retryDelay):
		}
	}
}
