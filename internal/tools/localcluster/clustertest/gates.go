package clustertest

import (
	"testing"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
)

// Gates is a localcluster.Router with which a test partitions node 0.
type Gates struct {
	// Store, ToPeers and FromPeers block its calls to the store, its calls to other nodes, and theirs to it.
	Store, ToPeers, FromPeers netem.Gate
	t                         testing.TB
}

// NewGates returns open gates, whose proxies end with the test.
func NewGates(t testing.TB) *Gates {
	return &Gates{t: t}
}

// RouteStore implements localcluster.Router.
func (g *Gates) RouteStore(nodeIndex int, memberAddress string) (string, error) {
	if nodeIndex != 0 {
		return memberAddress, nil
	}
	return g.startProxy(netem.ProxyConfig{Target: memberAddress, Gate: &g.Store})
}

// RoutePeer implements localcluster.Router.
func (g *Gates) RoutePeer(nodeIndex int, peerAddress string) (string, error) {
	if nodeIndex == 0 {
		return g.startProxy(netem.ProxyConfig{Target: peerAddress, Gate: &g.FromPeers, RelaysDatagrams: true})
	}
	return g.startProxy(netem.ProxyConfig{
		Target: peerAddress, Gate: &netem.Gate{}, SourceGates: map[string]*netem.Gate{"rsfu/node-0": &g.ToPeers}, RelaysDatagrams: true,
	})
}

func (g *Gates) startProxy(config netem.ProxyConfig) (address string, err error) {
	proxy, err := netem.StartProxy(config)
	if err != nil {
		return "", err
	}
	g.t.Cleanup(proxy.Close)
	return proxy.Address(), nil
}
