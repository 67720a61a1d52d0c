package etcdstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wovenleaf/rsfu/internal/store"
)

// hedgeCheckInterval is how often a pending request consults the hedger.
const hedgeCheckInterval = hedgeDelay / 5

// These errors and store.ErrUnreadableRecord are state errors: they describe the whole store, and one member can be wrong about them.
var (
	errOtherGeneration = errors.New("the store id or generation changed")
	errRevisionFell    = errors.New("the revision fell")
)

func isMajority(count, memberCount int) bool {
	return count > memberCount/2
}

// memberRequest sends one attempt of a request to one member.
type memberRequest[T any] func(ctx context.Context, memberIndex int) (T, error)

// callHedged returns the first answer of any member to request, which may run several times, also
// concurrently. Its error wraps a state error only if a majority of the members returned that error.
func callHedged[T any](ctx context.Context, h *hedger, timeout time.Duration, request memberRequest[T]) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call := hedgedCall[T]{hedger: h, request: request, replies: make(chan reply[T]), memberErrors: make([]error, h.memberCount)}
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
			if err := call.recordError(r.attempt.memberIndex, r.err); err != nil {
				return r.response, err
			}
			call.handleRefusal(ctx, r)
		case <-ticker.C:
			call.handleTick(ctx)
		case <-ctx.Done():
			var none T
			return none, call.explainTimeout(ctx.Err())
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
	// memberErrors has the last error of each member.
	memberErrors []error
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

// recordError returns the error that ends the call, or nil if other members must be tried.
func (c *hedgedCall[T]) recordError(memberIndex int, err error) error {
	c.lastError, c.memberErrors[memberIndex] = err, err
	if errors.Is(err, rpctypes.ErrTooManyRequests) {
		// A member returns this while it has 5,000 committed entries to apply, as after a restart or a pause.
		if c.overloadCount++; c.overloadCount == c.hedger.memberCount {
			return err
		}
	} else if isClusterError(err) {
		return err
	}
	loss := cmp.Or(c.findMajorityError(errOtherGeneration), c.findMajorityError(errRevisionFell))
	if loss != nil || slices.Contains(c.memberErrors, nil) {
		// The member that has not replied yet may hold the only intact copy of a record.
		return loss
	}
	return c.findMajorityError(store.ErrUnreadableRecord)
}

// findMajorityError returns an error that wraps stateError if a majority of the members returned one.
func (c *hedgedCall[T]) findMajorityError(stateError error) error {
	count := 0
	for _, err := range c.memberErrors {
		if errors.Is(err, stateError) {
			if count++; isMajority(count, len(c.memberErrors)) {
				return err
			}
		}
	}
	return nil
}

func (c *hedgedCall[T]) explainTimeout(cause error) error {
	if err := c.findMajorityError(store.ErrUnreadableRecord); err != nil {
		return err
	}
	if c.lastError == nil {
		return fmt.Errorf("no store member answered: %w", cause)
	}
	// lastError is not wrapped, because it may be a state error that only a minority returned.
	return fmt.Errorf("no store member answered: %w; last error: %s", cause, c.lastError.Error())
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
