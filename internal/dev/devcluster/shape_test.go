package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShapeOfFirstReleaseMatchesItsOptions(t *testing.T) {
	cluster := &Cluster{manifest: manifest{Shape: "{BinaryPath: Directory: Detach:false NodeCount:4 ControllersPerSite:3 " +
		"ShardCount:8 ScatterWidth:1 RoundTrip:1.5ms LinkMegabits:10000 TLS:false Settings:{MaxWriteStall:10s " +
		"AsyncAfter:4s RecoverAfter:10s ClockMargin:250ms RepairAfter:5m0s LinkBitsPerSecond:10000000000 " +
		"LinkBudgetPercent:70} MaxProcs:2 CacheSize:268435456 ApplyWorkerCount:1 MaxArchiveSize:0 Environment:[]}"}}
	require.True(t, cluster.WasCreatedWith(Options{NodeCount: 4, ShardCount: 8, MaxProcs: 2}))
	require.False(t, cluster.WasCreatedWith(Options{NodeCount: 4, MaxProcs: 2}))
	require.False(t, cluster.WasCreatedWith(Options{NodeCount: 4, ShardCount: 8, MaxProcs: 2, HasArbiter: true}))
}
