package deployment_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// Each host is a cell. The last has the same keys, but a certificate of another authority.
func TestCellsFormOneServiceOnlyWithTheSameAuthority(t *testing.T) {
	c := prepareCluster(t)
	foreignHost := c.hosts[hostCount-1]
	c.runCommand("keygen --directory other-secrets " + foreignHost.name + ",127.0.0.1")
	for index, h := range c.hosts {
		secrets := "rsfu-secrets"
		if h == foreignHost {
			secrets = "other-secrets"
		}
		c.startMember(h, []*host{h}, secrets+"/hosts/"+h.name)
		h.nodeArguments += fmt.Sprint(" --cell cell-", index)
		c.waitForMember(h)
		c.startNode(h)
	}
	c.hosts = c.hosts[:hostCount-1]
	formatAdminFlags := func(h *host) string {
		return " --admin-url http://" + h.adminAddress + " --admin-token-file rsfu-secrets/shared/admin.token"
	}
	c.runCommand("cell init cell-0" + formatAdminFlags(c.hosts[0]))
	output, err := c.newCommand("cell add cell-2 https://" + foreignHost.peerAddress + formatAdminFlags(c.hosts[0])).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "unknown authority")
	c.runCommand("cell add cell-1 https://" + c.hosts[1].peerAddress + formatAdminFlags(c.hosts[0]))

	class := c.startClass()
	owner := class.waitForAudio(nil)
	// One of the hosts forwards the command, and redirects the joins.
	for _, h := range c.hosts {
		urls := []string{"wss://" + h.clientAddress}
		c.runCommand("room ban algebra banned-" + h.name + formatAdminFlags(h))
		var refusal *protocol.Error
		require.ErrorAs(t, c.joinRoom("banned-"+h.name, defaultKeyArguments, client.Config{URLs: urls}), &refusal)
		require.Equal(t, protocol.CodeBanned, refusal.Code)
		require.NoError(t, c.joinRoom("guest-"+h.name, defaultKeyArguments, client.Config{URLs: urls}))
	}
	require.Same(t, owner, class.waitForAudio(nil))
}
