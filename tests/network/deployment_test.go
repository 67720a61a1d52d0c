//go:build linux

package network_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

const (
	hostCount = 3

	domain           = ".rsfu.example.com"
	loadBalancerName = "join" + domain
	// partlyDeadName resolves to silentAddress first, and then to the load balancer.
	partlyDeadName = "seeds" + domain

	loadBalancerConfig = `global
	maxconn 256
listen signaling
	mode tcp
	bind ` + serviceAddress + `:443
	balance roundrobin
	timeout connect 2s
	timeout client 1m
	timeout server 1m
	option httpchk GET /readyz
	default-server check check-ssl ca-file public/ca.pem
`
)

var waitUntil = clustertest.Waiter{Timeout: time.Minute, PollInterval: 50 * time.Millisecond}.WaitUntil

// deployment is three hosts that run the files of deploy/systemd, with their DNS records and a load balancer.
type deployment struct {
	// t is the test with which the processes end.
	t                 *testing.T
	binary, directory string
	hosts             []*host
	dns               *dnsServer
	httpClient        *http.Client
	phoneCount        int
}

type host struct {
	namespace, nodeName, privateAddress, publicAddress string
	// services has the processes "store" and "server".
	services map[string]*exec.Cmd
}

func startDeployment(t *testing.T) *deployment {
	d := &deployment{t: t, binary: clustertest.BuildBinary(t), directory: t.TempDir()}
	t.Cleanup(d.printLogsAfterFailure)
	createTopology(t)
	d.issuePublicCertificate()
	records := map[string][]string{loadBalancerName: {serviceAddress}, partlyDeadName: {silentAddress, serviceAddress}}
	for number := 1; number <= hostCount; number++ {
		h := d.addHost(number)
		records[h.nodeName+domain] = []string{h.publicAddress}
	}
	d.dns = startDNSServer(t, records)
	d.startServices(t, "store", d.hosts...)
	d.startServices(t, "server", d.hosts...)
	d.startLoadBalancer()
	return d
}

// issuePublicCertificate writes a wildcard certificate to public/. Its authority is not the cluster's.
func (d *deployment) issuePublicCertificate() {
	authority, err := certificate.OpenAuthority(filepath.Join(d.directory, "public-ca"))
	require.NoError(d.t, err)
	require.NoError(d.t, authority.IssueHost(filepath.Join(d.directory, "public"), certificate.Names{"*" + domain}))
	authorities, err := certificate.ReadAuthorities(filepath.Join(d.directory, "public/ca.pem"))
	require.NoError(d.t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}
	d.httpClient = &http.Client{Timeout: 5 * time.Second, Transport: transport}
}

// addHost changes only the paths of the two YAML files, and the settings that they say differ on each host.
func (d *deployment) addHost(number int) *host {
	h := &host{
		namespace: fmt.Sprint("host-", number), nodeName: fmt.Sprint("node-", number),
		privateAddress: fmt.Sprint("10.0.0.", 10+number), publicAddress: fmt.Sprint("203.0.113.", 10+number),
		services: map[string]*exec.Cmd{},
	}
	d.hosts = append(d.hosts, h)
	createNamespace(d.t, h.namespace)
	connectToBridge(d.t, h.namespace, "public", h.publicAddress)
	connectToBridge(d.t, h.namespace, "private", h.privateAddress)
	_, err := d.runCommand("keygen", h.privateAddress)
	require.NoError(d.t, err)
	replacer := strings.NewReplacer(
		"node-1", h.nodeName,
		"name: store-1", fmt.Sprint("name: store-", number),
		"listen: 10.0.0.11", "listen: "+h.privateAddress,
		"203.0.113.11", h.publicAddress,
		"/etc/rsfu/shared", "rsfu-secrets/shared",
		"/etc/rsfu/tls", "rsfu-secrets/hosts/"+h.privateAddress,
		"/etc/rsfu/public/fullchain.pem", "public/cert.pem",
		"/etc/rsfu/public/privkey.pem", "public/key.pem",
		"/var/lib/rsfu/", h.namespace+"-",
	)
	for _, service := range []string{"store", "server"} {
		template, err := os.ReadFile("../../deploy/systemd/" + service + ".yaml")
		require.NoError(d.t, err)
		d.writeFile(h.namespace+"-"+service+".yaml", replacer.Replace(string(template)))
	}
	return h
}

func (d *deployment) startLoadBalancer() {
	var servers strings.Builder
	for _, h := range d.hosts {
		fmt.Fprintf(&servers, "\tserver %s %s:443\n", h.nodeName, h.publicAddress)
	}
	d.writeFile("haproxy.cfg", loadBalancerConfig+servers.String())
	d.startDaemon("haproxy", exec.CommandContext(d.t.Context(), "haproxy", "-db", "-f", "haproxy.cfg"))
	waitUntil(d.t, "the load balancer is ready", func() bool { return d.isNameReady(loadBalancerName) })
}

// startServices starts service on each of hosts, and waits for the manual's readiness checks.
func (d *deployment) startServices(t *testing.T, service string, hosts ...*host) {
	for _, h := range hosts {
		name := h.namespace + "-" + service
		h.services[service] = newCommand(d.t, h.namespace, d.binary, service, "--config", name+".yaml")
		h.services[service].Env = append(h.services[service].Environ(), "STATE_DIRECTORY=state")
		d.startDaemon(name, h.services[service])
	}
	for _, h := range hosts {
		waitUntil(t, "the "+service+" of "+h.namespace+" is ready", func() bool {
			if service == "server" {
				return d.isNameReady(h.nodeName + domain)
			}
			_, err := d.runCommand("store-status", "--tls-directory", "rsfu-secrets/hosts/"+h.privateAddress, h.privateAddress+":2380")
			return err == nil
		})
	}
}

func (d *deployment) startDaemon(name string, command *exec.Cmd) {
	logFile, err := os.OpenFile(filepath.Join(d.directory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(d.t, err)
	defer logFile.Close()
	command.Dir, command.Stderr = d.directory, logFile
	startProcess(d.t, command)
}

func (d *deployment) isNameReady(name string) bool {
	response, err := d.httpClient.Get("https://" + name + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (d *deployment) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(d.t.Context(), d.binary, arguments...)
	command.Dir, command.Env = d.directory, []string{}
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("rsfu %s: %w: %s", arguments[0], err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func (d *deployment) writeFile(name, text string) {
	require.NoError(d.t, os.WriteFile(filepath.Join(d.directory, name), []byte(text), 0o600))
}

func (d *deployment) printLogsAfterFailure() {
	const tailBytes = 16 << 10
	if !d.t.Failed() {
		return
	}
	paths, err := filepath.Glob(filepath.Join(d.directory, "*.log"))
	require.NoError(d.t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(d.t, err)
		d.t.Logf("%s:\n%s", filepath.Base(path), text[max(0, len(text)-tailBytes):])
	}
}

// stopService waits for the exit, which must be a clean one after SIGTERM.
func (h *host) stopService(t *testing.T, service string, signal syscall.Signal) {
	require.NoError(t, h.services[service].Process.Signal(signal))
	if err := h.services[service].Wait(); signal == syscall.SIGTERM {
		require.NoError(t, err)
	}
}

// setLinks sets both of the host's bridge ports to the state "up" or "down".
func (h *host) setLinks(t *testing.T, state string) {
	runScript(t, "ip link set %[1]s-public %[2]s; ip link set %[1]s-private %[2]s", h.namespace, state)
}
