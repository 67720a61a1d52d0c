package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	firstAdminPort = 8000
	// setupDuration is the least time from the command to the first generator's start.
	setupDuration = 10 * time.Second
)

type runCommand struct {
	layout   `embed:""`
	workload `embed:""`

	Host      string   `required:"" help:"This host's entry in the lists. Its servers bind that address."`
	Start     int64    `required:"" placeholder:"UNIX_TIME" help:"Start of the measured phase on the first store host's clock, at least 90 s ahead."`
	Binary    string   `default:"rsfu" help:"The rsfu executable."`
	Secrets   string   `default:"rsfu-secrets" type:"existingdir" help:"Output of: rsfu keygen all,HOST,HOST,..."`
	Directory string   `required:"" help:"New directory for the store's data, the logs and the subdirectory results."`
	NodeFlags []string `placeholder:"FLAG" help:"Further flags of every node."`
}

// host runs one host's processes.
type host struct {
	runCommand
	schedule
	role  role
	index int
	ip    string
}

// Run is called by kong.
func (c *runCommand) Run(ctx context.Context) (err error) {
	h := &host{runCommand: *c, schedule: schedule{time.Unix(c.Start, 0)}}
	if h.role, h.index, err = c.findHost(c.Host); err != nil {
		return err
	}
	if lead := time.Until(h.start); lead < setupDuration-generatorsAt {
		return fmt.Errorf("--start is %v ahead, expected at least %v", lead.Round(time.Second), setupDuration-generatorsAt)
	}
	addresses, err := net.DefaultResolver.LookupIP(ctx, "ip4", c.Host)
	if err != nil {
		return err
	}
	h.ip = addresses[0].String()
	if err := errors.Join(os.Mkdir(c.Directory, 0o700), os.Mkdir(h.getResultPath(""), 0o700)); err != nil {
		return err
	}
	if h.role == storeRole && h.index == 0 {
		connection, err := new(net.ListenConfig).ListenPacket(ctx, "udp", net.JoinHostPort(h.ip, clockPort))
		if err != nil {
			return err
		}
		defer connection.Close()
		go serveClock(connection)
	}
	setupContext, cancel := context.WithDeadline(ctx, h.start)
	defer cancel()
	offset, err := measureClockOffset(setupContext, net.JoinHostPort(c.Stores[0], clockPort))
	if err != nil {
		return err
	}
	h.start = h.start.Add(offset)
	return errors.Join(h.runProcesses(ctx), h.saveLogs())
}

// runProcesses keeps a server running until every generator has ended its measured phase.
func (h *host) runProcesses(parent context.Context) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	var tasks sync.WaitGroup
	var injectionErr, samplingErr error
	server := h.buildServer()
	if server != nil {
		if err := server.start(ctx); err != nil {
			return err
		}
		tasks.Go(func() { injectionErr = h.injectFaults(ctx, server) })
	}
	tasks.Go(func() { samplingErr = h.recordUsage(ctx, server) })
	tasks.Go(func() { h.saveProfiles(ctx) })
	generatorErr := h.runGenerators(ctx)
	if server != nil && generatorErr == nil {
		h.waitUntil(ctx, endAt+30*time.Second)
	}
	cancel()
	tasks.Wait()
	if server != nil {
		<-server.exited
	}
	return errors.Join(generatorErr, injectionErr, samplingErr)
}

func (h *host) getTLSDirectory() string { return filepath.Join(h.Secrets, "hosts", "all") }

// getAdminAddress returns a loopback address, on which metrics need no token. Its port differs for hosts that share one machine.
func (h *host) getAdminAddress() string { return fmt.Sprint("127.0.0.1:", firstAdminPort+h.index) }

func (h *host) getResultPath(name string) string { return filepath.Join(h.Directory, "results", name) }

func (h *host) buildProcess(name string, arguments ...string) *process {
	return &process{binary: h.Binary, arguments: arguments, logPath: filepath.Join(h.Directory, name+".log")}
}

// buildServer returns nil on a host of clients.
func (h *host) buildServer() *process {
	tlsDirectory := h.getTLSDirectory()
	switch h.role {
	case storeRole:
		return h.buildProcess("store", "store", "--name", h.Host, "--data-directory", filepath.Join(h.Directory, "store"),
			"--members", strings.Join(formatAll("%[1]s=%[1]s:2380", h.Stores), ","), "--tls-directory", tlsDirectory,
			"--listen", h.ip+":2379", "--advertise-address", h.Host+":2379", "--peer-listen", h.ip+":2380")
	case nodeRole:
		return h.buildProcess("node", append([]string{
			"server", "--name", h.Host, "--host", h.Host, "--zone", fmt.Sprint("zone-", h.getZone(h.index)),
			"--store", strings.Join(formatAll("%s:2379", h.Stores), ","), "--state-directory", filepath.Join(h.Directory, "state"),
			"--key-file", filepath.Join(h.Secrets, "shared", "cluster.key"), "--token-keys", filepath.Join(h.Secrets, "shared", "token-keys"),
			"--tls-directory", tlsDirectory, "--allowed-origins", "https://app.example.com",
			"--signaling-certificate-file", filepath.Join(tlsDirectory, "cert.pem"), "--signaling-key-file", filepath.Join(tlsDirectory, "key.pem"),
			"--listen", h.ip + ":7880", "--advertise-url", "wss://" + h.Host + ":7880",
			"--peer-listen", h.ip + ":7881", "--advertise-peer-url", "https://" + h.Host + ":7881",
			"--admin-listen", h.getAdminAddress(), "--media-ip", h.ip,
		}, h.NodeFlags...)...)
	default:
		return nil
	}
}

func (h *host) runGenerators(ctx context.Context) error {
	scenario, err := h.buildScenario(h.layout, h.index)
	if err != nil {
		return err
	}
	scenarioPath := filepath.Join(h.Directory, "scenario.yaml")
	if err := os.WriteFile(scenarioPath, scenario, 0o600); err != nil {
		return err
	}
	h.waitUntil(ctx, generatorsAt)
	ctx, cancel := context.WithDeadline(ctx, h.start.Add(checksEndAt))
	defer cancel()
	var generators []*process
	for _, shard := range shardsByRole[h.role] {
		name := fmt.Sprint("generator-", shard)
		generator := h.buildProcess(name, "load", "run", scenarioPath, "--external-faults",
			"--url", strings.Join(formatAll("wss://%s:7880", h.listEntryNodes(h.index)), ","), "--node-names", strings.Join(h.Nodes, ","),
			"--key-file", filepath.Join(h.Secrets, "shared", "token-keys", "default.key"), "--key-id", "default",
			"--ca-file", filepath.Join(h.getTLSDirectory(), "ca.pem"), "--start-time", h.start.Format(time.RFC3339Nano),
			"--shard", fmt.Sprintf("%d/%d", shard, shardCount), "--workers", "1", "--worker-cores", "3",
			"--settle-timeout", "20s", "--samples", h.getResultPath(name+".samples.gz"))
		if err := generator.start(ctx); err != nil {
			return err
		}
		generators = append(generators, generator)
	}
	for _, generator := range generators {
		<-generator.exited
		if time.Now().Before(h.start) {
			err = fmt.Errorf("a generator ended before the measured phase; see %s", generator.logPath)
		}
	}
	return err
}
