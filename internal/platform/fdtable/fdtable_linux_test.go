package fdtable

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveGrowsTheTable(t *testing.T) {
	Reserve()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	require.Regexp(t, `FDSize:\s+\d{4}`, string(status))
}
