package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

func TestBackupRefusesShardWithLostRequestIDs(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 1, CacheSize: 8 << 20})
	writeLargeValues(t, f)
	f.RunCommand("verify") // Every replica is current afterwards.
	f.RunCommand("backup", filepath.Join(t.TempDir(), "before"))
	names := []string{"east-1", "east-2", "west-1", "west-2"}
	require.NoError(t, f.Cluster.KillProcesses(f.Context, names...))
	for _, name := range names {
		const firstKeyOffset, requestKind = 3, 'r'
		tableCount := 0
		_, err := f.Cluster.CorruptFiles(f.Context, name, devcluster.FileSelection{Pattern: "store/state/*.keys"}, func(content []byte) {
			if len(content) > firstKeyOffset && content[firstKeyOffset] == requestKind {
				content[firstKeyOffset] ^= 0xff
				tableCount++
			}
		})
		require.NoError(t, err)
		require.Positive(t, tableCount)
	}
	require.NoError(t, f.Cluster.StartProcesses(f.Context, names...))

	report := waitForSalvageReport(t, f)
	require.Contains(t, strings.Join(report.Shards[0].Lost, "\n"), "request ID")
	f.RunCommand("salvage", "--confirm-loss", report.Token)
	waitForEqualReplicas(t, f)
	f.RequireRefusal(1, "start the backup after", "backup", filepath.Join(t.TempDir(), "after"))
}
