package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// commitTransfers returns the number of replays.
func commitTransfers(t *testing.T, f *e2e.Fixture, count int) (replayCount int) {
	store := f.ConnectClient()
	for index := range count {
		result, err := store.Commit(f.Context, &client.Transaction{RequestID: fmt.Append(nil, "transfer-", index), Writes: []client.Write{
			{Key: fmt.Append(nil, "payers/", index), Add: &client.Addition{Amount: -1}}, {Key: fmt.Append(nil, "payees/", index), Add: &client.Addition{Amount: 1}},
		}})
		require.NoError(t, err)
		if result.Replayed {
			replayCount++
		}
	}
	return replayCount
}

// Nodes of version 5 accept a backup of version 4, whose manifest lacks has_multi_tag_commit.
func TestBackupOfVersion4KeepsMultiTagTransactionsWhole(t *testing.T) {
	const transferCount = 16
	binaryPath, backupPath := getReleasedBinary(t, version.V4), t.TempDir()
	source := startReleasedCluster(t, version.V5, devcluster.Options{ShardCount: shardCount})
	commitTransfers(t, source.Fixture, transferCount)
	runBinary(t, binaryPath, source.Cluster.GetDirectory(), "backup", backupPath)

	target := e2e.Start(t, devcluster.Options{ShardCount: shardCount})
	target.RequireRefusal(1, "multi-tag transactions", "restore", backupPath, "--prefix=payees/")
	target.RunCommand("restore", backupPath)
	require.Equal(t, transferCount, commitTransfers(t, target, transferCount))

	output, err := makeCommand(binaryPath, target.Cluster.GetDirectory(), "backup", t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "use the binary of the nodes")
}
