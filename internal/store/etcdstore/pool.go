package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

const (
	// hedgeCheckInterval is how often a pending request consults the hedger.
	hedgeCheckInterval = hedgeDelay / 2
	minReconnectDelay  = 20 * time.Millisecond
	maxReconnectDelay  = 100 * time.Millisecond
	connectTimeout     = 2 * time.Second
	// keepaliveInterval is gRPC's minimum. Keepalives only replace dead TCP connections; requests
	// have moved to another member long before.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
)

// pool holds one gRPC connection for each member. It does not use clientv3.Client, which waits for a
// broken connection and retries by itself where a request should move to another member.
type pool struct {
	connections []*grpc.ClientConn
	hedger      hedger
}

func newPool(endpoints []string) (*pool, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("the list of store endpoints is empty")
	}
	p := &pool{hedger: hedger{memberCount: len(endpoints)}}
	for _, endpoint := range endpoints {
		connection, err := connectMember(endpoint)
		if err != nil {
			_ = p.close()
			return nil, fmt.Errorf("store endpoint %q must be HOST:PORT: %w", endpoint, err)
		}
		p.connections = append(p.connections, connection)
	}
	return p, nil
}

// connectMember starts connecting in the background.
func connectMember(endpoint string) (*grpc.ClientConn, error) {
	_, port, err := net.SplitHostPort(endpoint)
	if err != nil {
		return nil, err
	}
	if _, err := net.LookupPort("tcp", port); err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+endpoint,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(0),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minReconnectDelay, Multiplier: 2, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: connectTimeout,
		}))
	if err != nil {
		return nil, err
	}
	connection.Connect()
	return connection, nil
}

func (p *pool) close() error {
	var err error
	for _, connection := range p.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// callHedged returns the first answer of any member to request, which may run several times, also
// concurrently.
func callHedged[T any](ctx context.Context, p *pool, timeout time.Duration, request func(context.Context, clientv3.KV) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call := hedgedCall[T]{pool: p, request: request, replies: make(chan reply[T])}
	memberIndex, _ := p.hedger.getPreferredMember()
	call.startAttempt(ctx, attempt{memberIndex: memberIndex, sentAt: time.Now()})
	ticker := time.NewTicker(hedgeCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case r := <-call.replies:
			if r.err == nil {
				p.hedger.recordAnswer(time.Now(), r.attempt)
				return r.response, nil
			}
			if isClusterError(r.err) {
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
	pool    *pool
	request func(context.Context, clientv3.KV) (T, error)
	replies chan reply[T]

	last         attempt
	lastRefused  bool
	refusalCount int
	lastError    error
}

func (c *hedgedCall[T]) startAttempt(ctx context.Context, next attempt) {
	c.last, c.lastRefused = next, false
	member := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(c.pool.connections[next.memberIndex]), nil)
	go func() {
		response, err := c.request(ctx, member)
		select {
		case c.replies <- reply[T]{attempt: next, response: response, err: err}:
		case <-ctx.Done():
		}
	}()
}

// handleRefusal tries each other member at once. After that, attempts are paced by handleTick.
func (c *hedgedCall[T]) handleRefusal(ctx context.Context, r reply[T]) {
	c.lastError = r.err
	if r.attempt != c.last {
		return
	}
	c.lastRefused = true
	c.refusalCount++
	if c.refusalCount < len(c.pool.connections) {
		c.handleTick(ctx)
	}
}

func (c *hedgedCall[T]) handleTick(ctx context.Context) {
	if c.lastRefused {
		c.startAttempt(ctx, c.pool.hedger.planFailover(time.Now(), c.last))
	} else if next, due := c.pool.hedger.planHedge(time.Now(), c.last); due {
		c.startAttempt(ctx, next)
	}
}

// isClusterError reports whether every member would return err: the request is invalid or too
// large, its revision is compacted, or the store is full or overloaded.
func isClusterError(err error) bool {
	code := status.Code(err)
	if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdError.Code()
	}
	return code == codes.InvalidArgument || code == codes.OutOfRange || code == codes.ResourceExhausted
}
