package interfaces_test

import (
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// The request is small, and the values that it asks for take 2 GiB.
func TestWideBatchStaysWithinMemory(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{})
	through, key, value := connectDrivers(f, "east-1")[0], []byte("key"), makeRandomValue(client.MaxValueSize)
	_, err := through.WriteKey(t.Context(), client.NewPut(key, value))
	require.NoError(t, err)
	results, err := through.RunBatch(t.Context(), slices.Repeat([]client.Operation{{GetKey: key}}, 2048))
	require.NoError(t, err)
	results = slices.DeleteFunc(results, func(result client.OperationResult) bool { return !slices.Equal(result.Item.Value, value) })
	require.Len(t, results, client.MaxBatchResultSize/len(value))

	processes, err := f.Cluster.ListProcesses("east")
	require.NoError(t, err)
	for _, process := range processes {
		handle, err := procfs.NewProc(process.PID)
		require.NoError(t, err)
		status, err := handle.NewStatus()
		require.NoError(t, err)
		require.Less(t, status.VmHWM, uint64(1<<30), process.Name)
	}
}
