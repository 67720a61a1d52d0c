package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

const (
	firstAdminPort = 8000
	// The first node of a host has the standard ports, and each further one has the next ones.
	firstSignalingPort, firstMediaPort = 7880, 7900
	maxNodesPerHost                    = (firstMediaPort - firstSignalingPort) / 2
)

// server is a node or a store member. The zero value stands for the absent server of a host of clients.
type server struct {
	*process
	// subdirectory separates the files of several nodes on one host.
	subdirectory string
	// adminAddress is empty for a member.
	adminAddress string
	isProfiled   bool
	// faults are its own, in time order.
	faults []fault
}

// node identifies one node of a run.
type node struct {
	name, host, zone string
	// index counts the nodes of the run, and portIndex those of its host.
	index, portIndex int
}

func (n node) getSignalingPort() int { return firstSignalingPort + 2*n.portIndex }

func (n node) getURL() string { return fmt.Sprintf("wss://%s:%d", n.host, n.getSignalingPort()) }

func (n node) getPeerURL() string {
	return fmt.Sprintf("https://%s:%d", n.host, n.getSignalingPort()+1)
}

// getAdminAddress returns a loopback address, on which metrics need no token. Its port differs for hosts that share one machine.
func (n node) getAdminAddress() string { return fmt.Sprint("127.0.0.1:", firstAdminPort+n.index) }

// buildMember returns this host's member of the store on storeHosts. memberIndex is its index in faults.
func (h *host) buildMember(storeHosts []string, memberIndex int, faults []fault) *server {
	return &server{
		faults: slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.action != pauseMember || f.index != memberIndex && f.index != leaderIndex }),
		process: h.buildProcess("store", "store", "--name", h.Host, "--data-directory", filepath.Join(h.Directory, "store"),
			"--members", strings.Join(formatAll("%[1]s=%[1]s:2380", storeHosts), ","), "--tls-directory", h.getTLSDirectory(),
			"--listen", h.ip+":2379", "--advertise-address", h.Host+":2379", "--peer-listen", h.ip+":2380"),
	}
}

// buildNode returns the server of n, which is on this host.
func (h *host) buildNode(n node, subdirectory string, storeHosts []string, faults []fault, flags ...string) *server {
	tlsDirectory := h.getTLSDirectory()
	return &server{
		subdirectory: subdirectory, adminAddress: n.getAdminAddress(), isProfiled: n.index%profileStride == 1,
		faults: slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.action == pauseMember || f.index != n.index }),
		process: h.buildProcess(filepath.Join(subdirectory, "node"), slices.Concat([]string{
			"server", "--name", n.name, "--host", n.host, "--zone", n.zone,
			"--store", strings.Join(formatAll("%s:2379", storeHosts), ","), "--state-directory", filepath.Join(h.Directory, subdirectory, "state"),
			"--key-file", filepath.Join(h.Secrets, "shared", "cluster.key"), "--token-keys", filepath.Join(h.Secrets, "shared", "token-keys"),
			"--tls-directory", tlsDirectory, "--allowed-origins", "https://app.example.com",
			"--signaling-certificate-file", filepath.Join(tlsDirectory, "cert.pem"), "--signaling-key-file", filepath.Join(tlsDirectory, "key.pem"),
			"--listen", fmt.Sprint(h.ip, ":", n.getSignalingPort()), "--advertise-url", n.getURL(),
			"--peer-listen", fmt.Sprint(h.ip, ":", n.getSignalingPort()+1), "--advertise-peer-url", n.getPeerURL(),
			"--admin-listen", n.getAdminAddress(), "--media-ip", h.ip, "--media-port", fmt.Sprint(firstMediaPort + n.portIndex),
		}, flags, h.NodeFlags)...),
	}
}
