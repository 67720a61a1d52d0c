package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// Node is an `rsfu server` process.
type Node struct {
	*Process
	// URL is the ws:// base URL for clients.
	URL string
	// PeerAddress is the IP:PORT on which the node serves its peers, without any Router's proxy.
	PeerAddress string
	// AdminURL is the http:// base URL of the admin API and the metrics.
	AdminURL string
	// Region is empty in a cluster without regions.
	Region string
}

// directRouter is the Router that adds no proxy.
type directRouter struct{}

func (directRouter) RouteStore(_ int, address string) (string, error) { return address, nil }
func (directRouter) RoutePeer(_ int, address string) (string, error)  { return address, nil }

func formatNodeName(index int) string {
	return fmt.Sprintf("node-%d", index)
}

// nodeRoutes are the addresses of a node's links, with any proxies on them.
type nodeRoutes struct {
	clientAddress, advertisedPeerAddress string
	mediaArguments                       []string
	storeEndpoints                       []string
	proxies                              []netem.ProxyConfig
}

func (c *Cluster) routeNode(index int, addresses listenAddresses) (routes nodeRoutes, err error) {
	routes.clientAddress, routes.mediaArguments = addresses.client, []string{"--media-port", "0"}
	router, region := cmp.Or[Router](c.config.Router, directRouter{}), c.config.Regions.GetNodeRegion(index, c.config.NodeCount)
	peerAddress, err := router.RoutePeer(index, addresses.peer)
	if err == nil {
		routes.advertisedPeerAddress, routes.proxies, err = c.network.routePeerPort(region, peerAddress)
	}
	if err != nil {
		return routes, fmt.Errorf("route the peer port of %s: %w", formatNodeName(index), err)
	}
	for memberIndex, m := range c.Members {
		if m.cellIndex != c.config.Cells.GetNodeCell(index) {
			continue
		}
		endpoint, err := router.RouteStore(index, m.Address)
		if err == nil {
			endpoint, err = c.network.routeStore(region, c.config.Regions.GetMemberRegion(memberIndex), endpoint)
		}
		if err != nil {
			return routes, fmt.Errorf("route %s to %s: %w", formatNodeName(index), m.Name, err)
		}
		routes.storeEndpoints = append(routes.storeEndpoints, endpoint)
	}
	if rtts := c.config.ClientRTTs; len(rtts) > 0 && rtts[region] > 0 {
		err = c.network.routeClients(&routes, rtts[region])
	}
	return routes, err
}

func (c *Cluster) newNode(index int, addresses listenAddresses) (*Node, error) {
	name := formatNodeName(index)
	routes, err := c.routeNode(index, addresses)
	if err != nil {
		return nil, err
	}
	adminAddress, err := c.ports.allocateAddress()
	if err != nil {
		return nil, err
	}
	arguments := slices.Concat([]string{
		"server", "--name", name,
		"--listen", addresses.client,
		"--peer-listen", addresses.peer,
		"--admin-listen", adminAddress,
		"--advertise-peer-url", "http://" + routes.advertisedPeerAddress,
		"--store", strings.Join(routes.storeEndpoints, ","),
		"--key-file", c.KeyPath,
	}, routes.mediaArguments, c.config.NodeArguments)
	isReady := func(ctx context.Context) bool { return isNodeReady(ctx, addresses.client) }
	process := newProcess(c.config, name, arguments, isReady)
	process.proxies = routes.proxies
	coreCount := cmp.Or(c.config.NodeCoreCount, computeFairCoreCount(runtime.GOMAXPROCS(0), c.config.NodeCount))
	process.environment = append(process.environment, fmt.Sprintf("GOMAXPROCS=%d", coreCount), "RSFU_STATE_DIRECTORY="+c.config.Directory)
	if c.config.ZoneCount > 0 {
		// Unlike a flag, the variable is ignored by a release without zones.
		process.environment = append(process.environment, fmt.Sprintf("RSFU_ZONE=zone-%d", index*c.config.ZoneCount*max(c.config.Regions.Count, 1)/c.config.NodeCount))
	}
	if c.config.Cells > 0 {
		process.environment = append(process.environment, "RSFU_CELL="+layout.FormatCell(c.config.Cells.GetNodeCell(index)))
	}
	region := ""
	if c.config.Regions.Count > 0 {
		region = layout.FormatRegion(c.config.Regions.GetNodeRegion(index, c.config.NodeCount))
		process.environment = append(process.environment, "RSFU_REGION="+region)
	}
	return &Node{
		Process:     process,
		Region:      region,
		URL:         "ws://" + routes.clientAddress,
		PeerAddress: addresses.peer,
		AdminURL:    "http://" + adminAddress,
	}, nil
}

// computeFairCoreCount oversubscribes the machine, because the nodes' loads are uneven. Without a
// limit, each node would run a scheduler and a garbage collector thread on every core.
func computeFairCoreCount(machineCoreCount, nodeCount int) int {
	const oversubscription, minCoreCount = 4, 4
	return min(max(machineCoreCount*oversubscription/nodeCount, minCoreCount), machineCoreCount)
}

var readinessClient = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func isNodeReady(ctx context.Context, address string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
