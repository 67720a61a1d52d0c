package worker

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/platform/reload"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/nodelog"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// Target is the cluster as its clients see it.
type Target struct {
	URLs []string
	// KeyPath and KeyID give the arguments of auth.ReadSigner.
	KeyPath, KeyID string
	// CAPath, if set, has the certificates that replace the system's CAs for wss:// URLs.
	CAPath string
	// Without StoreEndpoints, the rooms are audited only by observers.
	StoreEndpoints []string
	// MembersPerStore, unless it is 0, divides StoreEndpoints among cells.
	MembersPerStore int
	// StoreTLSDirectory, if set, has the files of a node's --tls-directory.
	StoreTLSDirectory string
	// NodeNames gives the meaning of a scenario's node indexes.
	NodeNames []string
	// NodeLogPaths has the order of URLs. It is set only if traffic must cross SharedState.ClientGates.
	NodeLogPaths []string
}

// loadSignalingTLS returns nil for the default configuration.
func (t Target) loadSignalingTLS() (*tls.Config, error) {
	if t.CAPath == "" {
		return nil, nil
	}
	authorities, err := certificate.ReadAuthorities(t.CAPath)
	return &tls.Config{RootCAs: authorities}, err
}

// CheckStore returns an error if the store cannot be opened, which would otherwise show only at the end of a run.
func (t Target) CheckStore(ctx context.Context) error {
	const timeout = 15 * time.Second
	if len(t.StoreEndpoints) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	etcd, err := t.openStore(ctx, t.StoreEndpoints)
	if err != nil {
		return err
	}
	return etcd.Close()
}

func (t Target) openStore(ctx context.Context, endpoints []string) (*etcdstore.Store, error) {
	config := etcdstore.Config{Endpoints: endpoints, Logger: slog.New(slog.DiscardHandler)}
	if t.StoreTLSDirectory != "" {
		host, err := certificate.LoadHost(&reload.Group{}, "store TLS directory", t.StoreTLSDirectory, "")
		if err != nil {
			return nil, err
		}
		config.TLS = host.NewClientConfig()
	}
	etcd, err := etcdstore.Open(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("open store %s for the audit: %w", strings.Join(endpoints, ","), err)
	}
	return etcd, nil
}

// newRegionFinder returns a function that takes one of ClientGates, and returns the index of its node's region.
func (s *SharedState) newRegionFinder(cluster scenario.Cluster) func(*netem.Gate) int {
	regions := map[*netem.Gate]int{}
	for index := range cluster.NodeCount {
		regions[&s.ClientGates[index]] = cluster.Regions.GetNodeRegion(index, cluster.NodeCount)
	}
	return func(gate *netem.Gate) int { return regions[gate] }
}

// newGateFinder covers the nodes' signaling and media addresses. It sees every dial, and counts those of TCP.
func (t Target) newGateFinder(shared *SharedState) netem.GateFinder {
	logs := nodelog.NewScanner(t.NodeLogPaths)
	return func(network, address string) *netem.Gate {
		if network == "tcp" {
			shared.DialCount.Add(1)
		}
		if len(t.NodeLogPaths) == 0 {
			return nil
		}
		index := slices.Index(t.URLs, "ws://"+address)
		if network != "tcp" || index < 0 {
			index = logs.FindMediaNode(address)
		}
		if index < 0 {
			return nil
		}
		return &shared.ClientGates[index]
	}
}
