// Package deployment_test follows docs/deployment.md on loopback, with the files of deploy/.
package deployment_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

const hostCount = 3

var (
	waiter                = clustertest.Waiter{Timeout: time.Minute, PollInterval: 50 * time.Millisecond}
	waitUntil, newContext = waiter.WaitUntil, waiter.NewContext
)

// securedCluster has TLS on every client, peer and store connection.
type securedCluster struct {
	t *testing.T
	// directory is the working directory of every command.
	directory string
	hosts     []*host
	clientTLS *tls.Config
}

// host runs one node and one store member.
type host struct {
	name, tlsDirectory                       string
	clientAddress, peerAddress, adminAddress string
	storeAddress, storePeerAddress           string
	nodeArguments, memberArguments           string
	node, member                             *exec.Cmd
}

func startCluster(t *testing.T) *securedCluster {
	c := prepareCluster(t)
	for _, h := range c.hosts {
		c.startMember(h, c.hosts, "rsfu-secrets/hosts/"+h.name)
	}
	for _, h := range c.hosts {
		c.waitForMember(h)
		c.startNode(h)
	}
	return c
}

// prepareCluster creates the files and the hosts, and starts no process.
func prepareCluster(t *testing.T) *securedCluster {
	c := &securedCluster{t: t, directory: t.TempDir()}
	require.NoError(t, os.CopyFS(c.directory, os.DirFS("../../deploy/systemd")))
	c.writeFile("turn.key", "0123456789abcdef")
	for index := range hostCount {
		c.addHost(fmt.Sprint("host-", index))
	}
	authorities, err := certificate.ReadAuthorities(filepath.Join(c.directory, "rsfu-secrets/ca/ca.pem"))
	require.NoError(t, err)
	c.clientTLS = &tls.Config{RootCAs: authorities}
	return c
}

// startMember starts h's member of the store on storeHosts, and sets the arguments of its node.
func (c *securedCluster) startMember(h *host, storeHosts []*host, tlsDirectory string) {
	var members, endpoints []string
	for _, other := range storeHosts {
		members, endpoints = append(members, other.name+"="+other.storePeerAddress), append(endpoints, other.storeAddress)
	}
	h.tlsDirectory = tlsDirectory
	common, publicDirectory := " --name "+h.name+" --tls-directory "+tlsDirectory, "rsfu-secrets/hosts/"+h.name
	h.memberArguments = "store --config store.yaml --data-directory " + h.name + common +
		" --listen " + h.storeAddress + " --peer-listen " + h.storePeerAddress + " --members " + strings.Join(members, ",")
	h.member = c.startProcess(h.memberArguments)
	h.nodeArguments = "server --config server.yaml" + common + " --store " + strings.Join(endpoints, ",") +
		" --listen " + h.clientAddress + " --advertise-url wss://" + h.clientAddress +
		" --peer-listen " + h.peerAddress + " --admin-listen " + h.adminAddress +
		" --media-ip 127.0.0.1 --advertise-media-ip 127.0.0.1 --media-port 0" +
		" --signaling-certificate-file " + publicDirectory + "/cert.pem --signaling-key-file " + publicDirectory + "/key.pem" +
		" --key-file rsfu-secrets/shared/cluster.key --token-keys rsfu-secrets/shared/token-keys" +
		" --state-directory state --turn-urls turn:turn.invalid --turn-secret-file turn.key"
}

func (c *securedCluster) addHost(name string) *host {
	h := &host{name: name}
	for _, address := range []*string{&h.clientAddress, &h.peerAddress, &h.adminAddress, &h.storeAddress, &h.storePeerAddress} {
		reserved, release, err := localcluster.ReserveAddress()
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = release() })
		*address = reserved
	}
	c.runCommand("keygen " + name + ",127.0.0.1")
	c.hosts = append(c.hosts, h)
	return h
}

func (c *securedCluster) waitForMember(h *host) {
	waitUntil(c.t, "the store member is ready", func() bool {
		return c.newCommand("store-status --tls-directory "+h.tlsDirectory+" "+h.storePeerAddress).Run() == nil
	})
}

func (c *securedCluster) startNode(h *host) {
	h.node = c.startProcess(h.nodeArguments)
	waitUntil(c.t, h.name+" is ready", func() bool {
		_, succeeded := c.fetchPage("https://" + h.clientAddress + "/readyz")
		return succeeded
	})
}

func (c *securedCluster) newCommand(arguments string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), clustertest.BuildBinary(c.t), strings.Fields(arguments)...)
	command.Dir = c.directory
	return command
}

func (c *securedCluster) runCommand(arguments string) string {
	output, err := c.newCommand(arguments).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// startProcess starts a process that is killed when the test ends.
func (c *securedCluster) startProcess(arguments string) *exec.Cmd {
	command := c.newCommand(arguments)
	command.Stderr = c.t.Output()
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	return command
}

func (c *securedCluster) readFile(name string) string {
	text, err := os.ReadFile(filepath.Join(c.directory, name))
	require.NoError(c.t, err)
	return string(text)
}

func (c *securedCluster) writeFile(name, text string) {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, name), []byte(text), 0o600))
}

func (c *securedCluster) removePath(name string) {
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, name)))
}

func (c *securedCluster) fetchPage(url string) (body string, succeeded bool) {
	client := http.Client{Timeout: waiter.Timeout, Transport: &http.Transport{TLSClientConfig: c.clientTLS, DisableKeepAlives: true}}
	response, err := client.Get(url)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err == nil && response.StatusCode == http.StatusOK
}

// fetchMetrics returns the metrics of all running nodes.
func (c *securedCluster) fetchMetrics() string {
	var pages strings.Builder
	for _, h := range c.hosts {
		page, _ := c.fetchPage("http://" + h.adminAddress + "/metrics")
		pages.WriteString(page)
	}
	return pages.String()
}
