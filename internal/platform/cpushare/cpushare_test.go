package cpushare

import (
	"math"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestQuotaIsTheLowestOfTheCgroupAndItsAncestors(t *testing.T) {
	root := fstest.MapFS{}
	require.Equal(t, math.Inf(1), readQuota(root))

	root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte("1:name=systemd:/other\n0::/pod/container\n")}
	root["sys/fs/cgroup/other/cpu.max"] = &fstest.MapFile{Data: []byte("1000 100000\n")}
	root["sys/fs/cgroup/pod/container/cpu.max"] = &fstest.MapFile{Data: []byte("max 100000\n")}
	require.Equal(t, math.Inf(1), readQuota(root))

	root["sys/fs/cgroup/pod/cpu.max"] = &fstest.MapFile{Data: []byte("150000 100000\n")}
	require.InDelta(t, 1.5, readQuota(root), 0)
	root["sys/fs/cgroup/cpu.max"] = &fstest.MapFile{Data: []byte("50000 100000\n")}
	require.InDelta(t, 0.5, readQuota(root), 0)
}

func TestWithheldShareRefersToTheTimeThatTheMachineDemanded(t *testing.T) {
	var monitor Monitor
	stat := procfs.CPUStat{User: 1000, Steal: 5000}
	advance := func(steal float64) {
		for range 100 {
			stat.User, stat.Steal, stat.Idle = stat.User+1, stat.Steal+steal, stat.Idle+3
			monitor.recordStat(stat)
		}
	}
	advance(0)
	require.InDelta(t, 1, monitor.getGrantedShare(), 0)
	advance(1)
	require.InDelta(t, 0.5, monitor.getGrantedShare(), 0.03)
	advance(0)
	require.InDelta(t, 1, monitor.getGrantedShare(), 0.01)
}

func TestProcessHasSomeOfItsCores(t *testing.T) {
	cores := new(Monitor).ReadCores()
	require.Positive(t, cores)
	require.LessOrEqual(t, cores, float64(runtime.GOMAXPROCS(0)))
	require.Positive(t, ReadProcessTime())
}
