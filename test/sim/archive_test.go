package sim

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestOutageStoresValueOnce(t *testing.T) {
	// The cleaner of a simulated node sorts a backlog within 4 minutes.
	for expectedSuffix, outage := range map[string]time.Duration{".wal": 0, ".values": 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 256 << 10}, func(c *Cluster) {
				listSuffixes := func() (suffixes []string) {
					for _, file := range listFilesWith(t, c, "archived.") {
						suffixes = append(suffixes, path.Ext(file))
					}
					return suffixes
				}
				c.WaitUntilSettled()
				heal := c.cutLinkUntilAsync()
				for keyIndex, text := 0, "archived."; keyIndex < 60; keyIndex, text = keyIndex+1, "following" {
					write := command.Write{Key: c.GetKey(0, keyIndex), Value: bytes.Repeat([]byte(text), 1500)}
					c.RunOperations(time.Second, c.NewWrite(0, command.Command{Writes: []command.Write{write}}))
				}
				c.RunFor(outage)
				state, _ := c.FindLeader(0).GetNode().GetStore().GetShardState(0)
				require.Greater(t, state.ArchiveSize, int64(256<<10))
				require.Equal(t, []string{expectedSuffix, expectedSuffix}, listSuffixes())
				heal()
				c.WaitUntilSettled()
				// An image would have put the value into a value file of a secondary node.
				require.ElementsMatch(t, []string{expectedSuffix, expectedSuffix, ".wal", ".wal"}, listSuffixes())
			})
		})
	}
}
