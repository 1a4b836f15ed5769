package upgrade

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/ops/backup"
)

func TestRevertListsConflictOnOldNodes(t *testing.T) {
	const revertedCount, contendedKey = 80, "{revert}79"
	c := startMixedCluster(t, version.V3, 4)
	store := c.ConnectClient()
	writeKeys := func(value []byte) {
		for index := range revertedCount {
			_, err := store.Put(c.Context, fmt.Appendf(nil, "{revert}%02d", index), value)
			require.NoError(t, err)
		}
	}
	writeKeys(make([]byte, 64<<10))
	snapshot, err := store.CreateSnapshot(c.Context)
	require.NoError(t, err)
	writeKeys([]byte("wrong"))
	// The last key changes continuously, and the rate limit delays its revert by seconds.
	outputs := make(chan string, 1)
	go func() {
		outputs <- c.TryCommand("revert", "--prefix={revert}", "--confirm=dev", "--rate-limit=512KiB", "--output=json",
			"--as-of", snapshot.GetTime().Format(time.RFC3339Nano)).Stdout
	}()
	for len(outputs) == 0 {
		_, err := store.Commit(c.Context, client.NewPut([]byte(contendedKey), []byte("new")))
		require.NoError(t, err)
	}
	var report backup.RevertReport
	require.NoError(t, json.Unmarshal([]byte(<-outputs), &report))
	require.Equal(t, []string{contendedKey}, report.Conflicts.Examples)
	require.EqualValues(t, revertedCount-1, report.Replaced.Count)
}
