package clients_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/protocol"
)

// balancerAddress is never resolved: the client's Dial replaces it with a random node's.
const balancerAddress = "balancer.test:80"

func TestJoinThroughALoadBalancerDoesNotDisplaceItself(t *testing.T) {
	c := startCluster(t)
	var joins errgroup.Group
	joins.SetLimit(20)
	for index := range uint64(60) {
		profile := netem.Profile{RTT: time.Duration(100+2*index) * time.Millisecond}
		link := netem.NewLink(profile, rand.New(rand.NewPCG(1, index)), func(string, string) *netem.Gate { return nil })
		t.Cleanup(link.Close)
		config := client.Config{
			URLs: []string{"ws://" + balancerAddress}, Token: c.signToken(fmt.Sprint("student-", index), time.Hour),
			ManualSubscribe: true, NoStandby: true, Trace: newDisplacementTrace(t),
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == balancerAddress {
					address = strings.TrimPrefix(c.Nodes[rand.IntN(len(c.Nodes))].URL, "ws://")
				}
				return link.Dial(ctx, network, address)
			},
		}
		joins.Go(func() error {
			session, err := client.Join(newContext(t), config)
			if err != nil {
				return err
			}
			return session.Leave(newContext(t))
		})
	}
	require.NoError(t, joins.Wait())
}

// newDisplacementTrace fails the test if one of a session's joins displaces a connection that it has accepted.
func newDisplacementTrace(t *testing.T) *client.Trace {
	isAttached, forbiddenMessages := map[uint64]bool{}, []string{}
	return &client.Trace{
		Attached: func(generation uint64, _ int64, _ protocol.Welcome) { isAttached[generation] = true },
		Sent: func(generation uint64, _ string, message protocol.ClientMessage) {
			if message.Hello != nil && message.Hello.Join != nil {
				forbiddenMessages = append(forbiddenMessages, fmt.Sprint("displaced by generation ", generation))
			}
		},
		Received: func(generation uint64, _ string, message protocol.ServerMessage) {
			if isAttached[generation] && message.Error != nil {
				assert.NotContains(t, forbiddenMessages, message.Error.Message)
			}
		},
	}
}
