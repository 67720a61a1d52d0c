package runner

import (
	"fmt"
	"slices"
	"sync"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// router is the localcluster.Router that puts a proxy on each link that a scenario partitions.
// All other links stay direct.
type router struct {
	// gates has one gate per node for each side that some event partitions or limits.
	gates map[scenario.Side][]netem.Gate

	mutex   sync.Mutex
	proxies []*netem.Proxy
	// clientLinkLimits has the active limits in kbps, by node index.
	clientLinkLimits map[int][]int64
}

// newRouter takes the gates that the workers apply for scenario.SideClients.
func newRouter(nodeCount int, events []scenario.Event, clientGates []netem.Gate) *router {
	r := &router{gates: map[scenario.Side][]netem.Gate{}, clientLinkLimits: map[int][]int64{}}
	for _, event := range events {
		if event.Action == scenario.LimitNodeLink || event.Action == scenario.BlockNode {
			r.gates[scenario.SideClients] = clientGates
		}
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

// blockTraffic cuts a node off from sides, until unblock is called.
func (r *router) blockTraffic(nodeIndex int, sides []scenario.Side, direction scenario.Direction) (unblock func()) {
	var filters []*netem.Filter
	for _, side := range sides {
		gate := &r.gates[side][nodeIndex]
		// The gate of a store proxy stands in front of the member, so the node's connections are incoming there.
		if direction != scenario.Outgoing || side == scenario.SideStore {
			filters = append(filters, &gate.Incoming)
		}
		if direction != scenario.Incoming {
			filters = append(filters, &gate.Outgoing)
		}
	}
	for _, filter := range filters {
		filter.Block()
	}
	return func() {
		for _, filter := range filters {
			filter.Unblock()
		}
	}
}

// limitClientLink limits a node's datagrams to all clients, until end is called. Of overlapping limits, the lowest applies.
func (r *router) limitClientLink(nodeIndex int, kbps int64) (end func()) {
	changeLimits := func(change func(limits []int64) []int64) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		limits, lowest := change(r.clientLinkLimits[nodeIndex]), int64(0)
		if r.clientLinkLimits[nodeIndex] = limits; len(limits) > 0 {
			lowest = slices.Min(limits)
		}
		r.gates[scenario.SideClients][nodeIndex].Outgoing.SetRateLimit(lowest)
	}
	changeLimits(func(limits []int64) []int64 { return append(limits, kbps) })
	return func() {
		changeLimits(func(limits []int64) []int64 {
			index := slices.Index(limits, kbps)
			return slices.Delete(limits, index, index+1)
		})
	}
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
