package version

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/semver"
)

func TestVersionNamesTheCommitIfItIsKnown(t *testing.T) {
	for _, test := range []struct{ base, moduleVersion, expected string }{
		{"v0.4.0-dev", "v0.0.0-20270110175000-1a2b3c4d5e6f", "v0.4.0-dev.20270110175000+1a2b3c4d5e6f"},
		{"v0.4.0-dev", "v0.3.1-0.20270110175000-1a2b3c4d5e6f+dirty", "v0.4.0-dev.20270110175000+1a2b3c4d5e6f.dirty"},
		{"v0.4.0", "v0.0.0-20270110175000-1a2b3c4d5e6f", "v0.4.0+1a2b3c4d5e6f"},
		{"v0.4.0", "v0.4.0", "v0.4.0"},
		{"v0.4.0-dev", "(devel)", "v0.4.0-dev"},
		{"v0.4.0-dev", "", "v0.4.0-dev"},
	} {
		assert.Equal(t, test.expected, appendCommit(test.base, test.moduleVersion))
	}
}

func TestLaterBuildHasHigherVersion(t *testing.T) {
	versions := []string{
		"v0.0.0-20270110041813-22e16352aaaa", // Release 0.3.0 reports the toolchain's version.
		appendCommit("v0.4.0-dev", "v0.0.0-20270110175000-ffffffffffff"),
		appendCommit("v0.4.0-dev", "v0.0.0-20270110175001-000000000000"),
		appendCommit("v0.4.0", "v0.0.0-20270111000000-1a2b3c4d5e6f"),
		appendCommit("v0.5.0-dev", "(devel)"),
	}
	for index, later := range versions[1:] {
		assert.Positive(t, semver.Compare(later, versions[index]), "%s follows %s", later, versions[index])
	}
}

func TestBrowserSDKHasTheSameVersion(t *testing.T) {
	for _, name := range []string{"package.json", "web/package.json"} {
		data, err := os.ReadFile("../../../" + name)
		require.NoError(t, err)
		var manifest struct {
			Version string `json:"version"`
		}
		require.NoError(t, json.Unmarshal(data, &manifest))
		assert.Equal(t, number, "v"+manifest.Version, name)
	}
}
