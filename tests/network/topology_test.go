//go:build linux

package network_test

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// serviceAddress is the sandbox's own, at which the DNS server and the load balancer listen.
	serviceAddress = "203.0.113.1"
	// silentAddress never responds to a phone.
	silentAddress = "203.0.113.99"

	natRules = `table ip gateway {
		chain translate { type nat hook postrouting priority 100; oifname "public" masquerade random; }
		chain discard { type filter hook forward priority 0; ip daddr ` + silentAddress + ` drop; }
	}`
)

// accessNetwork is a NAT gateway. Its name is that of its namespace, and of each phone's device toward it.
type accessNetwork struct {
	name, publicAddress string
	// privatePrefix is the first two bytes of its phones' addresses.
	privatePrefix string
}

var (
	wifi     = accessNetwork{name: "wifi", publicAddress: "203.0.113.201", privatePrefix: "192.168"}
	cellular = accessNetwork{name: "cellular", publicAddress: "203.0.113.202", privatePrefix: "100.64"}
)

// createTopology creates the two bridges and the two access networks.
func createTopology(t *testing.T) {
	runScript(t, "ip link set lo up")
	for bridge, address := range map[string]string{"public": serviceAddress, "private": "10.0.0.1"} {
		runScript(t, "ip link add name %[1]s up type bridge; ip address add %[2]s/24 dev %[1]s", bridge, address)
		t.Cleanup(func() { runScript(t, "ip link delete %s", bridge) })
	}
	for _, network := range []accessNetwork{wifi, cellular} {
		createNamespace(t, network.name)
		connectToBridge(t, network.name, "public", network.publicAddress)
		runScript(t, "ip netns exec %s sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'", network.name)
		runScript(t, "ip netns exec %s nft '%s'", network.name, natRules)
	}
}

func createNamespace(t *testing.T, name string) {
	runScript(t, "ip netns add %[1]s; ip -n %[1]s link set lo up", name)
	t.Cleanup(func() { runScript(t, "ip netns delete %s", name) })
}

// connectToBridge gives namespace a device with the bridge's name. The bridge's port is named NAMESPACE-BRIDGE.
func connectToBridge(t *testing.T, namespace, bridge, address string) {
	runScript(t, `
		ip link add name %[1]s-%[2]s up master %[2]s type veth peer name %[2]s netns %[1]s
		ip -n %[1]s address add %[3]s/24 dev %[2]s
		ip -n %[1]s link set %[2]s up`, namespace, bridge, address)
	t.Cleanup(func() { runScript(t, "ip link delete %s-%s", namespace, bridge) })
}

// newCommand returns a command that runs in namespace with an empty environment, and is killed when the test ends.
func newCommand(t *testing.T, namespace string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "ip", append([]string{"netns", "exec", namespace}, arguments...)...)
	command.Env = []string{}
	return command
}

// startProcess starts a command that has the test's context.
func startProcess(t *testing.T, command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func runScript(t *testing.T, format string, arguments ...any) {
	t.Helper()
	require.NoError(t, executeScript(fmt.Sprintf(format, arguments...)))
}

func executeScript(script string) error {
	if output, err := exec.Command("sh", "-exc", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%w:\n%s", err, output)
	}
	return nil
}
