package localcluster

import (
	"fmt"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
)

// regionNetwork puts a proxy on every path between two regions. A nil one adds no proxy.
type regionNetwork struct {
	// links is indexed by two regions, in either order. It has nil for one region twice.
	links [][]*netem.DistantLink
	// sourceRegions has the region of each node and member, by its name for netem.ProxyConfig.FindDistantLink.
	sourceRegions map[string]int
	ports         portAllocator
	storeProxies  []*netem.Proxy
}

func newRegionNetwork(config Config) *regionNetwork {
	if config.Regions.Count == 0 {
		return nil
	}
	n := &regionNetwork{sourceRegions: map[string]int{}}
	for region := range config.Regions.Count {
		n.links = append(n.links, make([]*netem.DistantLink, config.Regions.Count))
		for other := range region {
			link := &netem.DistantLink{RTT: config.Regions.RTT}
			n.links[region][other], n.links[other][region] = link, link
		}
	}
	for index := range config.NodeCount {
		n.sourceRegions["rsfu/"+formatNodeName(index)] = config.Regions.GetNodeRegion(index, config.NodeCount)
	}
	return n
}

// routePeerPort returns the address to advertise for the peer port of a process in region, and the proxies that serve it.
func (n *regionNetwork) routePeerPort(region int, peerAddress string) (address string, proxies []netem.ProxyConfig, err error) {
	if n == nil {
		return peerAddress, nil, nil
	}
	address, err = n.ports.allocateAddress()
	config := netem.ProxyConfig{Target: peerAddress, ListenAddress: address, Gate: &netem.Gate{}, RelaysDatagrams: true}
	config.FindDistantLink = func(source string) *netem.DistantLink {
		if sourceRegion, isKnown := n.sourceRegions[strings.TrimPrefix(source, "http://")]; isKnown {
			return n.links[region][sourceRegion]
		}
		return nil
	}
	return address, []netem.ProxyConfig{config}, err
}

// routeMember is routePeerPort for a member, whose Raft requests name the address that it advertises.
func (n *regionNetwork) routeMember(region int, peerAddress string) (address string, proxies []netem.ProxyConfig, err error) {
	if address, proxies, err = n.routePeerPort(region, peerAddress); n != nil {
		n.sourceRegions[address] = region
	}
	return address, proxies, err
}

// hiddenMediaIP is bound by a node behind a proxy for clients, which needs the node's port number on 127.0.0.1.
const hiddenMediaIP = "127.0.0.2"

// routeClients adds proxies with rtt in front of the signaling and the media of a node to routes.
func (n *regionNetwork) routeClients(routes *nodeRoutes, rtt time.Duration) error {
	signaling := netem.ProxyConfig{Target: routes.clientAddress, Gate: &netem.Gate{}, RTT: rtt}
	addresses, err := n.ports.allocateAddresses(1)
	if err != nil {
		return err
	}
	signaling.ListenAddress, routes.clientAddress = addresses[0].client, addresses[0].client
	_, port, _ := strings.Cut(addresses[0].peer, ":")
	media := netem.ProxyConfig{Target: hiddenMediaIP + ":" + port, ListenAddress: addresses[0].peer, Gate: &netem.Gate{}, RTT: rtt, RelaysMedia: true}
	routes.mediaArguments = []string{"--media-port", port, "--media-ip", hiddenMediaIP, "--advertise-media-ip", "127.0.0.1", "--advertise-url", "ws://" + routes.clientAddress}
	routes.proxies = append(routes.proxies, signaling, media)
	return nil
}

// routeStore returns the address at which a node in nodeRegion reaches a member in memberRegion.
func (n *regionNetwork) routeStore(nodeRegion, memberRegion int, memberAddress string) (string, error) {
	if n == nil || nodeRegion == memberRegion {
		return memberAddress, nil
	}
	proxy, err := netem.StartProxy(netem.ProxyConfig{
		Target: memberAddress, Gate: &netem.Gate{}, FindDistantLink: func(string) *netem.DistantLink { return n.links[nodeRegion][memberRegion] },
	})
	if err != nil {
		return "", err
	}
	n.storeProxies = append(n.storeProxies, proxy)
	return proxy.Address(), nil
}

func (n *regionNetwork) close() error {
	if n == nil {
		return nil
	}
	for _, proxy := range n.storeProxies {
		proxy.Close()
	}
	return n.ports.releasePorts()
}

// startProxies starts all of configs or none.
func startProxies(configs []netem.ProxyConfig) (closeAll func(), err error) {
	var proxies []*netem.Proxy
	closeAll = func() {
		for _, proxy := range proxies {
			proxy.Close()
		}
	}
	for _, config := range configs {
		proxy, err := netem.StartProxy(config)
		if err != nil {
			closeAll()
			return nil, fmt.Errorf("connect the regions: %w", err)
		}
		proxies = append(proxies, proxy)
	}
	return closeAll, nil
}

// PartitionRegion silently stops all traffic between the region with index and the others, until heal is called. Clients
// still reach its nodes.
func (c *Cluster) PartitionRegion(index int) (heal func()) {
	forEachLink := func(action func(*netem.Filter)) {
		for _, link := range c.network.links[index] {
			if link != nil {
				action(&link.Filter)
			}
		}
	}
	forEachLink((*netem.Filter).Block)
	return func() { forEachLink((*netem.Filter).Unblock) }
}
