package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// listFilesWith returns the files of all storage nodes that contain text.
func listFilesWith(t *testing.T, c *Cluster, text string) (found []string) {
	for _, p := range c.GetNodes() {
		for _, directory := range []disk.FS{p.Storage.Log, p.Storage.State.Tables} {
			names, err := directory.ListFiles()
			require.NoError(t, err)
			for _, name := range names {
				data, err := disk.ReadFile(directory, name)
				require.NoError(t, err)
				if bytes.Contains(data, []byte(text)) {
					found = append(found, fmt.Sprintf("%s/%s", p, name))
				}
			}
		}
	}
	return found
}

func TestDeletedValueLeavesEveryFileOfIdleCluster(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.HistoryRetention = time.Minute
	// No checkpoint starts because of its size.
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 256 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		writeKey := func(keyIndex int, write command.Write) {
			write.Key = c.GetKey(0, keyIndex)
			c.RunOperations(time.Second, c.NewWrite(0, command.Command{Writes: []command.Write{write}}))
		}
		writeKey(0, command.Write{Value: bytes.Repeat([]byte("deleted."), 100)})
		writeKey(1, command.Write{Value: bytes.Repeat([]byte("retained."), 100)})
		c.RunFor(3 * time.Second)
		writeKey(0, command.Write{Delete: true})
		require.Len(t, listFilesWith(t, c, "deleted."), len(c.GetNodes()), "each replica writes the value once")

		c.RunFor(45*time.Minute + 3*settings.HistoryRetention) // The limit of docs/internals/storage.md.
		require.Empty(t, listFilesWith(t, c, "deleted."))
		require.Len(t, listFilesWith(t, c, "retained."), len(c.GetNodes()))
		read := c.NewGet(0, 1)
		c.RunOperations(time.Second, read)
		require.Len(t, read.Response.Page.Items, 1)
	})
}
