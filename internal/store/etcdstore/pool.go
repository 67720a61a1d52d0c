package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
	connectTimeout    = 2 * time.Second
	// keepaliveInterval is gRPC's minimum. Keepalives only replace dead TCP connections; requests
	// have moved to another member long before.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
)

// pool holds one gRPC connection for each member. It does not use clientv3.Client, which waits for a
// broken connection and retries by itself where a request should move to another member.
type pool struct {
	connections []*grpc.ClientConn
	endpoints   []string
	// isDistrusted tells for each member that its last reply had another generation or an old revision.
	isDistrusted []atomic.Bool
	hedger       hedger
	// connectedAt is when the newest TCP connection to any member was established.
	connectedAt atomic.Pointer[time.Time]
}

func newPool(config Config) (*pool, error) {
	// A repeated endpoint must not count twice toward a majority.
	var endpoints []string
	for _, endpoint := range config.Endpoints {
		if !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	if len(endpoints) == 0 {
		return nil, errors.New("the list of store endpoints is empty")
	}
	if config.ShuffleEndpoints {
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	}
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	p := &pool{endpoints: endpoints, isDistrusted: make([]atomic.Bool, len(endpoints)), hedger: hedger{memberCount: len(endpoints)}}
	for _, endpoint := range endpoints {
		connection, err := p.connectMember(endpoint, security)
		if err != nil {
			_ = p.close()
			return nil, fmt.Errorf("store endpoint %q must be HOST:PORT: %w", endpoint, err)
		}
		p.connections = append(p.connections, connection)
	}
	return p, nil
}

// connectMember starts connecting in the background.
func (p *pool) connectMember(endpoint string, security credentials.TransportCredentials) (*grpc.ClientConn, error) {
	// A list with a space after its comma would otherwise work until its first member fails.
	if strings.ContainsFunc(endpoint, unicode.IsSpace) {
		return nil, errors.New("address contains white space")
	}
	_, port, err := net.SplitHostPort(endpoint)
	if err != nil {
		return nil, err
	}
	if _, err := net.LookupPort("tcp", port); err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+endpoint,
		grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(p.dialMember),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(store.FlowControlWindowBytes), grpc.WithStaticConnWindowSize(store.FlowControlWindowBytes),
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

func (p *pool) dialMember(ctx context.Context, endpoint string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	if err == nil {
		p.connectedAt.Store(new(time.Now()))
	}
	return connection, err
}

func (p *pool) hasConnectedSince(startTime time.Time) bool {
	connectedAt := p.connectedAt.Load()
	return connectedAt != nil && connectedAt.After(startTime)
}

func (p *pool) newKVClient(memberIndex int) clientv3.KV {
	return clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(p.connections[memberIndex]), nil)
}

func (p *pool) close() error {
	var err error
	for _, connection := range p.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}
