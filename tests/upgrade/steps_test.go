package upgrade_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// runDocumentedStoreWait runs the manual's wait_for_store with binary, which its steps have just installed.
func runDocumentedStoreWait(t *testing.T, c *localcluster.Cluster, binary string) {
	manual, err := os.ReadFile("../../docs/guides/upgrade.md")
	require.NoError(t, err)
	replacements := []string{"--tls-directory /etc/rsfu/tls", "", "rsfu store-status", binary + " store-status"}
	for index := range 3 {
		replacements = append(replacements, fmt.Sprintf("10.0.0.1%d:2380", index+1), c.Members[index%len(c.Members)].PeerAddress)
	}
	function := strings.NewReplacer(replacements...).Replace(regexp.MustCompile(`wait_for_store\(\) .*`).FindString(string(manual)))
	output, err := exec.CommandContext(waiter.NewContext(t), "sh", "-c", function+"\nwait_for_store").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
