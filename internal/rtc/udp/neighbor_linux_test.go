package udp

import (
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const namespaceVariable = "RSFU_UDP_TEST_NAMESPACE"

// silentLinkCommands create a link on which an ARP request stays unanswered for minutes.
const silentLinkCommands = `link set lo up
link add near type veth peer name far
address add 192.0.2.1/24 dev near
link set near up
link set far up
ntable change name arp_cache dev near retrans 60000
`

func TestUnreachableNeighborDoesNotDelayOtherDestinations(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=30s")
		child.Env = append(os.Environ(), namespaceVariable+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		}
		output, err := child.CombinedOutput()
		if child.Process == nil {
			t.Skipf("no user and network namespaces: %v", err)
		}
		require.NoError(t, err, "%s", output)
		return
	}
	setup := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	setup.Stdin = strings.NewReader(silentLinkCommands)
	output, err := setup.CombinedOutput()
	require.NoError(t, err, "%s", output)

	sender, receiver := openSocket(t, Listen, "192.0.2.1:5000"), openSocket(t, Listen, "192.0.2.1:0")
	ShareSendBuffers([]*Socket{sender, openSocket(t, Listen, "192.0.2.1:5000")})
	require.NoError(t, callWithDescriptor(sender.rawConn, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, 8<<10)
	}))
	datagrams, batch := createDatagrams(slices.Repeat([]int{1200}, 30)...), sender.NewBatch()
	addDatagrams(batch, netip.MustParseAddrPort("192.0.2.2:5000"), datagrams)
	addDatagrams(batch, receiver.LocalAddress(), datagrams)
	require.Zero(t, batch.Flush())
	requireDatagrams(t, receiver, sender.LocalAddress(), datagrams)
}
