package deployment_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKubernetesManifestsLimitRestartsAndCapacity(t *testing.T) {
	for name, expected := range map[string]string{
		"store.yaml": `(?m)^  updateStrategy: \{type: OnDelete\}`,
		"node.yaml":  `(?m)^ +- \{name: GOMAXPROCS, .*resource: requests\.cpu`,
	} {
		manifest, err := os.ReadFile("../../deploy/kubernetes/" + name)
		require.NoError(t, err)
		require.Regexp(t, expected, string(manifest))
	}
}
