package promises_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
)

// network puts a gated proxy on every link between the cluster's processes.
type network struct {
	t       *testing.T
	capture *capture
	// storeGates is indexed by node and member, and peerGates by the dialing and the accepting node.
	storeGates, peerGates [][]*netem.Gate
	// storeProxies is indexed like storeGates.
	storeProxies [][]storeProxy
	// memberGates block the connections that other members open to each member.
	memberGates []*netem.Gate
	// peerInterceptor, if set, removes the data between nodes for which it returns true.
	peerInterceptor atomic.Pointer[func(peerAddress string, data []byte) bool]
}

func newNetwork(t *testing.T, capture *capture) *network {
	return &network{t: t, capture: capture, storeProxies: make([][]storeProxy, *nodeCount), storeGates: make([][]*netem.Gate, *nodeCount), peerGates: make([][]*netem.Gate, *nodeCount)}
}

func (n *network) RouteStore(nodeIndex int, memberAddress string) (string, error) {
	config := netem.ProxyConfig{Target: memberAddress, Gate: appendGate(&n.storeGates[nodeIndex])}
	proxy, err := netem.StartProxy(config)
	if err != nil {
		return "", err
	}
	n.t.Cleanup(proxy.Close)
	config.ListenAddress = proxy.Address()
	n.storeProxies[nodeIndex] = append(n.storeProxies[nodeIndex], storeProxy{proxy, config})
	return proxy.Address(), nil
}

type storeProxy struct {
	*netem.Proxy
	config netem.ProxyConfig
}

// resetStoreConnections discards the replies that wait at a node's blocked gates. It works once for each node.
func (n *network) resetStoreConnections(nodeIndex int) error {
	for _, proxy := range n.storeProxies[nodeIndex] {
		proxy.Close()
		if _, err := n.startProxy(proxy.config); err != nil {
			return err
		}
	}
	return nil
}

// RoutePeer relies on being called in the order of the nodes.
func (n *network) RoutePeer(_ int, peerAddress string) (string, error) {
	sourceGates := map[string]*netem.Gate{}
	for source := range n.peerGates {
		sourceGates[fmt.Sprintf("rsfu/node-%d", source)] = appendGate(&n.peerGates[source])
	}
	interceptData := func(data []byte) bool {
		n.capture.findKeys(data)
		interceptor := n.peerInterceptor.Load()
		return interceptor != nil && (*interceptor)(peerAddress, data)
	}
	return n.startProxy(netem.ProxyConfig{Target: peerAddress, Gate: &netem.Gate{}, SourceGates: sourceGates, RelaysDatagrams: true, InterceptData: interceptData})
}

func (n *network) routeMember(peerAddress string) (string, error) {
	return n.startProxy(netem.ProxyConfig{Target: peerAddress, Gate: appendGate(&n.memberGates)})
}

func (n *network) startProxy(config netem.ProxyConfig) (string, error) {
	proxy, err := netem.StartProxy(config)
	if err != nil {
		return "", err
	}
	n.t.Cleanup(proxy.Close)
	return proxy.Address(), nil
}

// listNodeGates returns the gates between a group of nodes and the rest of the cluster.
func (n *network) listNodeGates(group []int) (store, outbound, inbound []*netem.Gate) {
	isInside := make([]bool, *nodeCount)
	for _, index := range group {
		isInside[index] = true
	}
	for _, inside := range group {
		store = append(store, n.storeGates[inside]...)
		for other := range *nodeCount {
			if !isInside[other] {
				outbound, inbound = append(outbound, n.peerGates[inside][other]), append(inbound, n.peerGates[other][inside])
			}
		}
	}
	return store, outbound, inbound
}

func appendGate(gates *[]*netem.Gate) *netem.Gate {
	gate := &netem.Gate{}
	*gates = append(*gates, gate)
	return gate
}

func blockGates(gates ...*netem.Gate) (unblockGates func()) {
	for _, gate := range gates {
		gate.Block()
	}
	return func() {
		for _, gate := range gates {
			gate.Unblock()
		}
	}
}
