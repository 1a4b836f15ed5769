package operations

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// stopReplicas kills the four nodes of the only shard. It returns their names, and the command that imports their directories.
func stopReplicas(t *testing.T, f *e2e.Fixture) (names, arguments []string) {
	f.RunCommand("verify") // Every replica is current afterwards.
	layout := e2e.RunJSON[[]map[string]any](f, "shard", "list")[0]
	arguments = []string{"dr", "import", "--output=json", "--confirm-nodes-dead", devcluster.ClusterName}
	for _, slot := range []string{"leader", "primary_voter", "secondary_voter", "learner"} {
		name := fmt.Sprint(layout[slot])
		names, arguments = append(names, name), append(arguments, "--dead-nodes", name, f.FindServer(name).DataDirectory)
	}
	require.NoError(t, f.Cluster.KillProcesses(f.Context, names...))
	for _, name := range names {
		f.WaitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.Health == "down" })
	}
	return names, arguments
}

func TestImportOfShardWithoutIntactReplica(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 10, ShardCount: 1, CacheSize: 8 << 20})
	store := f.ConnectClient()
	putSalvageItems(t, f, store)
	values := writeLargeValues(t, f)
	names, arguments := stopReplicas(t, f)
	for index, name := range names {
		damageValue(t, f, name, values[0])
		// Each node also loses two other blocks of each large table.
		_, err := f.Cluster.CorruptFiles(f.Context, name, devcluster.FileSelection{Pattern: "store/state/*.keys"}, func(content []byte) {
			if len(content) > 128<<10 {
				content[len(content)*(1+index)/12] ^= 0xff
				content[len(content)*(5+index)/12] ^= 0xff
			}
		})
		require.NoError(t, err)
	}

	result := f.TryCommand(arguments...)
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	var report struct {
		Token  string `json:"loss_token"`
		Shards []struct {
			Lost []string `json:"lost_records"`
		}
	}
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report), result.Stderr)
	require.Equal(t, []string{`key "0"`}, report.Shards[0].Lost)
	require.Contains(t, result.Stderr, "--confirm-loss "+report.Token)
	f.RunCommand(append(arguments, "--confirm-loss", report.Token)...)
	require.Contains(t, f.RunCommand("history"), "salvage: confirmed the loss of 1 ")

	_, err := store.Get(f.Context, []byte("0"))
	require.Equal(t, client.CodeNotFound, client.GetCode(err))
	requireSalvageItems(t, f, store)
}
