package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// setupDuration is the least time from the command to the first generator's start.
const setupDuration = 10 * time.Second

// hostFlags are the flags of every kind of run.
type hostFlags struct {
	Host      string   `required:"" help:"This host's entry in the lists. Its servers bind that address."`
	Start     int64    `required:"" placeholder:"UNIX_TIME" help:"Start of the measured phase on the first store host's clock, at least 90 s ahead, or 65 s with cells."`
	Binary    string   `default:"rsfu" help:"The rsfu executable."`
	Secrets   string   `default:"rsfu-secrets" type:"existingdir" help:"Output of: rsfu keygen all,HOST,HOST,..."`
	Directory string   `required:"" help:"New directory for the store's data, the logs and the subdirectory results."`
	NodeFlags []string `placeholder:"FLAG" help:"Further flags of every node."`
}

// host runs one host's processes.
type host struct {
	hostFlags
	schedule
	timeline
	role role
	// cell is empty in a run without cells.
	cell string
	ip   string
}

// generator is one `rsfu load run`.
type generator struct {
	name     string
	scenario []byte
	// nodeNames give the meaning of the scenario's node indexes.
	entryURLs, nodeNames   []string
	shardIndex, shardCount int
	workers                workers
}

// workers are the processes of a generator, with the cores of each.
type workers struct{ count, coreCount int }

// prepareRun creates the directories, and sets the host's address and its schedule, by the clock of clockHost.
// That host serves its clock until ctx ends.
func (h *host) prepareRun(ctx context.Context, clockHost string) error {
	h.start = time.Unix(h.Start, 0)
	if lead := time.Until(h.start); lead < setupDuration-h.generatorsAt {
		return fmt.Errorf("--start is %v ahead, expected at least %v", lead.Round(time.Second), setupDuration-h.generatorsAt)
	}
	addresses, err := net.DefaultResolver.LookupIP(ctx, "ip4", h.Host)
	if err != nil {
		return err
	}
	h.ip = addresses[0].String()
	if err := errors.Join(os.Mkdir(h.Directory, 0o700), os.Mkdir(h.getResultPath(""), 0o700)); err != nil {
		return err
	}
	if h.Host == clockHost {
		connection, err := new(net.ListenConfig).ListenPacket(ctx, "udp", net.JoinHostPort(h.ip, clockPort))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		go serveClock(connection)
	}
	setupContext, cancel := context.WithDeadline(ctx, h.start)
	defer cancel()
	offset, err := measureClockOffset(setupContext, net.JoinHostPort(clockHost, clockPort))
	h.start = h.start.Add(offset)
	return err
}

// runProcesses keeps the servers running until every host's generators have ended their measured phase, and saves the logs.
func (h *host) runProcesses(parent context.Context, servers []*server, generators []generator) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	var tasks errgroup.Group
	for _, s := range servers {
		if err := os.MkdirAll(h.getResultPath(s.subdirectory), 0o700); err != nil {
			return err
		}
		if err := s.start(ctx); err != nil {
			return err
		}
		tasks.Go(func() error { return h.injectFaults(ctx, s) })
		tasks.Go(func() error { return h.recordUsage(ctx, s) })
		go h.saveProfiles(ctx, s)
	}
	if len(servers) == 0 {
		tasks.Go(func() error { return h.recordUsage(ctx, &server{}) })
	}
	err := h.runGenerators(ctx, generators)
	if len(servers) > 0 && err == nil {
		h.waitUntil(ctx, h.serversEndAt)
	}
	cancel()
	err = errors.Join(err, tasks.Wait())
	for _, s := range servers {
		<-s.exited
	}
	return errors.Join(err, h.saveLogs())
}

func (h *host) getTLSDirectory() string { return filepath.Join(h.Secrets, "hosts", "all") }

func (h *host) getResultPath(elements ...string) string {
	return filepath.Join(h.Directory, "results", filepath.Join(elements...))
}

func (h *host) buildProcess(name string, arguments ...string) *process {
	return &process{binary: h.Binary, arguments: arguments, logPath: filepath.Join(h.Directory, name+".log")}
}

func (h *host) runGenerators(ctx context.Context, generators []generator) (err error) {
	h.waitUntil(ctx, h.generatorsAt)
	ctx, cancel := context.WithDeadline(ctx, h.start.Add(h.endAt+checksDuration))
	defer cancel()
	var processes []*process
	for _, g := range generators {
		scenarioPath := filepath.Join(h.Directory, g.name+".yaml")
		if err := os.WriteFile(scenarioPath, g.scenario, 0o600); err != nil {
			return err
		}
		started := h.buildProcess(g.name, "load", "run", scenarioPath, "--external-faults",
			"--url", strings.Join(g.entryURLs, ","), "--node-names", strings.Join(g.nodeNames, ","),
			"--key-file", filepath.Join(h.Secrets, "shared", "token-keys", "default.key"), "--key-id", "default",
			"--ca-file", filepath.Join(h.getTLSDirectory(), "ca.pem"), "--start-time", h.start.Format(time.RFC3339Nano),
			"--shard", fmt.Sprintf("%d/%d", g.shardIndex, g.shardCount), "--workers", fmt.Sprint(g.workers.count), "--worker-cores", fmt.Sprint(g.workers.coreCount),
			"--settle-timeout", "20s", "--samples", h.getResultPath(g.name+".samples.gz"))
		if err := started.start(ctx); err != nil {
			return err
		}
		processes = append(processes, started)
	}
	for _, started := range processes {
		<-started.exited
		if time.Now().Before(h.start) {
			err = fmt.Errorf("a generator ended before the measured phase; see %s", started.logPath)
		}
	}
	return err
}
