package client_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSDKCompilesNoServerCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "rsfu/protocol")
	for path := range strings.FieldsSeq(string(output)) {
		assert.NotRegexp(t, `etcd|protobuf|jwt|rsfu/internal/(room$|room/replica|store|cluster|server|forward)`, path)
	}
}
