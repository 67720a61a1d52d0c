package hugepage

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAdviseHeapMarksMappingsWithoutTouchingThem(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	AdviseHeap()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))

	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	require.True(t, regexp.MustCompile(`VmFlags:.* hg`).Match(mappings), "no mapping has the huge page advice")
	require.Less(t, int(after.Maxrss-before.Maxrss)<<10, smallHeapBlocks*blockBytes/2)
}
