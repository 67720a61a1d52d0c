package deployment_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// requireSettings matches regular expressions against the lines of the files in deploy/.
func requireSettings(t *testing.T, patternsByFile map[string][]string) {
	for name, patterns := range patternsByFile {
		content, err := os.ReadFile("../../deploy/" + name)
		require.NoError(t, err)
		for _, pattern := range patterns {
			assert.Regexp(t, "(?m)"+pattern, string(content), name)
		}
	}
}

func TestKubernetesManifestsLimitRestartsAndCapacity(t *testing.T) {
	requireSettings(t, map[string][]string{
		"kubernetes/store.yaml": {`^  updateStrategy: \{type: OnDelete\}`},
		"kubernetes/node.yaml":  {`^ +- \{name: GOMAXPROCS, .*resource: requests\.cpu`},
	})
}

func TestKubernetesManifestRequiresThreeZonesForTheStore(t *testing.T) {
	requireSettings(t, map[string][]string{"kubernetes/store.yaml": {
		`^      topologySpreadConstraints:\n +- \{maxSkew: 1, minDomains: 3, topologyKey: topology\.kubernetes\.io/zone, whenUnsatisfiable: DoNotSchedule, .*app: rsfu-store`,
	}})
}

func TestNodesHaveAStateDirectoryApartFromTheStore(t *testing.T) {
	requireSettings(t, map[string][]string{
		"systemd/rsfu@.service": {`^StateDirectory=rsfu rsfu-node$`, `^Environment=RSFU_STATE_DIRECTORY=/var/lib/rsfu-node$`},
		"kubernetes/node.yaml": {
			`\{name: RSFU_STATE_DIRECTORY, value: /var/lib/rsfu-node\}`, `\{name: state, mountPath: /var/lib/rsfu-node\}`, `\{name: state, hostPath: `,
		},
	})
}

func TestSysctlFileRaisesTheLimitOnICMPErrors(t *testing.T) {
	requireSettings(t, map[string][]string{
		"systemd/rsfu-sysctl.conf": {`^net\.ipv4\.icmp_msgs_per_sec = \d{5,}$`, `^net\.ipv4\.icmp_msgs_burst = \d{5,}$`},
	})
}
