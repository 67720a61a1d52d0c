package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

const memberCount = 3

// targetStore is the store under measurement.
type targetStore struct {
	config etcdstore.Config
	// inspector reads the counters of a storeSample.
	inspector *clientv3.Client
	// members is empty with --store.
	members  []*localcluster.Member
	cleanups []func()
}

// open must be followed by close, also if it fails.
func (t *targetStore) open(ctx context.Context, o options) error {
	security, err := member.LoadSecurity(o.TLSDirectory)
	if err != nil {
		return err
	}
	t.config = etcdstore.Config{TLS: security.GetClientConfig(), ShuffleEndpoints: true}
	if t.config.Endpoints = o.Store; len(o.Store) == 0 {
		if err := t.startMembers(ctx, o); err != nil {
			return err
		}
	}
	if t.inspector, err = clientv3.New(clientv3.Config{Endpoints: t.config.Endpoints, TLS: t.config.TLS, Logger: zap.NewNop()}); err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() { t.inspector.Close() })
	return nil
}

func (t *targetStore) close() {
	for _, cleanup := range slices.Backward(t.cleanups) {
		cleanup()
	}
}

func (t *targetStore) startMembers(ctx context.Context, o options) error {
	directory, err := os.MkdirTemp(o.Directory, "rsfu-store-bench-")
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() { os.RemoveAll(directory) })
	config := localcluster.Config{Binary: o.Binary, Directory: directory, StoreMemberCount: memberCount, MemberTLSDirectory: o.TLSDirectory}
	if o.Binary == "" {
		if config.Binary, err = localcluster.BuildBinary(ctx, directory); err != nil {
			return fmt.Errorf("--binary is not set: %w", err)
		}
	}
	if o.FsyncDelay > 0 {
		config.MemberWrapper = buildFsyncWrapper(o.FsyncDelay)
	}
	if o.MemberRTT > 0 {
		config.RouteMember = func(peerAddress string) (string, error) { return t.startProxy(peerAddress, o.MemberRTT) }
	}
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() { cluster.Close() })
	t.members, t.config.Endpoints = cluster.Members, cluster.StoreEndpoints()
	return nil
}

func (t *targetStore) startProxy(target string, rtt time.Duration) (address string, err error) {
	proxy, err := netem.StartProxy(netem.ProxyConfig{Target: target, Gate: &netem.Gate{}, RTT: rtt})
	if err != nil {
		return "", err
	}
	t.cleanups = append(t.cleanups, proxy.Close)
	return proxy.Address(), nil
}

// buildFsyncWrapper returns a command prefix that delays the return of each fsync. With --daemonize the
// member keeps the process id, and with --seccomp-bpf no other system call stops it.
func buildFsyncWrapper(delay time.Duration) []string {
	return []string{
		"strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=" + os.DevNull, "--signal=none",
		"--trace=fsync,fdatasync", fmt.Sprintf("--inject=fsync,fdatasync:delay_exit=%dus", delay.Microseconds()),
	}
}
