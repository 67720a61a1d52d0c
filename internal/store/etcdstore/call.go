package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// hedgeCheckInterval is how often a pending request consults the hedger.
const hedgeCheckInterval = hedgeDelay / 5

// memberRequest sends one attempt of a request to one member.
type memberRequest[T any] func(ctx context.Context, memberIndex int) (T, error)

// callHedged returns the first answer of any member to request, which may run several times, also
// concurrently.
func callHedged[T any](ctx context.Context, h *hedger, timeout time.Duration, request memberRequest[T]) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call := hedgedCall[T]{hedger: h, request: request, replies: make(chan reply[T])}
	memberIndex, _ := h.getPreferredMember()
	call.startAttempt(ctx, attempt{memberIndex: memberIndex, sentAt: time.Now()})
	ticker := time.NewTicker(hedgeCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case r := <-call.replies:
			if r.err == nil {
				h.recordAnswer(time.Now(), r.attempt)
				return r.response, nil
			}
			if call.recordError(r.err) {
				return r.response, r.err
			}
			call.handleRefusal(ctx, r)
		case <-ticker.C:
			call.handleTick(ctx)
		case <-ctx.Done():
			var none T
			return none, errors.Join(fmt.Errorf("no store member answered: %w", ctx.Err()), call.lastError)
		}
	}
}

type reply[T any] struct {
	attempt  attempt
	response T
	err      error
}

// hedgedCall is the state of one callHedged.
type hedgedCall[T any] struct {
	hedger  *hedger
	request memberRequest[T]
	replies chan reply[T]

	last                        attempt
	lastRefused                 bool
	refusalCount, overloadCount int
	lastError                   error
}

func (c *hedgedCall[T]) startAttempt(ctx context.Context, next attempt) {
	c.last, c.lastRefused = next, false
	go func() {
		response, err := c.request(ctx, next.memberIndex)
		select {
		case c.replies <- reply[T]{attempt: next, response: response, err: err}:
		case <-ctx.Done():
		}
	}()
}

// recordError reports whether err ends the call. A member returns ErrTooManyRequests while it has
// 5,000 committed entries to apply, as after a restart or a pause, so the others are tried first.
func (c *hedgedCall[T]) recordError(err error) (isFinal bool) {
	c.lastError = err
	if !errors.Is(err, rpctypes.ErrTooManyRequests) {
		return isClusterError(err)
	}
	c.overloadCount++
	return c.overloadCount == c.hedger.memberCount
}

// handleRefusal tries each other member at once. After that, attempts are paced by handleTick.
func (c *hedgedCall[T]) handleRefusal(ctx context.Context, r reply[T]) {
	if r.attempt != c.last {
		return
	}
	c.lastRefused = true
	c.refusalCount++
	if c.refusalCount < c.hedger.memberCount {
		c.startAttempt(ctx, c.hedger.planFailover(time.Now(), c.last))
	}
}

func (c *hedgedCall[T]) handleTick(ctx context.Context) {
	now := time.Now()
	if c.lastRefused && now.Sub(c.last.sentAt) >= hedgeDelay {
		c.startAttempt(ctx, c.hedger.planFailover(now, c.last))
	} else if next, due := c.hedger.planHedge(now, c.last); due {
		c.startAttempt(ctx, next)
	}
}

// isClusterError reports whether every member would return err: the request is invalid or too
// large, its revision is compacted, or the store is full.
func isClusterError(err error) bool {
	code := getErrorCode(err)
	return code == codes.InvalidArgument || code == codes.OutOfRange || code == codes.ResourceExhausted
}

func getErrorCode(err error) codes.Code {
	if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		return etcdError.Code()
	}
	return status.Code(err)
}
