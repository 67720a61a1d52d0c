package main

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const (
	usageFileName = "usage.jsonl.gz"
	// sampleMargin exceeds the time by which a sample is late.
	sampleMargin   = time.Second
	metricsTimeout = 750 * time.Millisecond
	// Every profileStride-th node is profiled for profileDuration, from each of the timeline's profileTimes.
	profileStride   = 10
	profileDuration = 10 * time.Second
)

// usage is a sample of a host's cumulative counters.
type usage struct {
	Host string `json:"host"`
	Role role   `json:"role"`
	Cell string `json:"cell,omitempty"`
	// StartTime is that of the measured phase on the host's clock, and Seconds counts from it.
	StartTime time.Time      `json:"start_time"`
	Seconds   float64        `json:"seconds"`
	CPU       procfs.CPUStat `json:"cpu"`
	// The network counters are those of the busiest interface other than loopback, in both directions.
	NetworkBytes   uint64 `json:"network_bytes"`
	NetworkPackets uint64 `json:"network_packets"`
	// NetworkDrops are the packets that this interface has dropped, and SocketDrops the datagrams that full UDP sockets have.
	NetworkDrops uint64  `json:"network_drops"`
	SocketDrops  float64 `json:"socket_drops"`
	// The server is one node or member. Its counters restart with it.
	ServerCPUSeconds    float64 `json:"server_cpu_seconds"`
	ServerResidentBytes int     `json:"server_resident_bytes"`
	// Metrics are a node's series other than 0. It is empty if the node did not answer.
	Metrics map[string]float64 `json:"metrics,omitempty"`
}

// recordUsage writes a sample every usageInterval until ctx ends.
func (h *host) recordUsage(ctx context.Context, s *server) error {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	proc, err := procfs.NewDefaultFS()
	for at := time.Since(h.start).Truncate(h.usageInterval); err == nil && h.waitUntil(ctx, at); at += h.usageInterval {
		var sample usage
		if sample, err = h.readUsage(ctx, proc, s); err == nil {
			err = json.NewEncoder(writer).Encode(sample)
		}
	}
	return errors.Join(err, writer.Close(), os.WriteFile(h.getResultPath(s.subdirectory, usageFileName), buffer.Bytes(), 0o600))
}

func (h *host) readUsage(ctx context.Context, proc procfs.FS, s *server) (usage, error) {
	stat, statErr := proc.Stat()
	interfaces, networkErr := proc.NetDev()
	sample := usage{Host: h.Host, Role: h.role, Cell: h.cell, StartTime: h.start, Seconds: time.Since(h.start).Seconds(), CPU: stat.CPUTotal}
	for name, counters := range interfaces {
		if packetCount := counters.RxPackets + counters.TxPackets; name != "lo" && packetCount > sample.NetworkPackets {
			sample.NetworkBytes, sample.NetworkPackets = counters.RxBytes+counters.TxBytes, packetCount
			sample.NetworkDrops = counters.RxDropped + counters.TxDropped
		}
	}
	if self, err := proc.Self(); err == nil {
		if counters, _ := self.Snmp(); counters.Udp.RcvbufErrors != nil {
			sample.SocketDrops = *counters.Udp.RcvbufErrors
		}
	}
	// A killed server has neither a process nor metrics.
	if s.process != nil {
		if process, err := proc.Proc(s.current.Load().Pid); err == nil {
			processStat, _ := process.Stat()
			sample.ServerCPUSeconds, sample.ServerResidentBytes = processStat.CPUTime(), processStat.ResidentMemory()
		}
	}
	if s.adminAddress != "" {
		text, _ := s.fetchAdminPath(ctx, "/metrics", metricsTimeout)
		sample.Metrics = parseMetrics(text)
	}
	return sample, errors.Join(statErr, networkErr)
}

// parseMetrics returns rsfu's series by their name and labels.
func parseMetrics(text []byte) map[string]float64 {
	valueBySeries := make(map[string]float64)
	for lines := bufio.NewScanner(bytes.NewReader(text)); lines.Scan(); {
		if line, isOwn := strings.CutPrefix(lines.Text(), "rsfu_"); isOwn {
			separatorIndex := strings.LastIndexByte(line, ' ')
			if value, _ := strconv.ParseFloat(line[separatorIndex+1:], 64); value != 0 {
				valueBySeries[line[:separatorIndex]] = value
			}
		}
	}
	return valueBySeries
}

func (h *host) saveProfiles(ctx context.Context, s *server) {
	if !s.isProfiled {
		return
	}
	for _, at := range h.profileTimes {
		h.waitUntil(ctx, at)
		profile, err := s.fetchAdminPath(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", profileDuration.Seconds()), 3*profileDuration)
		if err == nil {
			err = os.WriteFile(h.getResultPath(s.subdirectory, fmt.Sprintf("cpu-%v.pprof", at.Seconds())), profile, 0o600)
		}
		if err != nil {
			fmt.Printf("no CPU profile at %v: %v\n", at, err)
		}
	}
}

func (s *server) fetchAdminPath(ctx context.Context, path string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.adminAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status is %s, expected 200", path, response.Status)
	}
	return io.ReadAll(response.Body)
}
