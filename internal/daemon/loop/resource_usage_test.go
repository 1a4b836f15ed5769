package loop

import (
	"math"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestResourceUsageDescribesThisProcess(t *testing.T) {
	usage, err := newLoop(t).ReadResourceUsage()
	require.NoError(t, err)
	require.Positive(t, usage.ProcessorLimit)
	require.LessOrEqual(t, usage.ProcessorLimit, float64(runtime.GOMAXPROCS(0)))
	require.Positive(t, usage.IdleTime)
	require.Positive(t, usage.OwnTime)
}

func TestProcessorQuotaIsTheLowestOfAllAncestors(t *testing.T) {
	unified := []procfs.Cgroup{{Path: "/pods/node"}}
	legacy := []procfs.Cgroup{{HierarchyID: 2, Controllers: []string{"memory"}, Path: "/"}, {HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/node"}}
	for name, test := range map[string]struct {
		groups   []procfs.Cgroup
		contents map[string]string
		expected float64
	}{
		"no files":        {unified, nil, math.Inf(1)},
		"no quota":        {unified, map[string]string{"pods/node/cpu.max": "max 100000\n"}, math.Inf(1)},
		"ancestor":        {unified, map[string]string{"pods/node/cpu.max": "400000 100000\n", "pods/cpu.max": "150000 100000\n"}, 1.5},
		"mounted as root": {unified, map[string]string{"cpu.max": "50000 100000\n"}, 0.5},
		"version 1":       {legacy, map[string]string{"cpu/node/cpu.cfs_quota_us": "200000\n", "cpu/node/cpu.cfs_period_us": "100000\n"}, 2},
		"version 1, none": {legacy, map[string]string{"cpu/node/cpu.cfs_quota_us": "-1\n", "cpu/node/cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
	} {
		root := fstest.MapFS{}
		for path, content := range test.contents {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		require.Equal(t, test.expected, readProcessorQuota(root, test.groups), name)
	}
}
