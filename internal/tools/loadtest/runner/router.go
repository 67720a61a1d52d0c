package runner

import (
	"fmt"
	"sync"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// router is the localcluster.Router that puts a proxy on each link that a scenario partitions.
// All other links stay direct.
type router struct {
	// gates has one gate per node for each side that some event partitions.
	gates map[scenario.Side][]netem.Gate

	mutex   sync.Mutex
	proxies []*netem.Proxy
}

// newRouter takes the gates that the workers apply for scenario.SideClients.
func newRouter(nodeCount int, events []scenario.Event, clientGates []netem.Gate) *router {
	r := &router{gates: map[scenario.Side][]netem.Gate{}}
	for _, event := range events {
		for _, side := range event.From {
			if side == scenario.SideClients {
				r.gates[side] = clientGates
			} else {
				r.gates[side] = make([]netem.Gate, nodeCount)
			}
		}
	}
	return r
}

func (r *router) RouteStore(nodeIndex int, memberAddress string) (string, error) {
	gates := r.gates[scenario.SideStore]
	if gates == nil {
		return memberAddress, nil
	}
	return r.startProxy(netem.ProxyConfig{Target: memberAddress, Gate: &gates[nodeIndex]})
}

// RoutePeer covers both directions with one proxy per node: the destination's gate stops requests
// to a partitioned node, and the source's gate stops requests from it.
func (r *router) RoutePeer(nodeIndex int, peerAddress string) (string, error) {
	gates := r.gates[scenario.SidePeers]
	if gates == nil {
		return peerAddress, nil
	}
	sourceGates := map[string]*netem.Gate{}
	for index := range gates {
		sourceGates[fmt.Sprintf("rsfu/node-%d", index)] = &gates[index]
	}
	return r.startProxy(netem.ProxyConfig{Target: peerAddress, Gate: &gates[nodeIndex], SourceGates: sourceGates, RelaysDatagrams: true})
}

func (r *router) startProxy(config netem.ProxyConfig) (string, error) {
	proxy, err := netem.StartProxy(config)
	if err != nil {
		return "", err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.proxies = append(r.proxies, proxy)
	return proxy.Address(), nil
}

func (r *router) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, proxy := range r.proxies {
		proxy.Close()
	}
}
